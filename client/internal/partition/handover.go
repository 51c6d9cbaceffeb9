package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"reflect"
	"slices"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A desk that leaves first states so in its chain, and from then on consumes only what cannot go back. So its books
// stand still, and all else that reaches it goes back once its chain is closed. It then pays its balance to its heir,
// and sends it its estate: the debts that it has not swept, its suspense, and the keys and sums that prove what comes back once it has gone.

var errNoRoomToLeave = fmt.Errorf("%w: the operators have no room for this step of leaving just now", link.ErrBusy)

// leaving is a writer's part in its desk's departure.
type leaving struct {
	stated   *format.Leaving // in the chain or the pipeline; nil for a desk that stays
	wanted   *format.Leaving // for the next transition to state, if restates is set
	restates bool

	// These are for removal.go.
	Pauses bool      // it is this writer that has paused the desk
	last   *lastStep // for the next transition to make
	final  bool      // the chain or the pipeline is
}

func (l *leaving) due() bool { return l.restates || l.last != nil }

// HandOver gives a desk's balance, and all its other books, to another desk of its account.
// It first consumes what waits. After that the desk consumes only what cannot go back or on to the heir.
// The heir must consume what this sends before the desk can do so. After an error, call it again.
// If Follow is running, that pauses meanwhile, and then consumes only those notes too.
func (w *Writer) HandOver(ctx context.Context, heir format.Address) error {
	return w.turns.take(ctx, func() error { return w.handOver(ctx, heir) })
}

func (w *Writer) handOver(ctx context.Context, heir format.Address) error {
	if err := w.Claim(ctx); err != nil {
		return err
	}
	if w.isFinal() {
		return api.Invalid(errStandsStill)
	}
	if err := w.checkHeir(ctx, heir); err != nil {
		return err
	}
	if err := w.receive(ctx, false); err != nil {
		return err
	}
	// Of two desks that name each other, at least one sees the other's word at this second check.
	if err := w.leaveIf(ctx, &heir, func() error { return w.CheckMayBegin(ctx, heir) }); members.TurnsDown(err) {
		return err
	} else if err != nil {
		return unfinished(err)
	}
	err := w.withdrawOffers(ctx) // whose money goes to the heir once the desk has left
	if err == nil {
		err = w.handBalances(ctx, heir)
	}
	if err == nil {
		err = w.handCopies(ctx, heir)
	}
	if err == nil {
		err = w.handEstate(ctx, heir)
	}
	if err != nil {
		return unfinished(err)
	}
	return nil
}

// unfinished is the error of a hand-over that stopped once the chain may say that the desk is leaving.
func unfinished(cause error) error {
	if errors.Is(cause, api.ErrRefused) || members.TurnsDown(cause) { // which holds only of one step
		cause = errors.New(cause.Error())
	}
	return fmt.Errorf("%w: the hand-over may be partly done. The desk then takes no payments, so hand over again: %w", api.ErrInDoubt, cause)
}

func (w *Writer) checkHeir(ctx context.Context, heir format.Address) error {
	account := w.account.Load()
	if account == nil || heir == w.Key.Address() {
		return api.Invalid(errors.New("only a desk hands over, and only to another desk"))
	}
	if err := checkStays(ctx, w.Client, account, heir); err != nil {
		return err
	}
	if colleague := money.Unheard(account, w.ReadRecord); colleague != nil {
		return api.Invalid(fmt.Errorf("%v may have a part of this desk's books from before the recovery: give its rows to 'noterelay reconcile' first", colleague))
	}
	return w.checkSameHeir(ctx, heir)
}

// CheckMayBegin keeps a desk that could not leave from handing anything over, since it takes no payments in between.
// The desk is leaving, so nobody can add to the returns that it sends first.
func (w *Writer) CheckMayBegin(ctx context.Context, heir format.Address) error {
	if err := w.checkHeir(ctx, heir); err != nil {
		return err
	}
	if err := w.sendHeld(ctx); err != nil {
		return err
	}
	if err := w.checkHeir(ctx, heir); err != nil { // that may have taken minutes
		return err
	}
	if earlier, err := w.lastHandedTo(); err != nil || earlier != nil {
		return err
	}
	return w.checkNoneHeld()
}

// checkStays returns an ErrInvalid unless a desk can be an heir.
func checkStays(ctx context.Context, c *remote.Conn, account *format.Account, heir format.Address) error {
	standing, err := c.Standing(ctx, heir, true)
	switch {
	case err != nil:
		return err
	case account.IsTeller(heir):
		return api.Invalid(fmt.Errorf("%v is a teller, and only a desk can be an heir", heir))
	case standing.Account != account.ID(c.Net):
		return api.Invalid(fmt.Errorf("%v is not a desk that has joined this account", heir))
	case standing.Closed || standing.Leaving != nil || account.HasLeft(heir):
		return api.Invalid(fmt.Errorf("%v is leaving the account, or has left it", heir))
	}
	return nil
}

// checkSameHeir refuses to split the books, since what comes back reaches only one heir.
func (w *Writer) checkSameHeir(ctx context.Context, heir format.Address) error {
	earlier, err := w.lastHandedTo()
	if err != nil || earlier == nil {
		return err
	}
	line, ended, err := w.standings().Line(ctx, w.Client, *earlier, remote.IsOpen)
	if err != nil || ended || line[len(line)-1] == heir {
		return err
	}
	return api.Invalid(fmt.Errorf("a part has gone to %v, so the rest must go there too, or to its heir once it has left", line[len(line)-1]))
}

// lastHandedTo returns the heir that has got a part of the desk's books, or nil.
func (w *Writer) lastHandedTo() (heir *format.Address, _ error) {
	for handed, err := range w.handed() {
		if err != nil {
			return nil, err
		}
		heir = &handed.To
	}
	return heir, nil
}

// handed yields the notes that went to an heir and have not come back, oldest first.
func (w *Writer) handed() iter.Seq2[ledger.Handed, error] {
	return func(yield func(ledger.Handed, error) bool) {
		for key, err := range w.Book.Register.Keys(ledger.HandedPrefix, ledger.HandedEnd) {
			var handed ledger.Handed
			value, getErr := w.Book.Register.Get(key)
			err, nonsense := errors.Join(err, getErr), codec.Decode(value, &handed)
			if err == nil && nonsense != nil && remote.WasRecovered(w.Key) { // a thief's record
				continue
			}
			if !yield(handed, errors.Join(err, nonsense)) {
				return
			}
		}
	}
}

// leaveIf has the chain say that the desk is leaving, to this heir or else to the one that it names. It then runs a check that
// holds only while the desk stands still. If that fails, the chain says again what it did before, so that the error changes nothing.
func (w *Writer) leaveIf(ctx context.Context, heir *format.Address, check func() error) error {
	var before *format.Leaving
	w.InLoop(func() { before = w.Leaving.stated })
	if heir == nil && before != nil {
		heir = before.Heir
	}
	if err := w.StateLeaving(ctx, &format.Leaving{Heir: heir}); err != nil {
		return err
	}
	failed := check()
	if !members.TurnsDown(failed) {
		return failed
	}
	if err := w.StateLeaving(ctx, before); err != nil {
		return fmt.Errorf("%w: the desk may be leaving, and then consumes no payments until it has handed over and left (%s): %s", api.ErrInDoubt, err.Error(), failed.Error())
	}
	return failed
}

// StateLeaving has the chain say that the desk is leaving, or with nil that it stays.
func (w *Writer) StateLeaving(ctx context.Context, leaving *format.Leaving) error {
	err := w.commitDuty(ctx, func() { w.Leaving.wanted, w.Leaving.restates = leaving, true })
	w.InLoop(func() {
		if err == nil && !reflect.DeepEqual(w.Leaving.stated, leaving) {
			err = errNoRoomToLeave
		}
	})
	return err
}

// commitDuty has the loop take on a duty, and waits until the transition that does it is committed.
func (w *Writer) commitDuty(ctx context.Context, take func()) error {
	var before uint64
	w.InLoop(func() {
		before = w.tip().Number
		take()
	})
	err := w.await(ctx, func() bool { return !w.Leaving.due() && !w.anyPending(func(*folder.Pending) bool { return true }) })
	if err == nil && w.State().Number <= before {
		return errNoRoomToLeave
	}
	return err
}

// estateTables are those of the register that go to an heir.
var estateTables = append([]string{money.CameBackTable, upgrade.SuspensePrefix}, money.EstateTables...)

// recordsInEstate keeps both desks' transitions small enough for operators that are short of space.
const recordsInEstate = 100

// handCopies comes before handEstate, without which the desk cannot leave. A repeat does no harm.
func (w *Writer) handCopies(ctx context.Context, heir format.Address) error {
	if rest, err := w.FirstKeys(1, estateTables...); err != nil || len(rest) == 0 {
		return err
	}
	keys, err := w.FirstKeys(math.MaxInt, money.CopiedTables...)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(keys, recordsInEstate) {
		verdict, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict { return d.Bequeath(heir, part, 0) })
		if err != nil || verdict.Outcome == money.Refused {
			return cmp.Or(err, error(verdict.Reason))
		}
	}
	return nil
}

// handEstate sends those tables to the heir.
func (w *Writer) handEstate(ctx context.Context, heir format.Address) error {
	for {
		keys, err := w.FirstKeys(format.MaxOutputs, estateTables...)
		if err != nil || len(keys) == 0 {
			return err
		}
		verdict, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict {
			parts := slices.Collect(slices.Chunk(keys, recordsInEstate))
			first := upgrade.HandOver(d.Draft, heir, parts[0])
			for i := 1; i < len(parts) && first.Outcome == money.Paid && d.HasRoom(); i++ {
				upgrade.HandOver(d.Draft, heir, parts[i]) // what has no room stays for the next transition
			}
			return first
		})
		if err != nil || verdict.Outcome == money.Refused {
			return cmp.Or(err, error(verdict.Reason))
		}
	}
}

// keysOf yields the committed keys of some of the register's tables.
func (w *Writer) keysOf(tables ...string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, table := range tables {
			for key, err := range w.Book.Register.Keys(table, wallets.TableEnd(table)) {
				if !yield(key, err) {
					return
				}
			}
		}
	}
}

// FirstKeys returns up to so many of those.
func (w *Writer) FirstKeys(most int, tables ...string) (keys []string, _ error) {
	for key, err := range w.keysOf(tables...) {
		if err != nil || len(keys) == most {
			return keys, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// handBalances makes payments, and no estate, so that both desks' statements show each amount.
func (w *Writer) handBalances(ctx context.Context, heir format.Address) error {
	if err := w.waiveRecordedLimits(true); err != nil {
		return err
	}
	return errors.Join(w.payBalances(ctx, heir), w.waiveRecordedLimits(false))
}

func (w *Writer) payBalances(ctx context.Context, heir format.Address) error {
	for _, balance := range w.State().Balances {
		for left := balance.Amount; !left.IsZero(); {
			amount := upTo64Bits(left)
			if _, err := w.Pay(ctx, "", api.Payment{To: heir, Asset: balance.Asset, Amount: amount, Memo: []byte("the balance of a desk that leaves")}); err != nil {
				return err
			}
			left = left.Sub64(amount)
		}
	}
	return nil
}

// upTo64Bits returns as much of an amount as one payment holds.
func upTo64Bits(amount uint128.Uint128) uint64 {
	if amount.Hi > 0 {
		return math.MaxUint64
	}
	return amount.Lo
}

// reviewLeaving reads whether the desk is leaving, as the pipeline leaves the register.
func (w *Writer) reviewLeaving() error {
	final, err := w.readFinal()
	w.Leaving.final = final != nil
	if final != nil {
		w.Leaving.stated = &final.Leaving
		return nil
	}
	record, recordErr := w.recorded(ledger.LeavingKey(w.Key))
	stated, statedErr := w.readLeaving(record)
	w.Leaving.stated = stated
	return errors.Join(err, recordErr, statedErr)
}

// readLeaving returns what a chain that is not final must state, given its record of that.
func (w *Writer) readLeaving(record []byte) (stated *format.Leaving, _ error) {
	if record != nil {
		stated = new(format.Leaving)
		if err := codec.Decode(record, stated); err != nil || stated.Heir != nil {
			return stated, err
		}
	}
	// An earlier key's word does not bind this one. But what it handed over is gone, and wallets must find that.
	heir, err := w.lastHandedTo()
	if heir != nil {
		stated = &format.Leaving{Heir: heir}
	}
	return stated, err
}

// draftLeaving puts into a draft what is due.
func (w *Writer) draftLeaving(d *booking.Draft) {
	l := &w.Leaving
	if w.mustResume() {
		w.draftResuming(d)
	}
	if l.last != nil {
		w.draftLastStep(d, l.last)
	}
	if l.restates {
		var record []byte
		if l.wanted != nil {
			record = codec.Encode(l.wanted)
		}
		if l.wanted != nil && l.wanted.Heir != nil && (l.stated == nil || l.stated.Heir == nil) {
			d.NeedHeir()
		}
		d.Set(ledger.LeavingKey(w.Key), record)
		l.stated, l.restates, d.Needed = l.wanted, false, true
	}
	l.last = nil
}

// dropWhatGoesBack takes out of a page what a leaving desk does not consume. A final one consumes nothing.
func (w *Writer) dropWhatGoesBack(page *wire.Page, leaving *format.Leaving, final bool) {
	account := w.account.Load()
	for i := range page.Runs {
		run := &page.Runs[i]
		run.Notes = slices.DeleteFunc(run.Notes, func(n format.Note) bool {
			return final || !members.CannotGoBack(w.Client.Net, account, leaving, n.Stamp)
		})
	}
}

// recordHanded remembers a leaving desk's outputs to its heir. The desk may close only once the heir has consumed them,
// or a return could get there before the records that prove it.
func recordHanded(p *folder.Pending, outputs []output) {
	if p.Leaving == nil || p.Leaving.Heir == nil || p.Final {
		return
	}
	for i, out := range outputs {
		if out.To == *p.Leaving.Heir && out.route.Returns == nil {
			api.ExtrasOf(p.Event).Edits[ledger.HandedKey(p.Signed.Number, uint16(i))] = codec.Encode(&ledger.Handed{To: out.To, Note: *out.ID})
		}
	}
}
