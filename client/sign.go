package client

import (
	"crypto/rand"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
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
	if account != nil {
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

// An output is one note to seal, and where its id belongs in the event.
type output struct {
	Payment
	route Route
	id    *NoteID
}

func (e *Event) outputs() []output {
	outputs := make([]output, 0, len(e.Paid)+len(e.Relayed))
	for i := range e.Paid {
		paid := &e.Paid[i]
		if len(paid.Parts) == 0 {
			outputs = append(outputs, output{paid.Payment, paid.Route, &paid.NoteID})
		}
		route := Route{PassTo: &paid.To}
		if len(paid.Parts) > 1 {
			route.Whole = paid.Amount
		}
		for j, part := range paid.Parts {
			outputs = append(outputs, output{Payment{part.Via, paid.Asset, part.Amount, paid.Memo}, route, &paid.Parts[j].NoteID})
		}
	}
	for i, out := range e.Relayed {
		outputs = append(outputs, output{out.Payment, out.Route, &e.Relayed[i].NoteID})
	}
	return outputs
}

// chooseOutputSecret returns what a transition's outputs are sealed with. A desk shows operators the salt, so
// that they can give it to an heir with a bounce. That heir gets the key too, so it is not the desk's own secret.
func (w *Writer) chooseOutputSecret(t *format.Transition) (seal.OutputKey, []byte) {
	var salt format.Salt
	_, _ = rand.Read(salt[:]) // documented never to fail
	if t.Account == (Hash{}) || w.options.Opaque {
		return w.key.Seed(), salt[:]
	}
	public := t.Public()
	public.Salt = salt
	t.Change = public.Bytes()
	return seal.DeskOutputKey(w.client.net, w.key), salt[:]
}

// sealOutputs makes a transition's notes, and records their tags.
func (w *Writer) sealOutputs(p *pending) error {
	net, t, outputs := w.client.net, p.signed, p.outputs()
	if len(outputs) == 0 {
		return nil
	}
	t.Outputs = make([]Note, len(outputs))
	tags, failures := make([]byte, len(outputs)*ledger.TagBytes), make([]error, len(outputs))
	key, salt := w.chooseOutputSecret(t)
	inParallel(len(outputs), 4, func(from, to int) {
		for i := from; i < to; i++ {
			out, note := &outputs[i], &t.Outputs[i]
			if w.options.Opaque {
				*note = opaque(net, out.To, w.client.now(), t.Stamp(i), out.Memo)
			} else {
				*note = format.NewNote(out.To, w.client.now(), t.Stamp(i))
				failures[i] = seal.Output(net, w.key, key, note, seal.Content{Asset: out.Asset, Amount: out.Amount, Memo: out.Memo, Route: out.route}, salt)
			}
			*out.id = note.ID
			if out.route.Returns == nil && out.Amount > 0 {
				tag := ledger.TagOf(net, w.key, note.ID, out.To, out.Asset, out.Amount, &out.route)
				copy(tags[i*ledger.TagBytes:], tag[:])
			}
		}
	})
	if t.Account != (Hash{}) && !w.options.Opaque {
		tags = append(tags, ledger.AddsUpMark)
	}
	p.edits[ledger.TagsKey(t.Number)] = append(tags, salt...)
	recordHanded(p, outputs)
	for i := range p.Paid {
		paid := &p.Paid[i]
		if len(paid.Parts) > 0 {
			paid.NoteID = paid.Parts[0].NoteID
		}
		if w.options.Opaque {
			paid.Memo = nil
		}
	}
	for i := range p.Relayed {
		if p.Relayed[i].Route.Returns == nil {
			p.Relayed[i].Memo = nil // it is not for this desk's software
		}
	}
	return errors.Join(failures...)
}
