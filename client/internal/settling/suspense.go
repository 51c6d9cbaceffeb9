package settling

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/money/suspense"
)

// Suspended returns what key's chain had in suspense after transition number. It does not disturb a running writer.
func Suspended(ctx context.Context, c *remote.Conn, key format.Key, number uint64) (suspense.Summary, error) {
	for ; number > 0; number-- {
		page, err := c.ReadChain(ctx, key, wire.ReadChain{Partition: key.Address(), From: number, Changes: true}, number)
		if err != nil {
			return suspense.Summary{}, err
		}
		change, err := ledger.OpenChange(c.Net, key, &page.Stretch.Headers[0], page.Changes[0])
		edits := api.EditsOf(change)
		if policy, edited := edits[ledger.PolicyKey]; (!edited || policy != nil) && !history.Spoiled(key, err) { // a recovery's transition repeats nothing
			return suspense.ReadSummary(edits[suspense.SummaryKey]), err
		}
	}
	return suspense.Summary{}, nil
}

// InSuspense returns what is in suspense, as far as the writer knows its chain.
func InSuspense(w *partition.Writer) (suspense.Summary, error) {
	record, err := w.Book.Register.Get(suspense.SummaryKey)
	return suspense.ReadSummary(record), err
}

// SuspenseEntries returns the suspense list. It is as new as the last Claim or Prepare.
func SuspenseEntries(w *partition.Writer) (entries []suspense.Entry, _ error) {
	err := eachEntry(w, func(_ string, e suspense.Entry) { entries = append(entries, e) })
	slices.SortFunc(entries, suspense.Compare)
	return entries, err
}

// suspenseTables hold the entries.
var suspenseTables = []string{suspense.Prefix, money.SuspenseTable}

func eachEntry(w *partition.Writer, visit func(key string, e suspense.Entry)) (failed error) {
	get := func(key string) []byte {
		record, err := w.Book.Register.Get(key)
		failed = cmp.Or(failed, err)
		return record
	}
	account := w.Account()
	for key, err := range w.KeysOf(suspenseTables...) {
		if err == nil && account == nil { // which names the banks
			account, err = w.Client.JoinedAccount(w.Life, w.Key)
		}
		e, damage := suspense.EntryAt(get, account, key)
		switch {
		case err != nil || failed != nil:
			return cmp.Or(err, failed)
		case damage == nil:
			visit(key, e)
		case get(key) != nil && !remote.WasRecovered(w.Key): // or it is a thief's
			return damage
		}
	}
	return failed
}

// Settle takes the entry with an id off the suspense list, and returns the settlement with all its fields.
// A wallet gets the money in its account. A repeat changes nothing, from any state folder,
// and one with another settlement is ErrSettled. After an error that is not ErrInvalid, call it again.
func Settle(ctx context.Context, w *partition.Writer, id string, s suspense.Decision) (suspense.Decision, error) {
	var key string
	err := w.Claim(ctx)
	if err == nil {
		err = eachEntry(w, func(at string, e suspense.Entry) {
			if e.ID == id {
				key = at
			}
		})
	}
	if err != nil {
		return s, err
	}
	var unfit error
	_, err = w.CommitStep(ctx, func(d *booking.Draft) (verdict money.Verdict) {
		verdict, unfit = draftSettlement(w, d, key, id, s)
		return verdict
	})
	if errors.Is(err, api.ErrInDoubt) {
		return s, fmt.Errorf("the entry may not be settled yet, so repeat this: %w", err)
	} else if err != nil {
		return s, err
	} else if unfit != nil {
		return s, api.Invalid(unfit)
	}
	record, err := w.Book.Register.Get(suspense.SettledKey(id))
	if err != nil {
		return s, err
	}
	first, err := suspense.Settled(record, s)
	if err != nil {
		return first, api.Invalid(err)
	}
	return first, nil
}

// draftSettlement is Refused with no error if the chain has settled the entry already.
func draftSettlement(w *partition.Writer, d *booking.Draft, key, id string, s suspense.Decision) (money.Verdict, error) {
	refused := money.Verdict{Outcome: money.Refused}
	committed, _ := w.Book.Register.Get(suspense.SettledKey(id)) // Settle reads it again
	e, err := suspense.EntryAt(d.Get, d.Account, key)
	switch stated := w.StatedLeaving(); {
	case committed != nil:
		return refused, nil
	case d.Get(suspense.SettledKey(id)) != nil, !d.HasRoom():
		return money.Verdict{Outcome: money.NoRoom}, nil
	case stated != nil && stated.Heir != nil: // the records that go with an entry may have left
		return refused, errors.New("this desk is handing over: finish that, and settle the entry at its heir")
	case err != nil || e.ID != id:
		return refused, suspense.ErrNoEntry
	}
	s, err = s.Complete(e)
	ref := remote.DeriveRef(d.Net, nil, "", 0)
	switch {
	case err != nil:
	case s.To == suspense.ToBalance && d.Teller:
		err = errors.New("a teller has no balance of its own: settle to a wallet, or to a desk's address in its place")
	case e.IsSum():
		ref = remote.DeriveRef(d.Net, w.Refs(), suspense.NextSettlement(d.Draft, key), 0)
		verdict := suspense.SettleSum(d.Draft, d.Key.Address(), key, e, s, ref)
		if verdict.Reason == slip.OtherTerms {
			return verdict, errors.New("a settlement that a recovery lost has paid another wallet or amount: repeat that one")
		} else if verdict.Outcome == money.Refused {
			return verdict, verdict.Reason
		}
		return verdict, nil
	case s.To == suspense.ToBalance:
		err = d.Balances.Credit(s.Asset, s.Amount)
	case s.To == suspense.ToWallet:
		if verdict := d.MayOwe(*s.Wallet); !verdict.Done() {
			return verdict, nil
		} else if verdict.Outcome == money.Refused {
			err = fmt.Errorf("%v is a member or a bank, and no wallet: settle to the balance, and pay from there", *s.Wallet)
		}
	}
	if err != nil {
		return refused, err
	}
	if s.Confirms(e) {
		d.Notify(money.Payment{To: e.Party, Ref: ref, Asset: s.Asset, Memo: money.CarryMemo(s.Amount)})
	}
	suspense.Settle(d, key, e, s)
	return money.Verdict{}, nil
}

// CheckNoSuspense returns ErrStranded if a desk's leaving would lose entries.
func CheckNoSuspense(w *partition.Writer) error {
	if some, err := w.FirstKeys(1, suspenseTables...); err != nil || len(some) == 0 {
		return err
	}
	return members.Stranded("this desk has money in suspense. Hand over to a desk that stays, which gets that list too")
}
