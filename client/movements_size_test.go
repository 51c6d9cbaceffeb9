package client

import (
	"fmt"
	"math"
	"testing"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/earlier"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/signing"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/money"
)

func TestTheFullestDraftFitsATransition(t *testing.T) {
	key, net := GenerateKey(), new(Network)
	stranger := func(i int) Address { return Address{1, byte(i), byte(i >> 8)} }
	asset := func(i int) string { return fmt.Sprintf("%032d", i) }
	for _, batched := range []bool{false, true} {
		account := &Account{Partitions: []Address{key.Address()}}
		facts := &money.Facts{Self: key.Address(), Account: account, Policy: Policy{Anyone: true}}
		for i := range format.MaxOutputs { // a payout has a record
			facts.Policy.Senders = append(facts.Policy.Senders, stranger(-i-1))
		}
		facts.Policy = *api.SortedPolicy(&facts.Policy)
		d := &booking.Draft{Terms: booking.Terms{Net: net, Key: key, Account: account, Earlier: earlier.Migrate(nil, WriterOptions{})}, Facts: facts, Event: new(Event)}
		d.Room = math.MaxInt // so that only the formats' limits bind
		d.Draft = money.NewDraft(facts, booking.ReadFunc(func(string) ([]byte, error) { return nil, nil }), nil)
		for i := range format.MaxConsumed {
			opened := &money.Note{From: stranger(i), Plain: &seal.Content{Asset: asset(i), Amount: math.MaxUint64}}
			if !d.Consume(new(api.IncomingOf(net, key, nil, opened))).Done() {
				break
			}
		}
		payments := make([]Outgoing, format.MaxOutputs)
		for i := range payments {
			payments[i] = Outgoing{ID: fmt.Sprintf("%0*d", MaxID, i), Payment: Payment{To: stranger(-i - 1), Asset: asset(i), Amount: math.MaxUint64}}
			if batched {
				payments[i].ID = payments[0].ID
			} else if _, err := d.PayBatch(payments[i:i+1], true); err != nil {
				t.Fatal(err)
			}
		}
		if batched {
			if verdict, err := d.PayBatch(payments[:MaxBatch], true); !verdict.Done() || err != nil {
				t.Fatalf("the largest batch does not fit beside the most notes: %v", err)
			}
		}
		p := &folder.Pending{Event: d.Event, Signed: &format.Transition{Header: Header{Number: 1}}}
		change := ledger.Change{Balances: d.Balances, Registered: true, Payouts: make([]ledger.Payout, len(d.Event.Paid)), Movements: signing.RecordMovements(p, net, account)}
		for key, value := range d.Edits {
			change.Edits = append(change.Edits, ledger.Edit{Key: key, Value: value})
		}
		ledger.Record(net, key, p.Signed, nil, change, format.MaxChange)
		if size := len(p.Signed.Change); size > format.MaxChange {
			t.Errorf("%d notes and %d payments make a change of %d bytes", len(d.Event.Received), len(d.Event.Paid), size)
		}
	}
}
