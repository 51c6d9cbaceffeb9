package partition

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/stack"
)

// ConsumeEvery spaces out a desk's transitions that only consume.
func ConsumeEvery(core *writer.Machine) time.Duration {
	return writer.Eased(80*time.Millisecond, core.Gather())
}

// Due implements writer.Host.
func (w host) Due() time.Duration {
	now := w.Core.Now
	wait := min(w.untilRelease(now), w.untilBookmark(now), w.Migrations.UntilStep(now), w.Migrations.UntilMove(now),
		w.untilVacating(now), w.untilErrand(now), w.untilBeat(now), w.untilExpiry(now), w.untilLists(now))
	switch waiting, urgent := w.intake.Waiting(w.maxConsumed()); {
	case w.mustWrite(now), waiting && w.roomForNotes() && (urgent || w.IsTeller()):
		return 0
	case waiting && w.roomForNotes():
		return min(wait, ConsumeEvery(w.Core)-now.Sub(w.lastMade))
	}
	return wait
}

func (w *Writer) roomForNotes() bool {
	weight := 0
	for _, t := range w.Core.Pipeline() {
		weight += PendingOf(t).Weight
	}
	heldBack, _ := w.Migrations.HoldsBack()
	return weight < 4*booking.IntakeWeight && !w.Core.Closing() && w.roomToKeep() && !heldBack
}

// A drafting is a transition that has its notes, and takes payments.
type drafting struct {
	writer  *Writer
	draft   *booking.Draft
	pending *folder.Pending

	reconciled money.Reconciled
}

// Draft implements writer.Host.
func (w host) Draft() writer.Draft {
	takesNotes := w.roomForNotes()
	d := w.beginDraft(w.Core.Now, w.Tip())
	p := &folder.Pending{Event: d.Event, Signed: new(format.Transition), LowDisks: d.LowDisks, StatesPolicy: w.duties.policyDue}
	if d.Teller { // first, since the mark ends offers
		w.draftAnswer(d)
	}
	expected := w.prefetch(d)
	if takesNotes && !w.Leaving.final {
		p.Received = slices.Grow(p.Received, expected)
		taken := w.intake.Take(w.maxConsumed(), func(note *api.Incoming) money.Verdict {
			w.signer.SealAhead(d, &p.Ahead)
			return d.Consume(note)
		})
		p.Signed.Sources, p.Sizes, p.Weight = taken.Sources, taken.Sizes, taken.Weight
		if len(taken.Asides) > 0 {
			go w.askForNotes(w.intake.CurrentPass(), taken.Asides)
		}
	}
	w.draftAnswer(d)
	w.reserveQueued()
	w.checkQueued()
	return drafting{w.Writer, d, p, money.ReconciledIn(d.Get(money.ReconciledKey))}
}

// Bytes implements writer.Draft.
func (d drafting) Bytes() int { return d.draft.Bytes() }

// Pay implements writer.Draft.
func (d drafting) Pay(p *writer.Payment) (fits bool, err error) {
	batch := p.Content.([]api.Outgoing)
	if _, heldBack := d.writer.Migrations.HoldsBack(); heldBack || !d.writer.mayPay(p) {
		return false, nil // those behind it wait too, so that payments keep their order
	}
	if d.holdsBack(p, batch) {
		return false, nil
	}
	if d.writer.Leaving.final {
		return true, ErrStandsStill
	}
	if d.writer.PaysForgotten(batch) {
		return true, ErrPayeeForgotten
	}
	if slices.ContainsFunc(batch, d.writer.homeIsFull) {
		d.writer.Core.Postpone(p.To)
		return false, nil
	}
	verdict, err := d.draft.PayBatch(batch, p.Roster.Read)
	d.writer.passIfSlow(p, verdict.Need)
	return verdict.Done(), err
}

func (d drafting) empty() bool {
	p := d.pending
	return len(p.Received)+len(d.draft.Outputs)+len(api.ExtrasOf(p.Event).Refused) == 0 && !d.draft.Needed
}

// End implements writer.Draft.
func (d drafting) End() (*writer.Transition, error) {
	w, p, now := d.writer, d.pending, d.writer.Core.Now
	if !w.reconciling {
		w.draftLast(d.draft)
	}
	p.Moves = d.draft.Needed
	w.askForDraft(d.draft)
	if d.draft.Spoilt() != nil || d.empty() && !w.mustWrite(now) && w.untilBookmark(now) > 0 {
		return nil, d.draft.Spoilt()
	}
	if !d.draft.Opaque {
		d.draft.RecordFlows(d.draft.Number, money.FoldEvery)
	}
	var snapshot uint64
	snapshot, p.Repeated = w.draftSnapshot(d.draft, w.Tip().Number+1, len(p.Received))
	if d.draft.Spoilt() != nil {
		return nil, d.draft.Spoilt()
	}
	d.draft.ListOutputs(false)
	w.lastMade, p.Balances = now, d.draft.Balances
	w.endDraft(now, d.draft)
	api.ExtrasOf(p.Event).Custody, p.Leaving, p.Final, p.Unlists = w.nextCustody(), w.Leaving.stated, w.Leaving.final, d.draft.Unlists
	var carries bool
	api.ExtrasOf(p.Event).Roster, carries = api.ExtrasOf(w.Tip()).Roster.Next(w.Tip().Number+1, d.draft.Account)
	if carries {
		p.Signed.Binding = d.draft.Account
	}
	keep := w.askToKeep(d.draft)
	p.StatesKeep = keep != nil && !keep.Recent
	p.Signed.Change = format.Public{
		Keep: keep, Junk: w.leaveOutJunk(p), Custody: api.ExtrasOf(p.Event).Custody, Roster: api.ExtrasOf(p.Event).Roster, Leaving: p.Leaving, Final: p.Final, Snapshot: snapshot,
		Young: carries && w.Tip().Number == 0,
	}.Bytes()
	return &writer.Transition{Content: p, Signed: p.Signed}, nil
}

// Store implements writer.Host.
func (w host) Store(t *writer.Transition, refusals []*writer.Payment) {
	var p *folder.Pending
	if t != nil {
		p = PendingOf(t)
		p.Payments = t.Payments
		w.Client.Wrote.Store(true) // even if it is not sent now, the next writer with this folder sends it
	}
	tip, account, edits := w.Tip(), w.Account(), w.takeUnstored(refusals)
	stores, before := w.mustStore(p)
	earlier, ended := w.lastWrite, make(chan error, 1)
	w.lastWrite = ended
	go func() {
		stack.Reserve()
		signed, err := w.prepare(p, tip, account, stores)
		if err == nil {
			w.Post(func() { w.signed(t) })
		}
		if earlier != nil {
			err = cmp.Or(<-earlier, err)
		}
		if err == nil && (stores || len(edits) > 0) {
			err = w.store(slices.Concat(edits, before, signed))
		}
		w.Post(func() { w.Core.Stored(err) })
		ended <- err
	}()
}

// signed tells the state machine what signing has decided. t is nil for a write of refusals alone.
func (w *Writer) signed(t *writer.Transition) {
	if t != nil {
		p := PendingOf(t)
		t.Hash = p.Hash
		for i, batch := range folder.Batches(p.Event) {
			t.Payments[i].NoteID = batch[0].NoteID
		}
	}
	w.Core.Signed()
}

// takeUnstored returns what the next write must hold.
func (w *Writer) takeUnstored(refusals []*writer.Payment) []statestore.Edit {
	edits := w.Unstored
	w.Unstored = nil
	for _, p := range refusals {
		if p.ID != "" && p.Refusal.Outcome == writer.Refused {
			edits = append(edits, folder.PutBar(p, p.Refusal.Cause))
		}
	}
	return edits
}

// prepare signs a draft, if there is one, and returns any edits that store it. It runs outside the loop.
func (w *Writer) prepare(p *folder.Pending, tip *api.Event, account *format.Account, stores bool) ([]statestore.Edit, error) {
	if p == nil {
		return nil, nil
	}
	if err := w.signer.Sign(p, tip, account); err != nil {
		return nil, err
	}
	if w.options.OnSign != nil {
		w.options.OnSign(p.Event)
	}
	if !stores {
		return nil, nil
	}
	return folder.PutPending(p), nil
}

func (w *Writer) store(edits []statestore.Edit) error {
	if w.crashed.Load() {
		return link.ErrClosed
	}
	return w.Book.Write(edits...)
}
