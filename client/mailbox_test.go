package client_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAFetchThatOnlyEverStartsAgainEnds(t *testing.T) {
	for name, read := range map[string]func(context.Context, *client.Client, client.Key) error{
		"Inbox": func(ctx context.Context, c *client.Client, key client.Key) error {
			return firstError(c.Inbox(ctx, key))
		},
		"Receive": func(ctx context.Context, c *client.Client, key client.Key) error {
			writer := try.Value(c.OpenWriter(ctx, key, client.WriterOptions{Accept: client.AcceptAll}))
			return errors.Join(writer.Receive(ctx), writer.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, key, session := newPipedStage(t), client.GenerateKey(), uint64(0)
				s.chain(key, nil)
				chain := s.script
				s.delay = func(int, codec.Value) time.Duration { return 10 * time.Millisecond }
				s.play(func(operator int, body codec.Value) codec.Value {
					if _, fetch := body.(*wire.Fetch); !fetch {
						return chain(operator, body)
					}
					session++
					return &wire.Page{Cursor: wire.Cursor{Session: session, Next: 1, End: 2}, More: true}
				})
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				if err := read(ctx, s.connect(client.Options{Timeout: time.Second}), key); !errors.Is(err, client.ErrBusy) {
					t.Errorf("it ended with %v", err)
				}
			})
		})
	}
}
