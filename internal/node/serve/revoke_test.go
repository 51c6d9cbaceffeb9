package serve

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/revoke"
	"noterelay.example/noterelay/internal/pause"
)

func TestAHungDiskHoldsUpNoRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := format.GenerateKey()
		network, err := format.NewNetwork("test", 1, []format.Operator{{Key: key.Address()}})
		if err != nil {
			t.Fatal(err)
		}
		set, disk := revoke.NewSet(network), make(chan error)
		r := &Revocations{Set: set, server: New(Config{Log: slog.New(slog.DiscardHandler), Revoked: set}), changed: pause.NewSignal()}
		r.save = func() error { return <-disk }
		offer := func(id byte) (saved revoke.Digests) {
			entry := revoke.Sign(network, key, revoke.Name{ID: format.TokenID{id}})
			answer, _ := r.answerOffer(t.Context(), wire.NodeID{}, codec.Encode(&revoke.Offer{Entries: []revoke.Entry{entry}})).(*revoke.Offer)
			return answer.Digests
		}
		first := make(chan revoke.Digests)
		go func() { first <- offer(1) }()
		time.Sleep(time.Minute)

		saved := offer(2)
		if set.Len() != 2 || saved != (revoke.Digests{}) || r.Stalled() != time.Minute {
			t.Errorf("%d tokens are barred, the peer hears that %x is saved, and the disk has hung for %v", set.Len(), saved[0], r.Stalled())
		}
		disk <- nil
		disk <- nil // the second entry came too late for the first save
		if <-first != set.Digests() || r.Stalled() != 0 {
			t.Error("the lists are not saved once the disk is back")
		}
	})
}
