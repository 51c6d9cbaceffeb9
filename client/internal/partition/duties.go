package partition

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/money/suspense"
)

const (
	// blockedFor is how long returns to a full mailbox are held, before the next try. Each try may cost the whole pipeline.
	blockedFor = 30 * time.Second
	// fullHomeFor is the same for payments to a teller's wallets, whose callers wait.
	fullHomeFor = 500 * time.Millisecond
	// lowDisksFor is how long transitions stay small and duties wait, after operators refused one for lack of space.
	lowDisksFor = 10 * time.Second
)

// duties is what a writer must put in transitions though no caller asks: its policy, and the returns that it holds.
type duties struct {
	limits       []slip.Limit // in force
	limitsStated bool         // by this writer, and not only by the chain
	limitsWaived bool         // those of the chain do not bind this writer
	limitsDue    bool         // they are not in the chain or the pipeline

	chosen       bool
	wanted       *ledger.Policy // as this writer states it, if it does
	early        *ledger.Policy // as stated before the chain began, once that is known
	policy       *ledger.Policy // in force; nil if none was ever stated
	policyDue    bool           // it is not in the chain or the pipeline
	policyUrgent bool           // it must not wait for a transition that notes or payments cause

	keepStated bool // the chain is known to have asked operators to keep notes
	keepDue    bool // it must still ask, which is as urgent as the policy

	forgotten []format.Address // the senders that a recovered desk listed before

	teller     tellerDuties
	lists      owedLists
	errands    []*errand
	answersFor uint64 // the mark of a recovery in which the writer has found nothing lost
	skipTo     uint64 // the number that empty transitions must reach

	releaseAt     time.Time // when to look for held returns; zero if there are none
	returns       returnPace
	blocked       map[format.Address]time.Time
	roomChecks    *rate.Limiter // of those
	fullHomes     map[format.Address]time.Time
	lowDisksUntil time.Time
	statesAfter   time.Time // likewise, if they have refused even a transition that had no duty's notes
}

// Recorded reads the register as the pipeline leaves it.
func (w *Writer) Recorded(key string) ([]byte, error) {
	if value, edited := w.edited(key); edited {
		return value, nil
	}
	return w.Book.Register.Get(key)
}

// edited returns the pipeline's last edit of a record, if it has one.
func (w *Writer) edited(key string) (value []byte, found bool) {
	for _, t := range slices.Backward(w.Core.Pipeline()) {
		if value, edited := api.ExtrasOf(PendingOf(t).Event).Edits[key]; edited {
			return value, true
		}
	}
	return nil, false
}

// reviewDuties is called after a claim, and whenever transitions leave the pipeline uncommitted.
func (w *Writer) reviewDuties() {
	recorded, policyErr := w.readPolicy(w.Recorded)
	held, heldErr := w.nextHeld(money.HeldTable)
	w.duties.teller.vacating = vacating{}
	err := cmp.Or(policyErr, heldErr, w.reviewLimits(), w.reviewLeaving(), w.Migrations.Review(), w.reviewOwnAccount(),
		w.reviewLists())
	if err != nil {
		w.Core.Stop(err)
		return
	}
	completed := withRemovals(recorded, w.Migrations.Removals())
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
	w.duties.keepDue, w.duties.teller.expiring.account = w.mustStateKeep(), nil
	if held != "" || len(w.Core.Pipeline()) > 0 {
		w.duties.releaseAt = w.Core.Now
	}
}

// urgePolicy has a due policy written without waiting for notes or payments.
// Watchers call it after the loop's step, so it asks for another.
func (w *Writer) urgePolicy() {
	if !w.duties.policyUrgent {
		w.duties.policyUrgent = true
		w.Post(nil)
	}
}

// mustWrite reports whether a transition is due even with no note or payment. A lone chain is not
// begun for its policy alone, since a key whose chain has begun can never join an account.
func (w *Writer) mustWrite(now time.Time) bool {
	if w.Migrations.UntilStep(now) == 0 || w.untilBeat(now) <= 0 || w.Tip().Number < w.duties.skipTo {
		return true
	}
	mustState := (w.duties.policyDue || w.duties.keepDue || w.duties.limitsDue) && w.duties.policyUrgent || w.mustResume()
	return w.mustBind() || w.mustAnswer() || w.mustNameRecovery() || w.Leaving.due() ||
		mustState && w.Tip().Number > 0 && now.After(w.duties.statesAfter)
}

// IsTeller reports whether the roster names this writer's key as a teller. It is known once the chain is claimed.
func (w *Writer) IsTeller() bool { return w.Account().IsTeller(w.Key.Address()) }

// beginDraft returns the draft of the transition after tip, with the duties that are due.
func (w *Writer) beginDraft(now time.Time, tip *api.Event) *booking.Draft {
	isOver := func(_ format.Address, until time.Time) bool { return !now.Before(until) }
	maps.DeleteFunc(w.duties.blocked, isOver)
	maps.DeleteFunc(w.duties.fullHomes, isOver)
	d := &booking.Draft{Terms: booking.Terms{
		Net: w.Client.Net, Key: w.Key, Account: w.Account(), AccountID: tip.Account, Number: tip.Number + 1, Marks: tip.Marks,
		Teller: w.IsTeller(), Opaque: w.options.Opaque, LowDisks: now.Before(w.duties.lowDisksUntil), Answers: w.asking.forNow,
	}}
	if tip.Number == 0 {
		d.AccountID = api.AccountID(d.Net, d.Account)
	}
	d.Facts, d.Earlier, d.Room = w.facts(d), w.Migrations, w.Core.HostRoom()
	d.Draft = money.NewDraft(d.Facts, booking.ReadFunc(func(key string) ([]byte, error) {
		if value, edited := w.edited(key); edited {
			return value, nil
		}
		if value, found := d.Prefetched[key]; found {
			return value, nil
		}
		return w.Book.Register.Get(key)
	}), tip.Balances)
	d.Event = new(api.WithExtras(api.Event{}, api.Extras{Edits: d.Edits}))
	if w.duties.policyDue {
		d.SetPolicy(w.duties.policy, w.Migrations.Removals())
	}
	w.draftLimits(d)
	if d.Number == 1 && w.ownAccount.opened.Load() {
		d.Set(booking.AccountKey, []byte{1})
	}
	w.Migrations.DraftStep(d)
	w.draftLeaving(d)
	w.Migrations.DraftShares(d)
	w.draftDisowning(d)
	w.draftErrands(now, d)
	w.draftLists(d)
	if !w.reconciling { // a lost transition may have sent them
		w.beginReturns(now, d)
	}
	return d
}

// facts returns what the rules know of this writer, for one draft.
func (w *Writer) facts(d *booking.Draft) *money.Facts {
	filled, end := w.Book.Gap.Bounds()
	return &money.Facts{
		Net: d.Net, Wallet: w.Key.Wallet(), Bank: d.Account == nil && (w.options.Bank || w.options.KeepPayouts),
		Self: w.Key.Address(), OutputKey: seal.DeskOutputKey(d.Net, w.Key), Account: d.Account, Treasury: d.AccountID,
		Policy: *w.PolicyInForce(), Trusted: api.TrustedTellers(d.Net), SignerKey: seal.DeskOutputKey(d.Net, w.Key.Signer()), Limits: w.duties.limits,
		Now: slip.At(w.Client.Now()), Mark: slip.Time(w.Core.Recovered()), LowDisks: d.LowDisks, Recovered: remote.WasRecovered(w.Key), Unread: filled < end,
		MayReturn: d.Returns.Spend, Strangers: int(w.strangers().TokensAt(w.Core.Now)),
		Horizon: w.Book.Gap.Since(), Answers: w.asking.forever,
		ListsRead: max(w.duties.teller.expiring.listsRead, 1),
		Full: func(a format.Address) bool {
			full := !w.duties.blocked[a].IsZero()
			d.Returns.Holds = d.Returns.Holds || full
			return full
		},
	}
}

// homeIsFull reports a payment to a wallet whose teller's mailbox has just had no room.
func (w *Writer) homeIsFull(out api.Outgoing) bool {
	account := w.Account()
	if account == nil { // only a bank names the mailbox
		return !w.duties.fullHomes[out.Via].IsZero()
	}
	if len(w.duties.fullHomes) == 0 || out.Amount == 0 || account.Index(out.To) >= 0 || account.IsBank(out.To) {
		return false
	}
	return !w.duties.fullHomes[slip.WalletOf(out.To).Home(account.Tellers.Addresses)].IsZero()
}

// endDraft notes that a draft will be signed.
func (w *Writer) endDraft(now time.Time, d *booking.Draft) {
	w.duties.policyDue, w.duties.keepDue, w.duties.limitsDue = false, false, false
	w.endReturns(now, d)
	w.strangers().AllowN(now, d.Strangers)
}

// untilDisksHaveRoom returns how long the duties that send notes must wait. Low disks would refuse their transition.
func (w *Writer) untilDisksHaveRoom(now time.Time) time.Duration {
	return max(w.duties.lowDisksUntil.Sub(now), 0)
}

// avoid keeps out of the next transitions what made operators reject p.
func (w *Writer) avoid(now time.Time, p *folder.Pending, rejected *wire.Problem) {
	lowDisks := rejected.Reason == wire.DiskFull
	full := func(id format.NoteID) bool {
		return rejected.Reason == wire.RecipientFull && slices.Contains(rejected.Notes, id)
	}
	if lowDisks {
		w.duties.lowDisksUntil = now.Add(lowDisksFor)
		if p.LowDisks || len(p.Relayed) == 0 {
			w.duties.statesAfter = w.duties.lowDisksUntil
		}
	}
	for _, paid := range p.Paid {
		if lowDisks || full(paid.NoteID) {
			w.Core.Postpone(paid.To)
		}
		if (paid.Kind == api.KindTransfer || api.IsBanks(&paid)) && paid.Via != paid.To && full(paid.NoteID) {
			w.duties.fullHomes[paid.Via] = now.Add(fullHomeFor)
		}
	}
	for _, out := range p.Relayed {
		if full(out.NoteID) {
			w.Block(cmp.Or(out.Via, out.To), now.Add(blockedFor))
		}
	}
}

// recoverEdits reads the edits of a transition that the last process left, from its own change.
func (w *Writer) recoverEdits(p *folder.Pending) error {
	change, err := ledger.OpenChange(w.Client.Net, w.Key, &p.Header, p.Signed.Change)
	if err == nil {
		api.ExtrasOf(p.Event).Edits, api.ExtrasOf(p.Event).Registered = api.EditsOf(change), change.Registered
	}
	return err
}

// draftLast comes after a draft's notes and payments, since those may make debts, end offers, or move money in suspense.
func (w *Writer) draftLast(d *booking.Draft) {
	if d.PaidAsWallet {
		w.ownAccount.paidAsWallet.Store(true)
	}
	w.Migrations.DraftMoves(d)
	w.draftExpiries(d)
	w.draftVacating(d)
	if d.Account != nil && !d.Opaque {
		suspense.Summarize(d.Draft, func(key string) []byte {
			value, err := w.Recorded(key)
			d.Failure = cmp.Or(d.Failure, err)
			return value
		})
	}
}
