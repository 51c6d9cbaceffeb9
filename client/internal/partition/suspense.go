package partition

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
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// Suspended returns what key's chain had in suspense after transition number. It does not disturb a running writer.
func Suspended(ctx context.Context, c *remote.Conn, key format.Key, number uint64) (upgrade.Summary, error) {
	for ; number > 0; number-- {
		page, err := c.ReadChain(ctx, key, wire.ReadChain{Partition: key.Address(), From: number, Changes: true}, number)
		if err != nil {
			return upgrade.Summary{}, err
		}
		change, err := ledger.OpenChange(c.Net, key, &page.Stretch.Headers[0], page.Changes[0])
		edits := api.EditsOf(change)
		if policy, edited := edits[ledger.PolicyKey]; (!edited || policy != nil) && !history.Spoiled(key, err) { // a recovery's transition repeats nothing
			return upgrade.ReadSummary(edits[upgrade.SummaryKey]), err
		}
	}
	return upgrade.Summary{}, nil
}

// Suspended returns what is in suspense, as far as the writer knows its chain.
func (w *Writer) Suspended() (upgrade.Summary, error) {
	record, err := w.Book.Register.Get(upgrade.SummaryKey)
	return upgrade.ReadSummary(record), err
}

// SuspenseEntries returns the suspense list. It is as new as the last Claim or Prepare.
func (w *Writer) SuspenseEntries() (entries []upgrade.Entry, _ error) {
	err := w.eachEntry(func(_ string, e upgrade.Entry) { entries = append(entries, e) })
	slices.SortFunc(entries, upgrade.Compare)
	return entries, err
}

// suspenseTables hold the entries.
var suspenseTables = []string{upgrade.SuspensePrefix, money.SuspenseTable}

func (w *Writer) eachEntry(visit func(key string, e upgrade.Entry)) (failed error) {
	get := func(key string) []byte {
		record, err := w.Book.Register.Get(key)
		failed = cmp.Or(failed, err)
		return record
	}
	account := w.account.Load()
	for key, err := range w.keysOf(suspenseTables...) {
		if err == nil && account == nil { // which names the banks
			account, err = w.Client.JoinedAccount(w.Life, w.Key)
		}
		e, damage := upgrade.EntryAt(get, account, key)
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
func (w *Writer) Settle(ctx context.Context, id string, s upgrade.Decision) (upgrade.Decision, error) {
	var key string
	err := w.Claim(ctx)
	if err == nil {
		err = w.eachEntry(func(at string, e upgrade.Entry) {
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
		verdict, unfit = w.draftSettlement(d, key, id, s)
		return verdict
	})
	if errors.Is(err, api.ErrInDoubt) {
		return s, fmt.Errorf("the entry may not be settled yet, so repeat this: %w", err)
	} else if err != nil {
		return s, err
	} else if unfit != nil {
		return s, api.Invalid(unfit)
	}
	record, err := w.Book.Register.Get(upgrade.SettledKey(id))
	if err != nil {
		return s, err
	}
	first, err := upgrade.Settled(record, s)
	if err != nil {
		return first, api.Invalid(err)
	}
	return first, nil
}

// draftSettlement is Refused with no error if the chain has settled the entry already.
func (w *Writer) draftSettlement(d *booking.Draft, key, id string, s upgrade.Decision) (money.Verdict, error) {
	refused := money.Verdict{Outcome: money.Refused}
	committed, _ := w.Book.Register.Get(upgrade.SettledKey(id)) // Settle reads it again
	e, err := upgrade.EntryAt(d.Get, d.Account, key)
	switch stated := w.Leaving.stated; {
	case committed != nil:
		return refused, nil
	case d.Get(upgrade.SettledKey(id)) != nil, !d.HasRoom():
		return money.Verdict{Outcome: money.NoRoom}, nil
	case stated != nil && stated.Heir != nil: // the records that go with an entry may have left
		return refused, errors.New("this desk is handing over: finish that, and settle the entry at its heir")
	case err != nil || e.ID != id:
		return refused, upgrade.ErrNoEntry
	}
	s, err = s.Complete(e)
	ref := remote.DeriveRef(d.Net, nil, "", 0)
	switch {
	case err != nil:
	case s.To == upgrade.ToBalance && d.Teller:
		err = errors.New("a teller has no balance of its own: settle to a wallet, or to a desk's address in its place")
	case e.IsSum():
		ref = remote.DeriveRef(d.Net, w.refs(), upgrade.NextSettlement(d.Draft, key), 0)
		verdict := upgrade.SettleSum(d.Draft, d.Key.Address(), key, e, s, ref)
		if verdict.Reason == slip.OtherTerms {
			return verdict, errors.New("a settlement that a recovery lost has paid another wallet or amount: repeat that one")
		} else if verdict.Outcome == money.Refused {
			return verdict, verdict.Reason
		}
		return verdict, nil
	case s.To == upgrade.ToBalance:
		err = d.Balances.Credit(s.Asset, s.Amount)
	case s.To == upgrade.ToWallet:
		if verdict := d.MayOwe(*s.Wallet); !verdict.Done() {
			return verdict, nil
		} else if verdict.Outcome == money.Refused {
			err = fmt.Errorf("%v is a member or a bank, and no wallet: settle to the balance, and pay from there", *s.Wallet)
		}
	}
	if err != nil {
		return refused, err
	}
	if s.Confirms(e) && !d.Facts.Full(e.Party) {
		d.Pay(money.Payment{To: e.Party, Ref: ref, Asset: s.Asset, Memo: money.CarryMemo(s.Amount)})
	}
	upgrade.Settle(d, key, e, s)
	return money.Verdict{}, nil
}

// checkNoSuspense returns ErrStranded if a desk's leaving would lose entries.
func (w *Writer) checkNoSuspense() error {
	if some, err := w.FirstKeys(1, suspenseTables...); err != nil || len(some) == 0 {
		return err
	}
	return members.Stranded("this desk has money in suspense. Hand over to a desk that stays, which gets that list too")
}
