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
	readGoingNowhere(t, nil, func(err error) bool { return errors.Is(err, client.ErrBusy) })
}

func TestAFetchThatEachOperatorBreaksOffGivesTheirReason(t *testing.T) {
	refusal := wire.Problemf(wire.NotReady, "this operator cannot read that far back just now")
	readGoingNowhere(t, refusal, func(err error) bool {
		problem, declined := errors.AsType[*client.Problem](err)
		return declined && problem.Detail == refusal.Detail && !errors.Is(err, client.ErrBusy)
	})
}

// readGoingNowhere has every page start a pass again. A refusal, if there is one, answers each attempt to go on with the last.
func readGoingNowhere(t *testing.T, refusal *wire.Problem, expected func(error) bool) {
	for name, read := range map[string]func(context.Context, *client.Client, client.Key) error{
		"Inbox": func(ctx context.Context, c *client.Client, key client.Key) error {
			return firstError(c.Inbox(ctx, key))
		},
		"HasMail": func(ctx context.Context, c *client.Client, key client.Key) error {
			_, err := c.HasMail(ctx, key)
			return err
		},
		"Receive": func(ctx context.Context, c *client.Client, key client.Key) error {
			writer := try.Value(c.OpenWriter(ctx, key, client.WriterOptions{Accept: client.AcceptAll}))
			return errors.Join(writer.Receive(ctx), writer.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, key, session, served := newPipedStage(t), client.GenerateKey(), uint64(0), -1
				s.chain(key, nil)
				chain := s.script
				s.delay = func(int, codec.Value) time.Duration { return 10 * time.Millisecond }
				s.play(func(operator int, body codec.Value) codec.Value {
					if _, fetch := body.(*wire.Fetch); !fetch {
						return chain(operator, body)
					} else if refusal != nil && operator == served {
						return refusal
					}
					session, served = session+1, operator
					return &wire.Page{Cursor: wire.Cursor{Session: session, Next: 1, End: 2}, More: true}
				})
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				if err := read(ctx, s.connect(client.Options{Timeout: time.Second}), key); !expected(err) {
					t.Errorf("it ended with %v", err)
				}
			})
		})
	}
}
