package client_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A mixedEconomy's desks also pay batches, trim their events, and have their keys replaced.
type mixedEconomy struct {
	*economy
	recoveries map[*party]client.RecoveryKey
	replaced   int

	mu      sync.Mutex
	saved   map[string]string // for a desk's address and an id, the notes that it was saved as
	repeats int
}

func (e *mixedEconomy) deskAct(p *party) {
	if !p.desk {
		return
	}
	switch dice := e.random.IntN(100); {
	case dice < 4:
		e.replaceKey(p)
	case dice < 10:
		try.OK(e.t, p.writer.Trim(p.writer.State().Number))
	case dice < 60:
		e.payBatch(p, e.random.Uint64N(20))
	}
}

// replaceKey leaves the earlier key's writer running, as a thief would.
func (e *mixedEconomy) replaceKey(p *party) {
	p.key = try.Value(e.client.Recover(e.t.Context(), e.recoveries[p]))
	e.receiveWith(p.key, client.WriterOptions{Credit: &client.Policy{Senders: []client.Address{e.bank.Address()}}}, 0)
	p.writer.Crash()
	e.start(p)
	e.replaced++
}

// payBatch pays the same batch whenever it is given the same number.
func (e *mixedEconomy) payBatch(p *party, number uint64) {
	random := rand.New(rand.NewPCG(number, 0))
	payments := make([]client.Payment, 2+random.IntN(3))
	for i := range payments {
		payments[i] = usd(e.parties[random.IntN(len(e.parties))].key, 1+random.Uint64N(10))
	}
	writer, id := p.writer, fmt.Sprint(p.key.Address(), " batch ", number)
	e.running.Go(func() {
		settlement, err := writer.PayAll(e.t.Context(), id, payments...)
		if err != nil {
			return
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		notes := fmt.Sprint(settlement.NoteIDs)
		first, repeated := e.saved[id]
		if len(settlement.NoteIDs) != len(payments) || repeated && first != notes {
			e.t.Errorf("%s has %d payments, and was saved as %s after %q", id, len(payments), notes, first)
		}
		if repeated {
			e.repeats++
		}
		e.saved[id] = notes
	})
}

func TestBatchesTrimsAndNewKeysKeepTheMoneyAndTheIDs(t *testing.T) {
	for seed := range *economies {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			e := &mixedEconomy{economy: newEconomy(t, seed), recoveries: map[*party]client.RecoveryKey{}, saved: map[string]string{}}
			e.alsoAct = e.deskAct
			for _, p := range e.parties[:len(e.desks)] {
				e.recoveries[p] = e.protect(p.key)
			}
			for range 3 {
				e.trade()
			}
			for _, p := range e.parties { // settling reads events from the first on, and these folders are trimmed
				p.state = t.TempDir()
			}
			e.expectAll(e.settle)
			e.expectEveryPath()
			t.Logf("%d keys were replaced, and %d batches saved, with %d repeats", e.replaced, len(e.saved), e.repeats)
			if e.replaced == 0 || e.repeats == 0 {
				t.Error("the run missed one of those")
			}
		})
	}
}
