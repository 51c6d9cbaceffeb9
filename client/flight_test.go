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

// The operator commits a transition every 100 ms, and each is of about 1 MiB.
func TestAWriterKeepsOnlySoManyBytesWaitingAtAnOperator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, each = 80, 100 * ms
		s, key := newPipedStage(t), client.GenerateKey()
		s.chain(key, func(*format.Transition) codec.Value { return nil })
		free, longest := time.Now(), time.Duration(0)
		s.delay = func(_ int, body codec.Value) time.Duration {
			if _, slow := body.(*wire.Submit); !slow {
				return ms
			}
			wait := max(time.Until(free), 0) + each
			free, longest = time.Now().Add(wait), max(longest, wait)
			return wait
		}
		writer := try.Value(s.client().OpenWriter(t.Context(), key, client.WriterOptions{Opaque: true, MaxNotes: 4}))
		defer writer.Crash()
		results := make(chan client.Result, count)
		for range count {
			writer.PayAsync("", client.Payment{To: key.Address(), Memo: make([]byte, client.MaxMemo)}, func(r client.Result) { results <- r })
		}
		for range count {
			expect(t, <-results, client.Saved)
		}
		s.play(nil)
		if longest < 4*each || longest > 9*each {
			t.Errorf("up to %d transitions waited at once", longest/each)
		}
	})
}

// The operator's line takes 200 KiB a second, and it tells of no queue.
func TestAWriterKeepsItsPipelineShortOnASlowLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 1000
		s, key := newPipedStage(t), client.GenerateKey()
		s.chain(key, func(*format.Transition) codec.Value { return nil })
		free, longest := time.Now(), time.Duration(0)
		s.delay = func(_ int, body codec.Value) time.Duration {
			submit, slow := body.(*wire.Submit)
			if !slow {
				return ms
			}
			wait := max(time.Until(free), 0) + time.Duration(submit.Transition.Size())*time.Second/(200<<10)
			free, longest = time.Now().Add(wait), max(longest, wait)
			return wait
		}
		writer := try.Value(s.connect(client.Options{Timeout: time.Minute}).OpenWriter(t.Context(), key, client.WriterOptions{Opaque: true}))
		defer writer.Crash()
		results := make(chan client.Result, count)
		for range count {
			writer.PayAsync("", client.Payment{To: key.Address(), Memo: make([]byte, 2<<10)}, func(r client.Result) { results <- r })
		}
		for range count {
			expect(t, <-results, client.Saved)
		}
		s.play(nil)
		if longest > time.Second {
			t.Errorf("a transition waited %v", longest)
		}
	})
}
