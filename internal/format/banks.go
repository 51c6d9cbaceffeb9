package format

import (
	"errors"
	"fmt"
	"slices"
)

// A bank is a key that the roster names, so that all members agree on where money enters and leaves their account.
// What a bank has received is settled outside, so its key must never count as a wallet again. The roster therefore remembers former banks.

// IsBank reports whether the account names a key as its bank now. It is false for nil.
func (a *Account) IsBank(key Address) bool { return a != nil && slices.Contains(a.Banks, key) }

// IsFormerBank reports whether an amendment has removed a bank, and none has named it again.
func (a *Account) IsFormerBank(key Address) bool {
	return a != nil && a.amended != nil && slices.Contains(a.amended.roster.FormerBanks, key)
}

// EverBank reports a bank or a former one.
func (a *Account) EverBank(key Address) bool { return a.IsBank(key) || a.IsFormerBank(key) }

// AllBanks returns the banks and the former ones.
func (a *Account) AllBanks() []Address {
	switch {
	case a == nil:
		return nil
	case a.amended == nil:
		return a.Banks
	}
	return slices.Concat(a.Banks, a.amended.roster.FormerBanks)
}

// AddBank names a bank, which may be a former one.
func (r *Roster) AddBank(key Address) {
	r.Banks, r.FormerBanks = append(without(r.Banks, key), key), without(r.FormerBanks, key)
}

// RemoveBank makes a bank a former one.
func (r *Roster) RemoveBank(key Address) {
	r.Banks, r.FormerBanks = without(r.Banks, key), append(without(r.FormerBanks, key), key)
}

func without(list []Address, key Address) []Address {
	return slices.DeleteFunc(slices.Clone(list), func(a Address) bool { return a == key })
}

func (a *Account) checkBanks() error {
	all := a.AllBanks()
	switch {
	case len(a.Banks) > MaxBanks || len(all) > MaxBanksEver:
		return fmt.Errorf("an account has at most %d banks, and %d with its former ones", MaxBanks, MaxBanksEver)
	case repeats(all):
		return errors.New("an account lists a bank twice")
	case slices.ContainsFunc(all, func(bank Address) bool { return a.Index(bank) >= 0 }):
		return errors.New("one key cannot be both a desk and a bank of an account, or a former bank")
	}
	return nil
}
