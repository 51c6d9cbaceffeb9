package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestRepeatsThatComeAtOnceShareTheirSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repeats = 1000
		s, desk, searches := newPipedStage(t), client.GenerateKey(), 0
		_, committed := s.chain(desk, func(*format.Transition) codec.Value { return nil })
		s.tokenRate = 1000
		writer := try.Value(s.client().OpenWriter(t.Context(), desk, client.WriterOptions{}))
		try.Value(writer.Pay(t.Context(), "a", usd(desk, 0)))
		s.mu.Lock()
		s.delay = func(_ int, body codec.Value) time.Duration {
			if _, is := body.(*wire.Search); is {
				searches++
			}
			return time.Millisecond
		}
		s.mu.Unlock()
		s.play(func(int, codec.Value) codec.Value {
			return &wire.History{Head: 1, Stretch: *s.certify(desk.Address(), *committed...)}
		})
		results := make(chan client.Result, repeats)
		for range repeats {
			writer.PayAsync("a", usd(desk, 0), func(r client.Result) { results <- r })
		}
		for range repeats {
			expect(t, <-results, client.Saved)
		}
		try.OK(t, writer.Close())
		s.play(nil)
		if searches == 0 || searches > repeats/10 {
			t.Errorf("%d repeats made %d searches", repeats, searches)
		}
	})
}
