package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestAWriterThatOnlyFollowsLearnsThatItsTransitionsAreLost(t *testing.T) {
	w, key := newWorld(t), client.GenerateKey()
	writer := w.writer(w.connect(client.Options{Timeout: 2 * time.Second}), key, client.WriterOptions{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	w.losing(func() {
		go func() { _ = writer.Follow(ctx) }() // Err has its end
		w.send(usd(key, 1))
		w.eventually("the commit", func() bool { return writer.State().Number > 0 })
	})
	w.send(usd(key, 2))
	w.eventually("the writer's end", func() bool { return writer.Err() != nil })
	expectAstray(t, "the writer", writer.Err())
}

func TestAnAuditFailsOnceAChainHasLostWhatItAudited(t *testing.T) {
	s, desk := newStage(t), client.GenerateKey()
	account := &client.Account{Partitions: []client.Address{desk.Address()}}
	root := s.root(account, format.Leaf{Partition: desk.Address(), Number: 1, Hash: client.Hash{1}})
	s.unamended = client.Address(account.ID(s.network))
	s.play(func(_ int, body codec.Value) codec.Value {
		if _, is := body.(*wire.ReadRoot); is {
			return root
		}
		return &wire.History{}
	})
	if _, err := s.connect(patient).Audit(t.Context(), desk, account, root, nil); !errors.Is(err, client.ErrAudit) {
		t.Errorf("got %v", err)
	}
}
