package client

import (
	"reflect"
	"testing"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/signing"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAdvicesThatAreSealedAheadEndUpInTheirPlaces(t *testing.T) {
	net, teller, payee := try.Value(format.NewNetwork("n", 1, []format.Operator{{}})), GenerateKey(), GenerateKey()
	w := &signing.Signer{Client: &remote.Conn{Net: net, FakeNow: time.Now}, Key: teller, Seals: api.LazyOpener(net, teller)}
	transfer := api.WithUnsealed(api.Outgoing{Via: payee.Address()}, api.Unsealed{Slip: &slip.Transfer{Payment: slip.Payment{Payer: teller.Address(), Payee: payee.Address()}}})
	for _, paidLater := range [][]Outgoing{nil, {transfer}} {
		p := &folder.Pending{Event: new(Event), Signed: &format.Transition{Header: Header{Account: Hash{1}, Partition: teller.Address(), Number: 7}}}
		d := &booking.Draft{Event: p.Event, Terms: booking.Terms{AccountID: p.Signed.Account, Number: p.Signed.Number}}
		for i := range uint64(signing.AheadBatch + 5) {
			advice := &slip.Advice{Number: i}
			p.Relayed = append(p.Relayed, api.WithUnsealed(api.Outgoing{Via: payee.Address(), Advice: advice}, api.Unsealed{Slip: advice}), transfer)
			w.SealAhead(d, &p.Ahead)
		}
		first := p.Ahead.Notes[0]
		p.Paid = paidLater
		try.OK(t, w.SealOutputs(p))
		if used := p.Relayed[0].NoteID == first.ID; used != (paidLater == nil) {
			t.Errorf("with %d payments, used is %v", len(paidLater), used)
		}
		for i, out := range signing.Outputs(p.Event) {
			note := &p.Signed.Outputs[i]
			got := seal.NewOpener(net, payee).OpenSlips([]*Note{note})[0]
			if *note.Stamp != *p.Signed.Stamp(i) || note.ID != *out.ID || !reflect.DeepEqual(got.Slip, out.Slip) {
				t.Fatalf("with %d payments, output %d has %+v and %+v", len(paidLater), i, note.Stamp, got)
			}
		}
	}
}
