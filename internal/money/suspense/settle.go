package suspense

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
)

// A Destination is where an entry's money goes.
type Destination string

// The destinations.
const (
	ToBalance Destination = "balance"
	ToWallet  Destination = "wallet"
	Dismissed Destination = "dismissed"
)

// A Decision is a person's decision about an entry.
type Decision struct {
	To Destination `json:"to"`
	// Wallet is who is owed the money from then on. It may be left out if the entry names one.
	Wallet *format.Address `json:"wallet,omitempty"`
	// Amount settles a part, and dismisses the rest. An entry with no amount needs it, and Asset.
	Asset  string `json:"asset,omitempty"`
	Amount uint64 `json:"amount,string,omitempty"`
}

// Code implements codec.Value.
func (s *Decision) Code(c *codec.Coder) {
	c.Text((*string)(&s.To), ledger.MaxLabel)
	codec.Option(c, &s.Wallet)
	c.Text(&s.Asset, ledger.MaxAsset)
	codec.Uint(c, &s.Amount)
}

// Why an entry is not settled.
var (
	ErrNoEntry = errors.New("the suspense list has no such entry. An entry gets a new id when another note joins it, so list them again")
	ErrSettled = errors.New("that entry has been settled in another way")
)

// SettledKey holds the Decision of the entry with an id, so that a repeat gets the same answer.
func SettledKey(id string) string {
	digest := sha256.Sum256([]byte(id))
	return SummaryKey + "s" + string(digest[:16])
}

// Settled decodes the record under a SettledKey. It returns ErrSettled too, unless s is a repeat of that.
func Settled(record []byte, s Decision) (first Decision, _ error) {
	if err := codec.Decode(record, &first); err != nil {
		return first, err
	}
	if first.To != s.To || s.Wallet != nil && (first.Wallet == nil || *first.Wallet != *s.Wallet) ||
		cmp.Or(s.Asset, first.Asset) != first.Asset || cmp.Or(s.Amount, first.Amount) != first.Amount {
		return first, fmt.Errorf("%w: %v", ErrSettled, first)
	}
	return first, nil
}

func (s Decision) String() string {
	switch {
	case s.To == Dismissed:
		return "it was dismissed"
	case s.Wallet != nil:
		return fmt.Sprintf("%d %s went to %v", s.Amount, s.Asset, *s.Wallet)
	}
	return fmt.Sprintf("%d %s went to the desk's balance", s.Amount, s.Asset)
}

// Complete fills in what a settlement leaves to its entry, or says why it does not fit that.
func (s Decision) Complete(e Entry) (Decision, error) {
	s, err := s.completeForSum(e)
	switch {
	case err != nil:
		return s, err
	case s.To != ToBalance && s.To != ToWallet && s.To != Dismissed:
		return s, fmt.Errorf("an entry is settled to %q, %q or %q", ToBalance, ToWallet, Dismissed)
	case s.To != ToWallet && s.Wallet != nil:
		return s, errors.New("only a settlement to a wallet names one")
	case s.To == Dismissed && (s.Asset != "" || s.Amount > 0):
		return s, errors.New("an entry is dismissed whole, with no asset or amount")
	case s.To == Dismissed:
		return s, nil
	case e.Amount == 0 && (s.Asset == "" || s.Amount == 0):
		return s, errors.New("nothing says how much this entry is, so give its asset and its amount")
	case e.Amount > 0 && (cmp.Or(s.Asset, e.Asset) != e.Asset || s.Amount > e.Amount):
		return s, fmt.Errorf("the entry has only %d %s", e.Amount, e.Asset)
	}
	s.Asset, s.Amount = cmp.Or(s.Asset, e.Asset), cmp.Or(s.Amount, e.Amount)
	if err := ledger.CheckAsset(s.Asset, s.Amount); err != nil || s.To == ToBalance {
		return s, err
	}
	if e.Cause == NoDebt {
		s.Wallet = cmp.Or(s.Wallet, &e.Party)
	}
	s.Wallet = cmp.Or(s.Wallet, e.Wallet)
	if s.Wallet == nil {
		return s, errors.New("the entry names no wallet, so give one")
	}
	return s, seal.CheckAddress(*s.Wallet)
}

// Settle takes an entry off the list, by a complete settlement. A wallet's money becomes a debt, to be swept. The caller credits the balance.
func Settle(b Books, key string, e Entry, s Decision) {
	Remove(b, key, e)
	b.Set(SettledKey(e.ID), codec.Encode(&s))
	switch {
	case e.Cause == Uncovered:
		Owe(b, e.Desk, e.Party, e.Asset, e.Amount-s.Amount) // what is dismissed was not returned, after all
	case e.Cause == Unreadable, e.Cause == Overflow && !e.Unvouched: // only now does the return have an amount
		Unowe(b, e, s.Asset, s.Amount)
	}
	if s.Confirms(e) {
		Owe(b, e.Desk, e.Party, s.Asset, s.Amount)
	} else if s.To == ToWallet {
		Add(b, ledger.OwedKey(*s.Wallet, s.Asset), s.Amount)
	}
}

// Confirms reports a complete settlement of money that its wallet was paid, and may still count in its own balance.
func (s Decision) Confirms(e Entry) bool {
	return e.Cause == NoDebt && s.To == ToWallet && *s.Wallet == e.Party
}
