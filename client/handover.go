package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"reflect"
	"slices"

	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/wire"
)

// A desk that leaves first states so in its chain, and from then on consumes only what cannot go back. So its books
// stand still, and all else that reaches it goes back once its chain is closed. It then sends its debts and its balance to its heir,
// and the key that opens its outputs and the sums of its payouts, for what comes back once it has gone.

const reasonNotHeir = "only a desk of the same account takes over debts"

var errNoRoomToLeave = fmt.Errorf("%w: the operators have no room for this step of leaving just now", ErrBusy)

// leaving is a writer's part in its desk's departure.
type leaving struct {
	stated   *format.Leaving // in the chain or the pipeline; nil for a desk that stays
	wanted   *format.Leaving // for the next transition to state, if restates is set
	restates bool
	estate   []string // the records for the next transition to hand over

	// These are for removal.go.
	pauses bool      // it is this writer that has paused the desk
	last   *lastStep // for the next transition to make
	final  bool      // the chain or the pipeline is
}

func (l *leaving) due() bool { return l.restates || len(l.estate) > 0 || l.last != nil }

// HandOver gives a desk's balance, and all that it owes to wallets, to another desk of its account.
// It first consumes what waits. After that the desk consumes only what cannot go back or on to the heir.
// The heir must consume what this sends before the desk can do so. After an error, call it again.
// If Follow is running, that pauses meanwhile, and then consumes only those notes too.
func (w *Writer) HandOver(ctx context.Context, heir Address) error {
	return w.turns.take(ctx, func() error { return w.handOver(ctx, heir) })
}

func (w *Writer) handOver(ctx context.Context, heir Address) error {
	if err := w.Claim(ctx); err != nil {
		return err
	}
	if w.isFinal() {
		return invalid(errStandsStill)
	}
	if err := w.checkHeir(ctx, heir); err != nil {
		return err
	}
	if err := w.receive(ctx, false); err != nil {
		return err
	}
	// Of two desks that name each other, at least one sees the other's word at this second check.
	if err := w.leaveIf(ctx, &heir, func() error { return w.checkMayBegin(ctx, heir) }); turnsDown(err) {
		return err
	} else if err != nil {
		return unfinished(err)
	}
	steps := []func() error{
		func() error { return w.handRecords(ctx, ledger.OutputKeyPrefix, ledger.OutputKeyEnd) },
		func() error { return w.handRecords(ctx, ledger.OwedPrefix, ledger.OwedEnd) },
		func() error { return w.handRecords(ctx, ledger.PaidOutPrefix, ledger.PaidOutEnd) },
		func() error { return w.handRecords(ctx, upgrade.SuspensePrefix, upgrade.SuspenseEnd) },
		func() error { return w.handBalances(ctx, heir) },
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return unfinished(err)
		}
	}
	return nil
}

// turnsDown reports an error that is a check's verdict on a desk's leaving. Any other settles nothing, so the call is to be repeated.
func turnsDown(err error) bool {
	return errors.Is(err, ErrInvalid) || errors.Is(err, ErrStranded) || errors.Is(err, ErrSuperseded)
}

// unfinished is the error of a hand-over that stopped once the chain may say that the desk is leaving.
func unfinished(cause error) error {
	if errors.Is(cause, ErrRefused) || turnsDown(cause) { // which holds only of one step
		cause = errors.New(cause.Error())
	}
	return fmt.Errorf("%w: the hand-over may be partly done. The desk then takes no payments and its wallets cannot spend, so hand over again: %w", ErrInDoubt, cause)
}

func (w *Writer) checkHeir(ctx context.Context, heir Address) error {
	account := w.account.Load()
	if account == nil || heir == w.key.Address() {
		return invalid(errors.New("only a desk hands over, and only to another desk"))
	}
	if err := w.client.checkStays(ctx, account, heir); err != nil {
		return err
	}
	return w.checkSameHeir(ctx, heir)
}

// checkMayBegin keeps a desk that could not leave from handing anything over, since its wallets cannot spend in between.
// The desk is leaving, so nobody can add to the returns that it sends first.
func (w *Writer) checkMayBegin(ctx context.Context, heir Address) error {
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
func (c *Client) checkStays(ctx context.Context, account *Account, heir Address) error {
	standing, err := c.standing(ctx, heir, true)
	switch {
	case err != nil:
		return err
	case account.IsTeller(heir):
		return invalid(fmt.Errorf("%v is a teller, and only a desk can be an heir", heir))
	case standing.Account != account.ID(c.net):
		return invalid(fmt.Errorf("%v is not a desk that has joined this account", heir))
	case standing.Closed || standing.Leaving != nil || account.HasLeft(heir):
		return invalid(fmt.Errorf("%v is leaving the account, or has left it", heir))
	}
	return nil
}

// checkSameHeir refuses to split the debts, since wallets learn of only one heir.
func (w *Writer) checkSameHeir(ctx context.Context, heir Address) error {
	earlier, err := w.lastHandedTo()
	if err != nil || earlier == nil {
		return err
	}
	line, ended, err := standings{}.line(ctx, w.client, *earlier, isOpen)
	if err != nil || ended || line[len(line)-1] == heir {
		return err
	}
	return invalid(fmt.Errorf("a part has gone to %v, so the rest must go there too, or to its heir once it has left", line[len(line)-1]))
}

// lastHandedTo returns the heir that has got a part of the desk's books, or nil.
func (w *Writer) lastHandedTo() (heir *Address, _ error) {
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
		for key, err := range w.book.register.Keys(ledger.HandedPrefix, ledger.HandedEnd) {
			var handed ledger.Handed
			value, getErr := w.book.register.Get(key)
			err, nonsense := errors.Join(err, getErr), codec.Decode(value, &handed)
			if err == nil && nonsense != nil && wasRecovered(w.key) { // a thief's record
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
func (w *Writer) leaveIf(ctx context.Context, heir *Address, check func() error) error {
	var before *format.Leaving
	w.inLoop(func() { before = w.leaving.stated })
	if heir == nil && before != nil {
		heir = before.Heir
	}
	if err := w.stateLeaving(ctx, &format.Leaving{Heir: heir}); err != nil {
		return err
	}
	failed := check()
	if !turnsDown(failed) {
		return failed
	}
	if err := w.stateLeaving(ctx, before); err != nil {
		return fmt.Errorf("%w: the desk may be leaving, and then consumes no payments until it has handed over and left (%s): %s", ErrInDoubt, err.Error(), failed.Error())
	}
	return failed
}

// stateLeaving has the chain say that the desk is leaving, or with nil that it stays.
func (w *Writer) stateLeaving(ctx context.Context, leaving *format.Leaving) error {
	err := w.commitDuty(ctx, func() { w.leaving.wanted, w.leaving.restates = leaving, true })
	w.inLoop(func() {
		if err == nil && !reflect.DeepEqual(w.leaving.stated, leaving) {
			err = errNoRoomToLeave
		}
	})
	return err
}

// commitDuty has the loop take on a duty, and waits until the transition that does it is committed.
func (w *Writer) commitDuty(ctx context.Context, take func()) error {
	var before uint64
	w.inLoop(func() {
		before = w.tip().Number
		take()
	})
	err := w.await(ctx, func() bool { return !w.leaving.due() && !w.anyPending(func(*pending) bool { return true }) })
	if err == nil && w.State().Number <= before {
		return errNoRoomToLeave
	}
	return err
}

// handRecords sends a range of the register to the heir.
func (w *Writer) handRecords(ctx context.Context, from, end string) error {
	void, err := w.voidDebts(ctx)
	if err != nil {
		return err
	}
	for {
		var keys []string
		for key, err := range w.book.register.Keys(from, end) {
			if err != nil {
				return err
			}
			if !void.has(key) {
				keys = append(keys, key)
			}
			if len(keys) == ledger.MaxDebts || len(keys) == entriesInEstate && end == upgrade.SuspenseEnd {
				break
			}
		}
		if len(keys) == 0 {
			return nil
		}
		if err := w.commitDuty(ctx, func() { w.leaving.estate = keys }); err != nil {
			return err
		}
		from = keys[0] // again, in case their transition was dropped
	}
}

func (w *Writer) handBalances(ctx context.Context, heir Address) error {
	for _, balance := range w.State().Balances {
		for left := balance.Amount; !left.IsZero(); {
			amount := left.Lo
			if left.Hi > 0 {
				amount = math.MaxUint64
			}
			if _, err := w.Pay(ctx, "", Payment{To: heir, Asset: balance.Asset, Amount: amount, Memo: []byte("the balance of a desk that leaves")}); err != nil {
				return err
			}
			left = left.Sub64(amount)
		}
	}
	return nil
}

// reviewLeaving reads whether the desk is leaving, as the pipeline leaves the register.
func (w *Writer) reviewLeaving() error {
	final, err := w.readFinal()
	w.leaving.final = final != nil
	if final != nil {
		w.leaving.stated = &final.Leaving
		return nil
	}
	record, recordErr := w.recorded(ledger.LeavingKey(w.key))
	stated, statedErr := w.readLeaving(record)
	w.leaving.stated = stated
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
func (w *Writer) draftLeaving(d *draft) {
	l := &w.leaving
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
			d.needHeir()
		}
		d.Set(ledger.LeavingKey(w.key), record)
		l.stated, l.restates, d.needed = l.wanted, false, true
	}
	if len(l.estate) > 0 && l.stated != nil && l.stated.Heir != nil {
		d.HandOver(*l.stated.Heir, l.estate)
	}
	l.estate, l.last = nil, nil
}

// needHeir has a desk record the key of its outputs, so that it cannot leave until it has handed that over.
// It does so for a return to another account too, since nobody there waits for this desk to take it back.
func (d *draft) needHeir() {
	if d.account == nil {
		return
	}
	key, own := ledger.OutputKeyKey(d.key.Address()), seal.DeskOutputKey(d.net, d.key)
	if !bytes.Equal(d.Get(key), own[:]) {
		d.Set(key, own[:])
	}
}

// dropWhatGoesBack takes out of a page what a leaving desk does not consume. A final one consumes nothing.
func (w *Writer) dropWhatGoesBack(page *wire.Page, leaving *format.Leaving, final bool) {
	account := w.account.Load()
	for i := range page.Runs {
		run := &page.Runs[i]
		run.Notes = slices.DeleteFunc(run.Notes, func(n Note) bool { return final || !cannotGoBack(w.client.net, account, leaving, n.Stamp) })
	}
}

// recordHanded remembers a leaving desk's outputs to its heir. The desk may close only once the heir has consumed them,
// or a wallet could be sent there before its money.
func recordHanded(p *pending, outputs []output) {
	if p.leaving == nil || p.leaving.Heir == nil || p.final {
		return
	}
	for i, out := range outputs {
		if out.To == *p.leaving.Heir && out.route.Returns == nil {
			p.edits[ledger.HandedKey(p.signed.Number, uint16(i))] = codec.Encode(&ledger.Handed{To: out.To, Note: *out.id})
		}
	}
}
