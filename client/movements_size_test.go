package client

import (
	"fmt"
	"math"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

func TestTheFullestDraftFitsATransition(t *testing.T) {
	key, net := GenerateKey(), new(Network)
	stranger := func(i int) Address { return Address{1, byte(i), byte(i >> 8)} }
	asset := func(i int) string { return fmt.Sprintf("%032d", i) }
	for _, batched := range []bool{false, true} {
		account := &Account{Partitions: []Address{key.Address()}}
		d := newDraft(terms{
			net: net, key: key, account: account, policy: &Policy{Anyone: true},
			recorded: func(string) ([]byte, error) { return nil, nil }, blocked: func(Address) bool { return false },
		}, nil)
		for i := 0; i < format.MaxConsumed && d.consume(&Incoming{From: stranger(i), Asset: asset(i), Amount: math.MaxUint64}); i++ {
		}
		payments := make([]Outgoing, format.MaxOutputs)
		for i := range payments {
			payments[i] = Outgoing{ID: fmt.Sprintf("%0*d", MaxID, i), Payment: Payment{To: stranger(-i - 1), Asset: asset(i), Amount: math.MaxUint64}}
			if batched {
				payments[i].ID = payments[0].ID
			} else if _, err := d.pay(payments[i]); err != nil {
				t.Fatal(err)
			}
		}
		if batched {
			if fits, err := d.payAll(payments[:MaxBatch]); !fits || err != nil {
				t.Fatalf("the largest batch does not fit beside the most notes: %v", err)
			}
		}
		p := &pending{Event: d.Event, signed: &format.Transition{Header: Header{Number: 1}}}
		change := ledger.Change{Balances: d.Balances, Registered: true, Payouts: make([]ledger.Payout, len(d.Paid)), Movements: p.recordMovements(net, account)}
		change.Edits = append(change.Edits, ledger.Edit{Key: ledger.TagsKey(1), Value: make([]byte, len(d.Paid)*ledger.TagBytes)})
		for key, value := range d.edits {
			change.Edits = append(change.Edits, ledger.Edit{Key: key, Value: value})
		}
		ledger.Record(net, key, p.signed, nil, change, format.MaxChange)
		if size := len(p.signed.Change); size > format.MaxChange {
			t.Errorf("%d notes and %d payments make a change of %d bytes", len(d.Received), len(d.Paid), size)
		}
	}
}
