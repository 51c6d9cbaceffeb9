package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

const (
	// blockedFor is how long returns to a full mailbox are held, before the next try. Each try may cost the whole pipeline.
	blockedFor = 30 * time.Second
	// fullHomeFor is the same for payments to a teller's wallets, whose callers wait.
	fullHomeFor = 500 * time.Millisecond
	// lowDisksFor is how long transitions stay small, after operators refused one for lack of space.
	lowDisksFor = 10 * time.Second
)

// duties is what a writer must put in transitions though no caller asks: its policy, and the returns that it holds.
type duties struct {
	limits       []Limit // in force
	limitsStated bool    // by this writer, and not only by the chain
	limitsWaived bool    // those of the chain do not bind this writer
	limitsDue    bool    // they are not in the chain or the pipeline

	chosen       bool
	wanted       *Policy // as this writer states it, if it does
	early        *Policy // as stated before the chain began, once that is known
	policy       *Policy // in force; nil if none was ever stated
	policyDue    bool    // it is not in the chain or the pipeline
	policyUrgent bool    // it must not wait for a transition that notes or payments cause

	keepStated bool // the chain is known to have asked operators to keep notes
	keepDue    bool // it must still ask, which is as urgent as the policy

	forgotten []Address // the senders that a recovered desk listed before

	conversion conversion
	teller     tellerDuties
	errands    []*errand

	releaseAt     time.Time // when to look for held returns; zero if there are none
	returns       returnPace
	blocked       map[Address]time.Time
	roomChecks    *rate.Limiter // of those
	fullHomes     map[Address]time.Time
	lowDisksUntil time.Time
}

// recorded reads the register as the pipeline leaves it.
func (w *Writer) recorded(key string) ([]byte, error) {
	if value, edited := w.edited(key); edited {
		return value, nil
	}
	return w.book.register.Get(key)
}

// edited returns the pipeline's last edit of a record, if it has one.
func (w *Writer) edited(key string) (value []byte, found bool) {
	for _, t := range slices.Backward(w.core.Pipeline()) {
		if value, edited := pendingOf(t).edits[key]; edited {
			return value, true
		}
	}
	return nil, false
}

// reviewDuties is called after a claim, and whenever transitions leave the pipeline uncommitted.
func (w *Writer) reviewDuties() {
	recorded, policyErr := w.readPolicy(w.recorded)
	held, heldErr := w.nextHeld(money.HeldTable)
	if err := cmp.Or(policyErr, heldErr, w.reviewLimits(), w.reviewLeaving(), w.reviewConversion()); err != nil {
		w.core.Stop(err)
		return
	}
	completed := w.duties.conversion.withRemovals(recorded)
	w.choosePolicy(completed)
	wanted := w.duties.wanted
	if completed != recorded {
		wanted = cmp.Or(wanted, completed)
	}
	if recorded == nil {
		wanted = cmp.Or(wanted, w.duties.early)
	}
	w.duties.policy = cmp.Or(wanted, recorded)
	w.duties.policyDue = wanted != nil && (changesPolicy(wanted, recorded) || completed != recorded)
	w.duties.keepDue = w.mustStateKeep()
	if held != "" || len(w.core.Pipeline()) > 0 {
		w.duties.releaseAt = w.core.Now
	}
}

// urgePolicy has a due policy written without waiting for notes or payments.
// Watchers call it after the loop's step, so it asks for another.
func (w *Writer) urgePolicy() {
	if !w.duties.policyUrgent {
		w.duties.policyUrgent = true
		w.post(nil)
	}
}

// mustWrite reports whether a transition is due even with no note or payment. A lone chain is not
// begun for its policy alone, since a key whose chain has begun can never join an account.
func (w *Writer) mustWrite(now time.Time) bool {
	if w.untilStep(now) == 0 || w.untilBeat(now) <= 0 {
		return true
	}
	mustState := (w.duties.policyDue || w.duties.keepDue || w.duties.limitsDue) && w.duties.policyUrgent || w.mustResume()
	return w.mustBind() || w.mustNameRecovery() || w.leaving.due() || mustState && w.tip().Number > 0 && now.After(w.duties.lowDisksUntil)
}

// isTeller reports whether the roster names this writer's key as a teller. It is known once the chain is claimed.
func (w *Writer) isTeller() bool { return w.account.Load().IsTeller(w.key.Address()) }

// beginDraft returns the draft of the transition after tip, with the duties that are due.
func (w *Writer) beginDraft(now time.Time, tip *Event) *draft {
	isOver := func(_ Address, until time.Time) bool { return !now.Before(until) }
	maps.DeleteFunc(w.duties.blocked, isOver)
	maps.DeleteFunc(w.duties.fullHomes, isOver)
	d := &draft{terms: terms{
		net: w.client.net, key: w.key, account: w.account.Load(), accountID: tip.Account, number: tip.Number + 1, marks: tip.Marks,
		teller: w.isTeller(), opaque: w.options.Opaque, lowDisks: now.Before(w.duties.lowDisksUntil), answers: w.asking.forNow,
	}}
	if tip.Number == 0 {
		d.accountID = accountID(d.net, d.account)
	}
	d.facts, d.earlier = w.facts(d), w.earlierChain(d.accountID)
	d.Draft = money.NewDraft(d.facts, readFunc(func(key string) ([]byte, error) {
		if value, edited := w.edited(key); edited {
			return value, nil
		}
		if value, found := d.prefetched[key]; found {
			return value, nil
		}
		return w.book.register.Get(key)
	}), tip.Balances)
	d.event = &Event{edits: d.Edits}
	if w.duties.policyDue {
		d.setPolicy(w.duties.policy, w.duties.conversion.removals())
	}
	w.draftLimits(d)
	w.duties.conversion.draftStep(d)
	w.draftLeaving(d)
	w.draftShares(d)
	w.draftErrands(now, d)
	w.beginReturns(now, d)
	return d
}

// facts returns what the rules know of this writer, for one draft.
func (w *Writer) facts(d *draft) *money.Facts {
	filled, end := w.book.gap.bounds()
	return &money.Facts{
		Self: w.key.Address(), OutputKey: seal.DeskOutputKey(d.net, w.key), Account: d.account, Treasury: d.accountID,
		Policy: *cmp.Or(w.duties.policy, &Policy{}), Trusted: trustedTellers(d.net), SignerKey: seal.DeskOutputKey(d.net, w.key.Signer()), Limits: w.duties.limits,
		Now: slip.At(w.client.now()), LowDisks: d.lowDisks, Recovered: wasRecovered(w.key), Unread: filled < end,
		MayReturn: d.returns.spend, Strangers: int(w.strangers().TokensAt(w.core.Now)), Horizon: w.book.gap.since(), Answers: w.asking.forever,
		Full: func(a Address) bool {
			full := !w.duties.blocked[a].IsZero()
			d.returns.holds = d.returns.holds || full
			return full
		},
	}
}

// homeIsFull reports a payment to a wallet whose teller's mailbox has just had no room.
func (w *Writer) homeIsFull(out Outgoing) bool {
	account := w.account.Load()
	if len(w.duties.fullHomes) == 0 || out.Amount == 0 || account.Index(out.To) >= 0 || account.IsBank(out.To) {
		return false
	}
	return !w.duties.fullHomes[slip.WalletOf(out.To).Home(account.Tellers.Addresses)].IsZero()
}

// endDraft notes that a draft will be signed.
func (w *Writer) endDraft(now time.Time, d *draft) {
	w.duties.policyDue, w.duties.keepDue, w.duties.limitsDue = false, false, false
	w.endReturns(now, d)
	w.strangers().AllowN(now, d.Strangers)
}

// avoid keeps out of the next transitions what made operators reject p.
func (w *Writer) avoid(now time.Time, p *pending, rejected *wire.Problem) {
	lowDisks := rejected.Reason == wire.DiskFull
	full := func(id NoteID) bool {
		return rejected.Reason == wire.RecipientFull && slices.Contains(rejected.Notes, id)
	}
	if lowDisks {
		w.duties.lowDisksUntil = now.Add(lowDisksFor)
	}
	for _, paid := range p.Paid {
		if lowDisks || full(paid.NoteID) {
			w.core.Postpone(paid.To)
		}
		if paid.Kind == KindTransfer && paid.Via != paid.To && full(paid.NoteID) {
			w.duties.fullHomes[paid.Via] = now.Add(fullHomeFor)
		}
	}
	for _, out := range p.Relayed {
		if full(out.NoteID) || lowDisks && len(p.Received) == 0 {
			w.block(cmp.Or(out.Via, out.To), now.Add(blockedFor))
		}
	}
}

// recoverEdits reads the edits of a transition that the last process left, from its own change.
func (w *Writer) recoverEdits(p *pending) error {
	change, err := ledger.OpenChange(w.client.net, w.key, &p.Header, p.signed.Change)
	if err == nil {
		p.edits, p.registered = editsOf(change), change.Registered
	}
	return err
}

func editsOf(change ledger.Change) register.Edits {
	edits := make(register.Edits, len(change.Edits))
	for _, e := range change.Edits {
		edits[e.Key] = e.Value
	}
	delete(edits, ledger.PayoutsKey)
	return edits
}
