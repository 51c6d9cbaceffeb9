package client_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWriterStaysWithAnUploadThatAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, key, submits := newPipedStage(t), client.GenerateKey(), 0
		s.upload = 20 * time.Second
		s.chain(key, func(*format.Transition) codec.Value { submits++; return nil })
		c := s.connect(client.Options{Timeout: time.Minute})
		writer := try.Value(c.OpenWriter(t.Context(), key, client.WriterOptions{Opaque: true}))
		defer writer.Crash()
		try.Value(writer.Pay(t.Context(), "", client.Payment{To: key.Address(), Memo: make([]byte, client.MaxMemo)}))
		time.Sleep(2 * s.upload) // in which any copy would arrive
		s.play(nil)
		if submits != 1 {
			t.Errorf("it sent the transition %d times", submits)
		}
	})
}

func TestATellerThatReturnsToABacklogBeginsWithSmallTransitions(t *testing.T) {
	const wages, memo = 100, 3900
	tr, wallet := found(newWorld(t), 1, 1), client.GenerateKey()
	tr.sendFrom(tr.bank, usd(tr.desks[0], wages))
	tr.receive(tr.desks[0], 1)
	try.OK(t, tr.tellerWriters[0].Close())
	payer, wage, results := tr.device(tr.desks[0]), usd(wallet, 1), make(chan client.Result, wages)
	wage.Memo = make([]byte, memo)
	for range wages {
		payer.PayAsync("", wage, func(r client.Result) { results <- r })
	}
	for range wages {
		expect(t, <-results, client.Saved)
	}

	var mu sync.Mutex
	booked := 0
	tr.runTeller(tr.tellers[0], client.WriterOptions{OnCommit: func(e *client.Event) {
		mu.Lock()
		defer mu.Unlock()
		if booked == 0 && len(e.Received)*memo > 40<<10 {
			t.Errorf("it passed on %d wages at once, before it knew its line", len(e.Received))
		}
		booked += len(e.Received)
	}})
	tr.awaitUSD(wallet, wages)
}
