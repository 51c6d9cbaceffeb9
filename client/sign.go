package client

import (
	"cmp"
	"crypto/rand"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// sign completes the transition that follows tip. It runs outside the loop.
func (w *Writer) sign(p *pending, tip *Event, account *Account) error {
	net, t := w.client.net, p.signed
	t.Header = Header{Partition: tip.Partition, Number: tip.Number + 1, Previous: tip.Hash, Account: tip.Account, Checkpoint: tip.Checkpoint}
	if t.Number == 1 {
		t.Account = accountID(net, account)
	}
	var stamps []*Stamp
	for i := range p.Received {
		if stamp := p.Received[i].Stamp; stamp != nil {
			stamps = append(stamps, stamp)
		}
	}
	t.Marks, t.Consumed = account.NextMarks(t.Account, tip.Marks, stamps), p.consumed()
	if err := w.sealOutputs(p); err != nil {
		return err
	}
	p.Time = time.UnixMilli(w.client.now().UnixMilli())
	change := ledger.Change{Balances: p.Balances, Payouts: p.payouts(net), Edits: p.repeated, Movements: p.recordMovements(net, account)}
	p.repeated = nil
	for key, value := range p.edits {
		change.Edits = append(change.Edits, ledger.Edit{Key: key, Value: value})
	}
	if account != nil && !account.IsTeller(t.Partition) {
		change.Uncredited = p.uncredited()
	}
	p.registered = tip.registered || w.book.register.Used() || len(change.Edits)+len(change.Uncredited)+len(change.Payouts) > 0
	if !p.registered { // a refusal leaves no record, and later writers must read it all the same
		var err error
		p.registered, err = w.book.knowsIDs()
		if err != nil {
			return err
		}
	}
	change.Registered = p.registered
	room := format.MaxChange
	if p.lowDisks || p.final {
		room = lowDiskSize / 4
	}
	if p.unlists {
		t.Checkpoint = 0 // as if there had been none
	}
	ledger.Record(net, w.key, t, tip.Balances, change, room)
	t.Sign(net, w.key)
	p.Header, p.Hash = t.Header, t.Hash(net)
	return nil
}

// uncredited groups the notes that were not credited by what became of them.
func (e *Event) uncredited() (groups []ledger.Uncredited) {
	type verdict struct {
		reason   string
		returned bool
	}
	places := map[verdict]int{}
	for i := range e.Received {
		v := verdict{e.Received[i].Discarded, e.Received[i].Returned}
		if v.reason == "" {
			continue
		}
		place, found := places[v]
		if !found {
			place, places[v] = len(groups), len(groups)
			groups = append(groups, ledger.Uncredited{Reason: v.reason, Returned: v.returned})
		}
		groups[place].Indexes = append(groups[place].Indexes, uint64(i))
	}
	return groups
}

// An output is one note to seal, and where its id belongs in the event. To is its mailbox.
type output struct {
	Payment
	route Route
	id    *NoteID
	slip  slip.Slip
}

func (out *Outgoing) output() output {
	return output{Payment{cmp.Or(out.Via, out.To), out.Asset, out.Amount, out.Memo}, out.Route, &out.NoteID, out.slip}
}

func (e *Event) outputs() []output {
	outputs := make([]output, 0, len(e.Paid)+len(e.Relayed))
	for i := range e.Paid {
		paid := &e.Paid[i]
		if len(paid.Parts) == 0 {
			outputs = append(outputs, paid.output())
			continue
		}
		route := Route{PassTo: &paid.To}
		if len(paid.Parts) > 1 {
			route.Whole = paid.Amount
		}
		for j, part := range paid.Parts {
			outputs = append(outputs, output{Payment{part.Via, paid.Asset, part.Amount, paid.Memo}, route, &paid.Parts[j].NoteID, nil})
		}
	}
	for i := range e.Relayed {
		outputs = append(outputs, e.Relayed[i].output())
	}
	return outputs
}

// sealOutputs makes a transition's notes.
func (w *Writer) sealOutputs(p *pending) error {
	net, t, outputs, now := w.client.net, p.signed, p.outputs(), w.client.now()
	if len(outputs) == 0 {
		return nil
	}
	t.Outputs = make([]Note, len(outputs))
	if w.options.Opaque {
		inParallel(len(outputs), 16, func(from, to int) {
			for i := from; i < to; i++ {
				t.Outputs[i] = opaque(net, outputs[i].To, now, t.Stamp(i), outputs[i].Memo)
				p.Paid[i].NoteID, p.Paid[i].Memo = t.Outputs[i].ID, nil
			}
		})
		return nil
	}
	unsealed := make([]seal.Unsealed, 0, len(outputs))
	for i := range outputs {
		if !p.ahead.has(p.Event, i) {
			t.Outputs[i] = format.NewNote(outputs[i].To, now, t.Stamp(i))
			unsealed = append(unsealed, seal.Unsealed{Note: &t.Outputs[i], Slip: outputs[i].slip})
		}
	}
	if err := errors.Join(sealAll(w.wallet.seals.sealer, unsealed, len(p.Paid)), p.ahead.sealing.Wait()); err != nil {
		return err
	}
	for i := range outputs {
		if p.ahead.has(p.Event, i) {
			t.Outputs[i] = *p.ahead.notes[i]
		}
		*outputs[i].id = t.Outputs[i].ID
	}
	p.ahead.notes = nil
	if t.Account != (Hash{}) { // operators pass a bounce on to an heir only if its transition states a salt
		public := t.Public()
		_, _ = rand.Read(public.Salt[:]) // documented never to fail
		t.Change = public.Bytes()
	}
	recordHanded(p, outputs)
	return nil
}

// sealAll seals on all cores. The first so many outputs are key's own payments, whose memos are enclosed
// beforehand, since a desk's few bundles to its tellers would otherwise do that one by one.
func sealAll(sealer *seal.Sealer, outputs []seal.Unsealed, own int) error {
	failures := make([]error, len(outputs))
	inParallel(own, 8, func(from, to int) {
		for i := from; i < to; i++ {
			outputs[i].Slip, failures[i] = sealer.HideMemo(outputs[i])
		}
	})
	if err := errors.Join(failures...); err != nil {
		return err
	}
	bundles := seal.Bundles(outputs)
	inParallel(len(bundles), 1, func(i, _ int) { failures[i] = sealer.Bundle(bundles[i]) })
	return errors.Join(failures...)
}
