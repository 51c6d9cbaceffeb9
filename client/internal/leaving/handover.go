package leaving

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/trading"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/money/suspense"
)

// HandOver gives a desk's balance, and all its other books, to another desk of its account.
// It first consumes what waits. After that the desk consumes only what cannot go back or on to the heir.
// The heir must consume what this sends before the desk can do so. After an error, call it again.
// If Follow is running, that pauses meanwhile, and then consumes only those notes too.
func HandOver(ctx context.Context, w *partition.Writer, heir format.Address) error {
	return w.WithMailbox(ctx, func() error { return handOver(ctx, w, heir) })
}

func handOver(ctx context.Context, w *partition.Writer, heir format.Address) error {
	if err := w.Claim(ctx); err != nil {
		return err
	}
	if w.IsFinal() {
		return api.Invalid(partition.ErrStandsStill)
	}
	if err := checkHeir(ctx, w, heir); err != nil {
		return err
	}
	if err := w.ReceiveInTurn(ctx); err != nil {
		return err
	}
	// Of two desks that name each other, at least one sees the other's word at this second check.
	if err := leaveIf(ctx, w, &heir, func() error { return CheckMayBegin(ctx, w, heir) }); members.TurnsDown(err) {
		return err
	} else if err != nil {
		return unfinished(err)
	}
	err := trading.WithdrawOffers(ctx, w) // whose money goes to the heir once the desk has left
	if err == nil {
		err = handBalances(ctx, w, heir)
	}
	if err == nil {
		err = handCopies(ctx, w, heir)
	}
	if err == nil {
		err = handEstate(ctx, w, heir)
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

func checkHeir(ctx context.Context, w *partition.Writer, heir format.Address) error {
	account := w.Account()
	if account == nil || heir == w.Key.Address() {
		return api.Invalid(errors.New("only a desk hands over, and only to another desk"))
	}
	if err := checkStays(ctx, w.Client, account, heir); err != nil {
		return err
	}
	if colleague := money.Unheard(account, w.ReadRecord); colleague != nil {
		return api.Invalid(fmt.Errorf("%v may have a part of this desk's books from before the recovery: give its rows to 'noterelay reconcile' first", colleague))
	}
	return checkSameHeir(ctx, w, heir)
}

// CheckMayBegin keeps a desk that could not leave from handing anything over, since it takes no payments in between.
// The desk is leaving, so nobody can add to the returns that it sends first.
func CheckMayBegin(ctx context.Context, w *partition.Writer, heir format.Address) error {
	if err := checkHeir(ctx, w, heir); err != nil {
		return err
	}
	if err := w.SendHeld(ctx); err != nil {
		return err
	}
	if err := checkHeir(ctx, w, heir); err != nil { // that may have taken minutes
		return err
	}
	if earlier, err := w.LastHandedTo(); err != nil || earlier != nil {
		return err
	}
	return checkNoneHeld(w)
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
func checkSameHeir(ctx context.Context, w *partition.Writer, heir format.Address) error {
	earlier, err := w.LastHandedTo()
	if err != nil || earlier == nil {
		return err
	}
	line, ended, err := w.Standings().Line(ctx, w.Client, *earlier, remote.IsOpen)
	if err != nil || ended || line[len(line)-1] == heir {
		return err
	}
	return api.Invalid(fmt.Errorf("a part has gone to %v, so the rest must go there too, or to its heir once it has left", line[len(line)-1]))
}

// leaveIf has the chain say that the desk is leaving, to this heir or else to the one that it names. It then runs a check that
// holds only while the desk stands still. If that fails, the chain says again what it did before, so that the error changes nothing.
func leaveIf(ctx context.Context, w *partition.Writer, heir *format.Address, check func() error) error {
	var before *format.Leaving
	w.InLoop(func() { before = w.StatedLeaving() })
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

// estateTables are those of the register that go to an heir.
var estateTables = append([]string{money.CameBackTable, suspense.Prefix}, money.EstateTables...)

// recordsInEstate keeps both desks' transitions small enough for operators that are short of space.
const recordsInEstate = 100

// handCopies comes before handEstate, without which the desk cannot leave. A repeat does no harm.
func handCopies(ctx context.Context, w *partition.Writer, heir format.Address) error {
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

// handEstate sends the estateTables to the heir.
func handEstate(ctx context.Context, w *partition.Writer, heir format.Address) error {
	for {
		keys, err := w.FirstKeys(format.MaxOutputs, estateTables...)
		if err != nil || len(keys) == 0 {
			return err
		}
		verdict, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict {
			parts := slices.Collect(slices.Chunk(keys, recordsInEstate))
			hasRoom := d.Portion()
			first := suspense.HandOver(d.Draft, heir, parts[0])
			for i := 1; i < len(parts) && first.Outcome == money.Paid && hasRoom() && d.HasRoom(); i++ {
				suspense.HandOver(d.Draft, heir, parts[i]) // what has no room stays for the next transition
			}
			return first
		})
		if err != nil || verdict.Outcome == money.Refused {
			return cmp.Or(err, error(verdict.Reason))
		}
	}
}

// handBalances makes payments, and no estate, so that both desks' statements show each amount.
func handBalances(ctx context.Context, w *partition.Writer, heir format.Address) error {
	if err := w.WaiveRecordedLimits(true); err != nil {
		return err
	}
	return errors.Join(payBalances(ctx, w, heir), w.WaiveRecordedLimits(false))
}

func payBalances(ctx context.Context, w *partition.Writer, heir format.Address) error {
	for _, balance := range w.State().Balances {
		for left := balance.Amount; !left.IsZero(); {
			amount := api.UpTo64Bits(left)
			if _, err := w.Pay(ctx, "", api.Payment{To: heir, Asset: balance.Asset, Amount: amount, Memo: []byte("the balance of a desk that leaves")}); err != nil {
				return err
			}
			left = left.Sub64(amount)
		}
	}
	return nil
}
