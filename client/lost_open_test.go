package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A writer stores each commit with its next write, so after a crash its last transition is still open.
func TestACrashedDeskSaysThatItsPayeeHasItsLastLostPayment(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	tr := foundWith(w, 2, w.keyOn(restored), w.keyOn(spared))
	payee, options := tr.desks[1], client.WriterOptions{State: t.TempDir()}
	rows := []client.Row{{Line: 2, ID: "last", Payment: usd(payee, 5)}}
	w.losing(func() {
		desk := w.open(w.client, tr.desks[0], options)
		try.Value(desk.Pay(ctx, "first", usd(payee, 1)))
		try.Value(desk.Pay(ctx, "last", usd(payee, 5)))
		desk.Crash()
		w.eventually("the notes", func() bool { return len(try.All(w.client.Inbox(ctx, payee))) == 2 })
	})
	for name, repeat := range map[string]func(*client.Writer) error{
		"a payment": func(desk *client.Writer) error { return result(desk.Pay(ctx, "last", usd(payee, 5))).Err },
		"a payout": func(desk *client.Writer) error {
			_, err := desk.PayRows(ctx, rows, nil, unwatched)
			return err
		},
	} {
		desk := w.open(w.client, tr.desks[0], options)
		if err := repeat(desk); !errors.Is(err, client.ErrAstray) || !errors.Is(err, client.ErrDelivered) {
			t.Errorf("the repeat of %s ends with %v", name, err)
		}
		desk.Crash()
	}
}
