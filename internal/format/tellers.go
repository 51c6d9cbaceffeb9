package format

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
)

// A teller is a partition that keeps wallets' accounts. A wallet's address and the list of tellers say which keeps
// its money, so that list never changes. Whoever hosts a teller need not be a desk, so a teller has no vote.

// MaxTellers is the most in one account.
const MaxTellers = 64

// DefaultTellers is how many the commands make unless they are told.
const DefaultTellers = 8

// DefaultClaimPeriod is the ClaimPeriod of an account that states none.
const DefaultClaimPeriod = 7 * 24 * time.Hour

// Tellers is what an account says of its tellers. It is zero if there are none.
type Tellers struct {
	Addresses    []Address
	ClaimSeconds uint32 // 0 for the default
}

// Code implements codec.Value.
func (t *Tellers) Code(c *codec.Coder) {
	codec.List(c, &t.Addresses, MaxTellers)
	codec.Uint(c, &t.ClaimSeconds)
}

func (t Tellers) isZero() bool { return len(t.Addresses) == 0 && t.ClaimSeconds == 0 }

// ClaimPeriod is how long a new wallet has to claim a payment, before its payer may recall it.
func (t Tellers) ClaimPeriod() time.Duration {
	return cmp.Or(time.Duration(t.ClaimSeconds)*time.Second, DefaultClaimPeriod)
}

func (t Tellers) clone() Tellers { return Tellers{slices.Clone(t.Addresses), t.ClaimSeconds} }

// IsTeller reports whether a key is one of the account's tellers. It is false for nil.
func (a *Account) IsTeller(key Address) bool {
	return a != nil && slices.Contains(a.Tellers.Addresses, key)
}

// Desks returns the partitions that are not tellers, with those that have left.
func (a *Account) Desks() []Address { return slices.DeleteFunc(slices.Clone(a.Partitions), a.IsTeller) }

func (a *Account) deskCount() int { return len(a.Partitions) - len(a.Tellers.Addresses) }

// AddTellers gives an account that has none its tellers, which join it.
func (r *Roster) AddTellers(tellers ...Address) {
	r.Joined, r.Tellers.Addresses = append(r.Joined, tellers...), slices.Clone(tellers)
}

// Trust has wallets use an account's money. With no tellers given, any that are listed stay.
func (n *Network) Trust(account Hash, tellers []Address) {
	if !slices.Contains(n.Trusted, account) {
		n.Trusted = append(n.Trusted, account)
	}
	if n.Tellers == nil {
		n.Tellers = map[Hash][]Address{}
	}
	if len(tellers) > 0 {
		n.Tellers[account] = tellers
	}
}

// CheckTellers checks a list of tellers by itself.
func CheckTellers(tellers []Address) error {
	if len(tellers) > MaxTellers || repeats(tellers) {
		return fmt.Errorf("an account has at most %d tellers, and none twice", MaxTellers)
	}
	return nil
}

func (a *Account) checkTellers() error {
	tellers := a.Tellers.Addresses
	switch {
	case slices.ContainsFunc(tellers, func(teller Address) bool { return a.Index(teller) < 0 }):
		return errors.New("each teller must be one of the account's partitions")
	case slices.ContainsFunc(tellers, a.HasLeft):
		return errors.New("a teller cannot leave, since wallets' money is with it. Give it another host, or replace its key")
	case len(tellers) == len(a.Partitions):
		return errors.New("an account needs a desk besides its tellers")
	case len(tellers) == 0 && a.Tellers.ClaimSeconds > 0:
		return errors.New("only an account with tellers has a period for claiming")
	}
	return CheckTellers(tellers)
}

// checkTellersFollow checks the tellers that an amendment gives the account.
func (a *Account) checkTellersFollow(next []Address) error {
	switch before := a.Tellers.Addresses; {
	case len(before) > 0 && !slices.Equal(before, next):
		return errors.New("an account's tellers cannot change, since each wallet's home follows from their list")
	case len(before) == 0 && slices.ContainsFunc(next, func(teller Address) bool { return a.Index(teller) >= 0 }):
		return errors.New("a desk cannot become a teller")
	}
	return nil
}
