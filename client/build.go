package client

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// consumeEvery spaces out the transitions that only consume, since nobody waits for those.
const consumeEvery = 80 * time.Millisecond

// Due implements writer.Host.
func (w host) Due() time.Duration {
	now := w.core.Now
	wait := min(w.untilRelease(now), w.untilBookmark(now), w.untilStep(now), w.untilMove(now), w.untilErrand(now), w.untilBeat(now))
	switch waiting, urgent := w.intake.waiting(w.maxConsumed()); {
	case w.mustWrite(now), waiting && w.roomForNotes() && (urgent || w.isTeller()):
		return 0
	case waiting && w.roomForNotes():
		return min(wait, consumeEvery-now.Sub(w.lastMade))
	}
	return wait
}

func (w *Writer) roomForNotes() bool {
	weight := 0
	for _, t := range w.core.Pipeline() {
		weight += pendingOf(t).weight
	}
	return weight < 4*intakeWeight && !w.core.Closing() && w.roomToKeep() && !w.duties.conversion.holdsBackNotes()
}

// A drafting is a transition that has its notes, and takes payments.
type drafting struct {
	writer  *Writer
	draft   *draft
	pending *pending
}

// Draft implements writer.Host.
func (w host) Draft() writer.Draft {
	takesNotes := w.roomForNotes()
	d := w.beginDraft(w.core.Now, w.tip())
	p := &pending{Event: d.event, signed: new(format.Transition), lowDisks: d.lowDisks, statesPolicy: w.duties.policyDue}
	w.prefetch(d)
	if takesNotes && !w.leaving.final {
		p.Received = slices.Grow(p.Received, min(w.maxConsumed(), w.intake.waitingCount()))
		taken := w.intake.take(w.maxConsumed(), func(note *Incoming) money.Verdict {
			w.sealAhead(d, &p.ahead)
			return d.consume(note)
		})
		p.signed.Sources, p.sizes, p.weight = taken.sources, taken.sizes, taken.weight
		if len(taken.asides) > 0 {
			go w.askForNotes(w.intake.currentPass(), taken.asides)
		}
	}
	w.reserveQueued()
	w.checkQueued()
	return drafting{w.Writer, d, p}
}

// Pay implements writer.Draft.
func (d drafting) Pay(p *writer.Payment) (fits bool, err error) {
	batch := p.Content.([]Outgoing)
	if !d.writer.mayPay(p) || d.writer.duties.conversion.shares.due {
		return false, nil // those behind it wait too, so that payments keep their order
	}
	if d.writer.leaving.final {
		return true, errStandsStill
	}
	if d.writer.paysForgotten(batch) {
		return true, errPayeeForgotten
	}
	if slices.ContainsFunc(batch, d.writer.homeIsFull) {
		d.writer.core.Postpone(p.To)
		return false, nil
	}
	verdict, err := d.draft.pay(batch, p.Roster.Read)
	d.writer.passIfSlow(p, verdict.Need)
	return verdict.Done(), err
}

func (d drafting) empty() bool {
	p := d.pending
	return len(p.Received)+len(d.draft.Outputs)+len(p.refused) == 0 && !d.draft.needed
}

// End implements writer.Draft.
func (d drafting) End() (*writer.Transition, error) {
	w, p, now := d.writer, d.pending, d.writer.core.Now
	w.draftLast(d.draft)
	p.moves = d.draft.needed
	w.askForDraft(d.draft)
	if d.draft.spoilt() != nil || d.empty() && !w.mustWrite(now) && w.untilBookmark(now) > 0 {
		return nil, d.draft.spoilt()
	}
	if !d.draft.opaque {
		d.draft.RecordFlows(d.draft.number, money.FoldEvery)
	}
	var snapshot uint64
	snapshot, p.repeated = w.draftSnapshot(d.draft, w.tip().Number+1, len(p.Received))
	if d.draft.spoilt() != nil {
		return nil, d.draft.spoilt()
	}
	d.draft.listOutputs(false)
	w.lastMade, p.Balances = now, d.draft.Balances
	w.endDraft(now, d.draft)
	p.custody, p.leaving, p.final, p.unlists = w.nextCustody(), w.leaving.stated, w.leaving.final, d.draft.Unlists
	var carries bool
	p.roster, carries = w.tip().roster.Next(w.tip().Number+1, d.draft.account)
	if carries {
		p.signed.Binding = d.draft.account
	}
	keep := w.askToKeep()
	p.statesKeep = keep != nil
	p.signed.Change = format.Public{
		Keep: keep, Junk: w.leaveOutJunk(p), Custody: p.custody, Roster: p.roster, Leaving: p.leaving, Final: p.final, Snapshot: snapshot,
		Young: carries && w.tip().Number == 0,
	}.Bytes()
	return &writer.Transition{Content: p, Signed: p.signed}, nil
}

// Store implements writer.Host.
func (w host) Store(t *writer.Transition, refusals []*writer.Payment) {
	var p *pending
	if t != nil {
		p = pendingOf(t)
		p.payments = t.Payments
		w.client.wrote.Store(true) // even if it is not sent now, the next writer with this folder sends it
	}
	tip, account, edits := w.tip(), w.account.Load(), w.takeUnstored(refusals)
	stores, before := w.mustStore(p)
	earlier, ended := w.lastWrite, make(chan error, 1)
	w.lastWrite = ended
	go func() {
		signed, err := w.prepare(p, tip, account, stores)
		if err == nil {
			w.post(func() { w.signed(t) })
		}
		if earlier != nil {
			err = cmp.Or(<-earlier, err)
		}
		if err == nil && (stores || len(edits) > 0) {
			err = w.store(slices.Concat(edits, before, signed))
		}
		w.post(func() { w.core.Stored(err) })
		ended <- err
	}()
}

// signed tells the state machine what signing has decided. t is nil for a write of refusals alone.
func (w *Writer) signed(t *writer.Transition) {
	if t != nil {
		p := pendingOf(t)
		t.Hash = p.Hash
		for i, batch := range p.batches() {
			t.Payments[i].NoteID = batch[0].NoteID
		}
	}
	w.core.Signed()
}

// takeUnstored returns what the next write must hold.
func (w *Writer) takeUnstored(refusals []*writer.Payment) []statestore.Edit {
	edits := w.unstored
	w.unstored = nil
	for _, p := range refusals {
		if p.ID != "" && p.Refusal.Outcome == writer.Refused {
			edits = append(edits, putBar(p, p.Refusal.Cause))
		}
	}
	return edits
}

// prepare signs a draft, if there is one, and returns any edits that store it. It runs outside the loop.
func (w *Writer) prepare(p *pending, tip *Event, account *Account, stores bool) ([]statestore.Edit, error) {
	if p == nil {
		return nil, nil
	}
	if err := w.sign(p, tip, account); err != nil {
		return nil, err
	}
	if w.options.OnSign != nil {
		w.options.OnSign(p.Event)
	}
	if !stores {
		return nil, nil
	}
	return putPending(p), nil
}

func (w *Writer) store(edits []statestore.Edit) error {
	if w.crashed.Load() {
		return ErrClosed
	}
	return w.book.write(edits...)
}
