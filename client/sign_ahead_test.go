package client

import (
	"reflect"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAdvicesThatAreSealedAheadEndUpInTheirPlaces(t *testing.T) {
	net, teller, payee := try.Value(format.NewNetwork("n", 1, []format.Operator{{}})), GenerateKey(), GenerateKey()
	w := &Writer{client: &Client{net: net, now: time.Now}, key: teller, wallet: wallet{seals: lazyOpener(net, teller)}}
	transfer := Outgoing{Via: payee.Address(), slip: &slip.Transfer{Payment: slip.Payment{Payer: teller.Address(), Payee: payee.Address()}}}
	for _, paidLater := range [][]Outgoing{nil, {transfer}} {
		p := &pending{Event: new(Event), signed: &format.Transition{Header: Header{Account: Hash{1}, Partition: teller.Address(), Number: 7}}}
		d := &draft{event: p.Event, terms: terms{accountID: p.signed.Account, number: p.signed.Number}}
		for i := range uint64(aheadBatch + 5) {
			advice := &slip.Advice{Number: i}
			p.Relayed = append(p.Relayed, Outgoing{Via: payee.Address(), Advice: advice, slip: advice}, transfer)
			w.sealAhead(d, &p.ahead)
		}
		first := p.ahead.notes[0]
		p.Paid = paidLater
		try.OK(t, w.sealOutputs(p))
		if used := p.Relayed[0].NoteID == first.ID; used != (paidLater == nil) {
			t.Errorf("with %d payments, used is %v", len(paidLater), used)
		}
		for i, out := range p.outputs() {
			note := &p.signed.Outputs[i]
			got := seal.NewOpener(net, payee).OpenSlips([]*Note{note})[0]
			if *note.Stamp != *p.signed.Stamp(i) || note.ID != *out.id || !reflect.DeepEqual(got.Slip, out.slip) {
				t.Fatalf("with %d payments, output %d has %+v and %+v", len(paidLater), i, note.Stamp, got)
			}
		}
	}
}
