package signing

import (
	"cmp"
	"crypto/rand"
	"errors"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// A Signer completes one key's transitions.
type Signer struct {
	Client *remote.Conn
	Key    format.Key
	Book   *folder.Book
	Seals  *api.NoteOpener
	Opaque bool // a memo is a note's raw bytes, and nothing is sealed
}

// Sign completes the transition that follows tip. It runs outside the loop.
func (s *Signer) Sign(p *folder.Pending, tip *api.Event, account *format.Account) error {
	net, t := s.Client.Net, p.Signed
	t.Header = format.Header{Partition: tip.Partition, Number: tip.Number + 1, Previous: tip.Hash, Account: tip.Account, Checkpoint: tip.Checkpoint}
	if t.Number == 1 {
		t.Account = api.AccountID(net, account)
	}
	var stamps []*format.Stamp
	for i := range p.Received {
		if stamp := p.Received[i].Stamp; stamp != nil {
			stamps = append(stamps, stamp)
		}
	}
	t.Marks, t.Consumed = account.NextMarks(t.Account, tip.Marks, stamps), api.ConsumedIDs(p.Event)
	p.Time = time.UnixMilli(s.Client.Now().UnixMilli()) // which its returns bear too, so that reconciling knows them
	if err := s.SealOutputs(p); err != nil {
		return err
	}
	change := ledger.Change{Balances: p.Balances, Payouts: Payouts(p, net), Edits: p.Repeated, Movements: RecordMovements(p, net, account)}
	p.Repeated = nil
	for _, r := range api.ExtrasOf(p.Event).Rebooked {
		if r.Payout != nil {
			change.Payouts = append(change.Payouts, *r.Payout)
		}
	}
	for key, value := range api.ExtrasOf(p.Event).Edits {
		change.Edits = append(change.Edits, ledger.Edit{Key: key, Value: value})
	}
	if p.StatesKeep || account != nil && !account.IsTeller(t.Partition) {
		change.Uncredited = uncredited(p.Event)
	}
	api.ExtrasOf(p.Event).Registered = api.ExtrasOf(tip).Registered || s.Book.Register.Used() || len(change.Edits)+len(change.Uncredited)+len(change.Payouts) > 0
	if !api.ExtrasOf(p.Event).Registered { // a refusal leaves no record, and later writers must read it all the same
		var err error
		api.ExtrasOf(p.Event).Registered, err = knowsIDs(s.Book)
		if err != nil {
			return err
		}
	}
	change.Registered = api.ExtrasOf(p.Event).Registered
	room := format.MaxChange
	if p.LowDisks || p.Final {
		room = booking.LowDiskSize / 4
	}
	if p.Unlists {
		t.Checkpoint = 0 // as if there had been none
	}
	ledger.Record(net, s.Key, t, tip.Balances, change, room)
	t.Sign(net, s.Key)
	p.Header, p.Hash = t.Header, t.Hash(net)
	return nil
}

// uncredited groups the notes that were not credited by what became of them.
func uncredited(e *api.Event) (groups []ledger.Uncredited) {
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

// An Output is one note to seal, and where its id belongs in the event. To is its mailbox.
type Output struct {
	api.Payment
	Route seal.Route
	ID    *format.NoteID
	Slip  slip.Slip
}

func outputOf(out *api.Outgoing) Output {
	return Output{api.Payment{To: cmp.Or(out.Via, out.To), Asset: out.Asset, Amount: out.Amount, Memo: out.Memo}, out.Route, &out.NoteID, api.UnsealedOf(out).Slip}
}

func Outputs(e *api.Event) []Output {
	outputs := make([]Output, 0, len(e.Paid)+len(e.Relayed))
	for i := range e.Paid {
		paid := &e.Paid[i]
		if len(paid.Parts) == 0 {
			outputs = append(outputs, outputOf(paid))
			continue
		}
		route := seal.Route{PassTo: &paid.To}
		if len(paid.Parts) > 1 {
			route.Whole = paid.Amount
		}
		for j, part := range paid.Parts {
			outputs = append(outputs, Output{api.Payment{To: part.Via, Asset: paid.Asset, Amount: part.Amount, Memo: paid.Memo}, route, &paid.Parts[j].NoteID, nil})
		}
	}
	for i := range e.Relayed {
		outputs = append(outputs, outputOf(&e.Relayed[i]))
	}
	return outputs
}

// SealOutputs makes a transition's notes.
func (s *Signer) SealOutputs(p *folder.Pending) error {
	net, t, outputs, now := s.Client.Net, p.Signed, Outputs(p.Event), p.Time
	if len(outputs) == 0 {
		return nil
	}
	t.Outputs = make([]format.Note, len(outputs))
	if s.Opaque {
		api.InParallel(len(outputs), 16, func(from, to int) {
			for i := from; i < to; i++ {
				t.Outputs[i] = api.OpaqueAt(net, outputs[i].To, now, t.Stamp(i), outputs[i].Memo)
				p.Paid[i].NoteID, p.Paid[i].Memo = t.Outputs[i].ID, nil
			}
		})
		return nil
	}
	unsealed := make([]seal.Unsealed, 0, len(outputs))
	for i := range outputs {
		if !has(&p.Ahead, p.Event, i) {
			t.Outputs[i] = format.NewNote(outputs[i].To, now, t.Stamp(i))
			unsealed = append(unsealed, seal.Unsealed{Note: &t.Outputs[i], Slip: outputs[i].Slip})
		}
	}
	if err := errors.Join(sealAll(s.Seals.Sealer, unsealed, len(p.Paid)), p.Ahead.Sealing.Wait()); err != nil {
		return err
	}
	for i := range outputs {
		if has(&p.Ahead, p.Event, i) {
			t.Outputs[i] = *p.Ahead.Notes[i]
		}
		*outputs[i].ID = t.Outputs[i].ID
	}
	p.Ahead.Notes = nil
	if t.Account != (format.Hash{}) { // operators pass a bounce on to an heir only if its transition states a salt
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
	api.InParallel(own, 8, func(from, to int) {
		for i := from; i < to; i++ {
			outputs[i].Slip, failures[i] = sealer.HideMemo(outputs[i])
		}
	})
	if err := errors.Join(failures...); err != nil {
		return err
	}
	bundles := seal.Bundles(outputs)
	api.InParallel(len(bundles), 1, func(i, _ int) { failures[i] = sealer.Bundle(bundles[i]) })
	return errors.Join(failures...)
}
