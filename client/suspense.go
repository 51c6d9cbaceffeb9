package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A desk's suspense list holds the money of earlier releases that no record proves. It is in no balance and no debt until a person settles it.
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

const (
	reasonSuspended = "it may bring back a payment of an earlier release, and is in suspense until someone settles it"
	memoSettled     = "the desk gives back a payment that was returned to it"

	settlementsAtOnce = 64
	entriesInEstate   = ledger.MaxDebts / 4 // each is as long as four debts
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

func (w *Writer) eachEntry(visit func(key string, e SuspenseEntry)) error {
	for key, err := range w.book.register.Keys(upgrade.SuspensePrefix, upgrade.SuspenseEnd) {
		record, getErr := w.book.register.Get(key)
		if err := cmp.Or(err, getErr); err != nil {
			return err
		}
		if e, err := upgrade.ReadEntry(record); err == nil {
			visit(key, e)
		} else if record != nil && !wasRecovered(w.key) { // or it is a thief's
			return err
		}
	}
	return nil
}

// A settling is a call of Settle that waits for a draft.
type settling struct {
	id, key string
	Decision
	number uint64 // of the draft that took it up
	err    error
}

// Settle takes the entry with an id off the suspense list, and returns the settlement with all its fields.
// A wallet gets a payment, or a message if it holds that money already. A repeat changes nothing, from any state folder,
// and one with another settlement is ErrSettled. After an error that is not ErrInvalid, call it again.
func (w *Writer) Settle(ctx context.Context, id string, s Decision) (Decision, error) {
	call := &settling{id: id, Decision: s}
	err := w.Claim(ctx)
	if err == nil {
		err = w.eachEntry(func(key string, e SuspenseEntry) {
			if e.ID == id {
				call.key = key
			}
		})
	}
	if err != nil {
		return s, err
	}
	w.inLoop(func() { w.duties.settlings = append(w.duties.settlings, call) })
	var record []byte
	err = w.await(ctx, func() bool {
		committed, getErr := w.book.register.Get(upgrade.SettledKey(id))
		_, signing := w.core.Storing()
		dropped := call.number > 0 && (w.State().Number >= call.number || !signing && len(w.core.Pipeline()) == 0)
		record, call.err = committed, cmp.Or(call.err, getErr)
		return committed != nil || call.err != nil || dropped
	})
	if !w.inLoop(func() {
		w.duties.settlings = slices.DeleteFunc(w.duties.settlings, func(other *settling) bool { return other == call })
	}) {
		<-w.exited
	}
	switch {
	case err != nil:
	case record != nil:
		first, err := upgrade.Settled(record, s)
		if err != nil {
			return first, invalid(err)
		}
		return first, nil
	case call.err != nil:
		return s, call.err
	default:
		err = errors.New("the operators had no room for it, or the wallet's mailbox is full")
	}
	return s, fmt.Errorf("%w: the entry may not be settled yet, so repeat this: %s", ErrInDoubt, err.Error())
}

// draftSuspense puts into a draft the settlements that wait, and the summary that every transition repeats.
func (w *Writer) draftSuspense(d *draft) {
	count := min(len(w.duties.settlings), settlementsAtOnce)
	for _, call := range w.duties.settlings[:count] {
		call.number = d.number
		if d.Get(upgrade.SettledKey(call.id)) != nil {
			continue
		}
		if stated := w.leaving.stated; stated != nil && stated.Heir != nil { // the records that go with an entry may have left
			call.err = invalid(errors.New("this desk is handing over: finish that, and settle the entry at its heir"))
		} else if err := d.settleEntry(call); err != nil {
			call.err = invalid(err)
		}
	}
	w.duties.settlings = w.duties.settlings[count:]
	if count > 0 {
		w.post(nil) // for their watchers, since no transition may follow
	}
	if d.account == nil {
		return
	}
	if summary := d.Get(upgrade.SummaryKey); summary != nil {
		d.Set(upgrade.SummaryKey, summary)
	}
}

func (d *draft) settleEntry(call *settling) error {
	e, err := upgrade.ReadEntry(d.Get(call.key))
	if err != nil || e.ID != call.id {
		return ErrNoEntry
	}
	s, err := call.Complete(e)
	switch {
	case err != nil:
	case s.To == ToBalance:
		err = d.Balances.Credit(s.Asset, s.Amount)
	case s.To == ToWallet && (d.hasJoined(*s.Wallet) || d.account.EverBank(*s.Wallet) || isListed(&d.facts.Policy, *s.Wallet) || d.account.HasLeft(*s.Wallet)):
		err = fmt.Errorf("%v is a desk or a bank, and no wallet: settle to the balance, and pay from there", *s.Wallet)
	}
	if err != nil {
		return err
	}
	d.needed = true
	if held := upgrade.Settle(books{d}, call.key, e, s); !held && s.To == ToWallet {
		var owed ledger.Sum
		d.load(ledger.OwedKey(*s.Wallet, s.Asset), &owed)
		d.Set(ledger.OwedKey(*s.Wallet, s.Asset), codec.Encode(new(ledger.Sum(Amount(owed).AddWrap64(s.Amount)))))
	}
	return nil
}

// checkNoSuspense returns ErrStranded if a desk's leaving would lose entries.
func (w *Writer) checkNoSuspense() error {
	if first, err := w.book.register.NextKey(upgrade.SuspensePrefix, upgrade.SuspenseEnd); err != nil || first == "" {
		return err
	}
	return stranded("this desk has money in suspense. Hand over to a desk that stays, which gets that list too")
}
