package client_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A waiting desk and the command that reconciles it both do this.
func TestAFolderThatManySetAsideAtOnceIsMovedOnce(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	tr := foundWith(w, 2, w.keyOn(restored), w.keyOn(restored))
	payer, options := tr.desks[0], client.WriterOptions{State: t.TempDir()}
	w.losing(func() {
		desk := w.open(w.client, payer, options)
		try.Value(desk.Pay(ctx, "lost", usd(tr.desks[1], 1)))
		try.OK(t, desk.Close())
	})
	var moves atomic.Int32
	var all sync.WaitGroup
	for range 16 {
		all.Go(func() {
			aside, err := w.client.SetAsideIfAstray(ctx, payer, options.State)
			if err != nil {
				t.Error(err)
			} else if aside != "" {
				moves.Add(1)
			}
		})
	}
	all.Wait()
	if moves.Load() != 1 {
		t.Errorf("%d folders were set aside", moves.Load())
	}
}
