package client_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestEachRepeatHasATimeoutOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, desk := newPipedStage(t), client.GenerateKey()
		_, committed := s.chain(desk, func(*format.Transition) codec.Value { return nil })
		writer := try.Value(s.connect(client.Options{Timeout: 10 * time.Second}).OpenWriter(t.Context(), desk, client.WriterOptions{}))
		try.Value(writer.Pay(t.Context(), "a", usd(desk, 0)))
		back := time.Now().Add(14 * time.Second)
		s.play(func(int, codec.Value) codec.Value {
			if time.Now().Before(back) {
				return decline(wire.NoMajority)
			}
			return &wire.History{Head: 1, Stretch: *s.certify(desk.Address(), *committed...)}
		})
		repeatAfter := func(wait time.Duration) <-chan client.Result {
			time.Sleep(wait)
			answer := make(chan client.Result, 1)
			writer.PayAsync("a", usd(desk, 0), func(r client.Result) { answer <- r })
			return answer
		}
		first, second, last := repeatAfter(0), repeatAfter(500*time.Millisecond), repeatAfter(8500*time.Millisecond)
		for _, early := range []client.Result{<-first, <-second} {
			if _, told := errors.AsType[*client.Problem](early.Err); !told || early.Outcome != client.InDoubt {
				t.Errorf("got %v, which hides the outage", early.Err)
			}
		}
		expect(t, <-last, client.Saved)
		try.OK(t, writer.Close())
		s.play(nil)
	})
}
