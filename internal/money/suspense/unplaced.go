package suspense

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// The rules of money have a suspense of their own: sums that are real, and have no place. This file shows each as an entry of the one list.

const (
	assetAt = len(money.SuspenseTable) + len(slip.Wallet{})
	// ownerLetters is how much of an address's text its first 16 bytes decide.
	ownerLetters = 27
)

// EntryAt returns the entry under a key of the list, or of money.SuspenseTable.
func EntryAt(get func(key string) []byte, account *format.Account, key string) (Entry, error) {
	if !isSum(key) {
		return ReadEntry(get(key))
	}
	sum := SumIn(get(key))
	if sum.IsZero() {
		return Entry{}, errors.New("a sum in suspense is damaged")
	}
	var owner format.Address
	copy(owner[:], key[1:assetAt])
	e := Entry{Cause: Unplaced, Owner: owner.String()[:ownerLetters], Asset: key[assetAt:], Amount: sum.Lo}
	if sum.Hi > 0 { // the rest shows once this is settled
		e.Amount = math.MaxUint64
	}
	if account != nil {
		for _, known := range slices.Concat(account.Partitions, account.AllBanks()) {
			if slip.WalletOf(known) == slip.WalletOf(owner) {
				e.Party = known
			}
		}
	}
	disputed, by := money.Disputed(get(money.DisputedKey(key)))
	if account.EverBank(e.Party) {
		e.Cause = Bank
	} else if disputed.Cmp(sum) >= 0 {
		e.Cause = Disputed
	}
	// The count tells it from a like sum that was settled before.
	digest := sha256.Sum256(slices.Concat([]byte(key), get(key), get(settlementsKey(key))))
	e.ID, e.Why = hex.EncodeToString(digest[:8]), explanations[e.Cause]
	if by != nil {
		e.Why += fmt.Sprintf(" These keys put %v of it in dispute: %v.", disputed, by)
	}
	return e, nil
}

func isSum(key string) bool {
	return len(key) > assetAt && key[:1] == money.SuspenseTable && ledger.CheckAsset(key[assetAt:], 1) == nil
}

// settlementsKey holds how often a sum was settled.
func settlementsKey(key string) string { return SummaryKey + key }

// NextSettlement names the next payment out of a sum, so that its repeat after a recovery has the same Ref.
// No caller's id has that name, since it is misspelt.
func NextSettlement(d *money.Draft, key string) string {
	return fmt.Sprintf("\x00settle %x", sha256.Sum256(slices.Concat([]byte(key), d.Get(settlementsKey(key)))))
}

// completeForSum is the part of Complete in which such an entry differs.
func (s Decision) completeForSum(e Entry) (Decision, error) {
	switch {
	case e.Cause == Unplaced && s.To == Dismissed:
		return s, errors.New("this entry is real money, so it cannot be dismissed: settle it to the balance or to a wallet")
	case e.Cause == Bank && s.To == ToWallet:
		s.Wallet = cmp.Or(s.Wallet, &e.Party)
	case e.IsSum() && s.To == ToWallet && s.Wallet == nil:
		return s, fmt.Errorf("give the wallet. The owner's address begins with %s", e.Owner)
	}
	return s, nil
}

// SettleSum is Settle for such an entry, and makes its payment too. The rest of a bank's is written off, and any other rest stays.
func SettleSum(d *money.Draft, self format.Address, key string, e Entry, s Decision, ref slip.Ref) money.Verdict {
	settlement := money.Settlement{To: *cmp.Or(s.Wallet, &self), Ref: ref, Amount: s.Amount}
	if e.Cause == Bank || s.To == Dismissed {
		settlement.WrittenOff = e.Amount - s.Amount
	}
	verdict := d.Settle(key, settlement)
	if verdict.Outcome == money.Paid {
		d.Set(SettledKey(e.ID), codec.Encode(&s))
		Add(d, settlementsKey(key), 1)
	}
	return verdict
}

// Summarize has a draft state the Summary, with what it has done to those sums. It must come once, after the last step.
func Summarize(d *money.Draft, before func(key string) []byte) {
	record := d.Get(SummaryKey)
	summary := ReadSummary(record)
	for key, after := range d.Edits {
		if !isSum(key) {
			continue
		}
		if was := SumIn(before(key)); !was.IsZero() {
			summary.uncount(key[assetAt:], was.Lo)
		}
		if is := SumIn(after); !is.IsZero() {
			summary.count(key[assetAt:], is.Lo)
		}
	}
	if record != nil || summary.Entries > 0 {
		summary.store(d)
	}
}
