package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A desk's suspense list holds the money of earlier releases that no record proves, and any that has no place. It is in no balance and no debt until a person settles it.
type (
	// A SuspenseEntry is one amount in suspense, with its cause and its evidence.
	SuspenseEntry = upgrade.Entry
	// A Suspense says how many entries there are, and what they add up to.
	Suspense = upgrade.Summary
	// A Decision says where an entry's money goes: ToBalance, ToWallet or Dismissed.
	Decision = upgrade.Decision
	// A Destination is one of those three.
	Destination = upgrade.Destination
)

// Where a Decision puts the money.
const (
	ToBalance = upgrade.ToBalance
	ToWallet  = upgrade.ToWallet
	Dismissed = upgrade.Dismissed
)

// Why Settle changes nothing. Each comes with ErrInvalid.
var (
	ErrNoEntry = upgrade.ErrNoEntry
	ErrSettled = upgrade.ErrSettled
)

// Suspended returns what key's chain had in suspense after transition number. It does not disturb a running writer.
func (c *Client) Suspended(ctx context.Context, key Key, number uint64) (Suspense, error) {
	for ; number > 0; number-- {
		page, err := c.readChain(ctx, key, wire.ReadChain{Partition: key.Address(), From: number, Changes: true}, number)
		if err != nil {
			return Suspense{}, err
		}
		change, err := ledger.OpenChange(c.net, key, &page.Stretch.Headers[0], page.Changes[0])
		edits := editsOf(change)
		if policy, edited := edits[ledger.PolicyKey]; (!edited || policy != nil) && !spoiled(key, err) { // a recovery's transition repeats nothing
			return upgrade.ReadSummary(edits[upgrade.SummaryKey]), err
		}
	}
	return Suspense{}, nil
}

// Suspended returns what is in suspense, as far as the writer knows its chain.
func (w *Writer) Suspended() (Suspense, error) {
	record, err := w.book.register.Get(upgrade.SummaryKey)
	return upgrade.ReadSummary(record), err
}

// SuspenseEntries returns the suspense list. It is as new as the last Claim or Prepare.
func (w *Writer) SuspenseEntries() (entries []SuspenseEntry, _ error) {
	err := w.eachEntry(func(_ string, e SuspenseEntry) { entries = append(entries, e) })
	slices.SortFunc(entries, upgrade.Compare)
	return entries, err
}

// suspenseTables hold the entries.
var suspenseTables = []string{upgrade.SuspensePrefix, money.SuspenseTable}

func (w *Writer) eachEntry(visit func(key string, e SuspenseEntry)) (failed error) {
	get := func(key string) []byte {
		record, err := w.book.register.Get(key)
		failed = cmp.Or(failed, err)
		return record
	}
	account := w.account.Load()
	for key, err := range w.keysOf(suspenseTables...) {
		if err == nil && account == nil { // which names the banks
			account, err = w.client.joinedAccount(w.life, w.key)
		}
		e, damage := upgrade.EntryAt(get, account, key)
		switch {
		case err != nil || failed != nil:
			return cmp.Or(err, failed)
		case damage == nil:
			visit(key, e)
		case get(key) != nil && !wasRecovered(w.key): // or it is a thief's
			return damage
		}
	}
	return failed
}

// Settle takes the entry with an id off the suspense list, and returns the settlement with all its fields.
// A wallet gets the money in its account. A repeat changes nothing, from any state folder,
// and one with another settlement is ErrSettled. After an error that is not ErrInvalid, call it again.
func (w *Writer) Settle(ctx context.Context, id string, s Decision) (Decision, error) {
	var key string
	err := w.Claim(ctx)
	if err == nil {
		err = w.eachEntry(func(at string, e SuspenseEntry) {
			if e.ID == id {
				key = at
			}
		})
	}
	if err != nil {
		return s, err
	}
	var unfit error
	_, err = w.commitStep(ctx, func(d *draft) (verdict money.Verdict) {
		verdict, unfit = w.draftSettlement(d, key, id, s)
		return verdict
	})
	if errors.Is(err, ErrInDoubt) {
		return s, fmt.Errorf("the entry may not be settled yet, so repeat this: %w", err)
	} else if err != nil {
		return s, err
	} else if unfit != nil {
		return s, invalid(unfit)
	}
	record, err := w.book.register.Get(upgrade.SettledKey(id))
	if err != nil {
		return s, err
	}
	first, err := upgrade.Settled(record, s)
	if err != nil {
		return first, invalid(err)
	}
	return first, nil
}

// draftSettlement is Refused with no error if the chain has settled the entry already.
func (w *Writer) draftSettlement(d *draft, key, id string, s Decision) (money.Verdict, error) {
	refused := money.Verdict{Outcome: money.Refused}
	committed, _ := w.book.register.Get(upgrade.SettledKey(id)) // Settle reads it again
	e, err := upgrade.EntryAt(d.Get, d.account, key)
	switch stated := w.leaving.stated; {
	case committed != nil:
		return refused, nil
	case d.Get(upgrade.SettledKey(id)) != nil, !d.hasRoom():
		return money.Verdict{Outcome: money.NoRoom}, nil
	case stated != nil && stated.Heir != nil: // the records that go with an entry may have left
		return refused, errors.New("this desk is handing over: finish that, and settle the entry at its heir")
	case err != nil || e.ID != id:
		return refused, ErrNoEntry
	}
	s, err = s.Complete(e)
	ref := refOf(d.net, nil, "", 0)
	switch {
	case err != nil:
	case s.To == ToBalance && d.teller:
		err = errors.New("a teller has no balance of its own: settle to a wallet, or to a desk's address in its place")
	case e.IsSum():
		verdict := upgrade.SettleSum(d.Draft, d.key.Address(), key, e, s, ref)
		if verdict.Outcome == money.Refused {
			return verdict, verdict.Reason
		}
		return verdict, nil
	case s.To == ToBalance:
		err = d.Balances.Credit(s.Asset, s.Amount)
	case s.To == ToWallet:
		if verdict := d.MayOwe(*s.Wallet); !verdict.Done() {
			return verdict, nil
		} else if verdict.Outcome == money.Refused {
			err = fmt.Errorf("%v is a member or a bank, and no wallet: settle to the balance, and pay from there", *s.Wallet)
		}
	}
	if err != nil {
		return refused, err
	}
	if s.Confirms(e) && !d.facts.Full(e.Party) {
		d.Pay(money.Payment{To: e.Party, Ref: ref, Asset: s.Asset, Memo: money.CarryMemo(s.Amount)})
	}
	upgrade.Settle(d, key, e, s)
	return money.Verdict{}, nil
}

// checkNoSuspense returns ErrStranded if a desk's leaving would lose entries.
func (w *Writer) checkNoSuspense() error {
	if some, err := w.firstKeys(1, suspenseTables...); err != nil || len(some) == 0 {
		return err
	}
	return stranded("this desk has money in suspense. Hand over to a desk that stays, which gets that list too")
}
