// Package ledger holds a partition's private state: its balances and its register,
// the encrypted changes that operators keep for it, and the sub-root that commits to it.
// docs/internals/encoding.md has the exact bytes.
package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format/codec"
)

// Limits of a partition's state. Together they keep a checkpoint within format.MaxChange.
const (
	MaxAsset  = 32 // bytes of an asset's name
	MaxAssets = 17408
	// MaxOpenAssets is how many a partition that credits anyone lets strangers fill. The rest is for those whom it names.
	MaxOpenAssets = 16384
)

// Why an amount cannot be booked.
var (
	ErrOverdraft = errors.New("the balance is too low")
	ErrOverflow  = errors.New("the balances cannot hold the amount")
)

// CheckAsset checks an asset's name. Only an amount of 0 may go without one.
func CheckAsset(asset string, amount uint64) error {
	unprintable := strings.ContainsFunc(asset, func(r rune) bool { return r <= ' ' || r > '~' })
	if unprintable || len(asset) > MaxAsset || asset == "" && amount > 0 {
		return fmt.Errorf("asset %.40q is not 1 to %d ASCII letters, digits or signs", asset, MaxAsset)
	}
	return nil
}

// A Balance is how much of one asset a partition holds, in its smallest unit.
type Balance struct {
	Asset  string
	Amount uint128.Uint128
}

// Code implements codec.Value.
func (b *Balance) Code(c *codec.Coder) {
	c.Text(&b.Asset, MaxAsset)
	codec.Uint(c, &b.Amount.Lo)
	codec.Uint(c, &b.Amount.Hi)
}

// Balances lists assets in order of name. An asset that was spent to 0 stays listed.
type Balances []Balance

// Code implements codec.Value.
func (b *Balances) Code(c *codec.Coder) {
	codec.List(c, (*[]Balance)(b), MaxAssets)
	for i := 1; c.Decoding() && i < len(*b); i++ {
		if (*b)[i-1].Asset >= (*b)[i].Asset {
			c.Fail(errors.New("balances are out of order"))
		}
	}
}

// MarshalJSON returns an object such as {"USD":"125"}.
func (b Balances) MarshalJSON() ([]byte, error) {
	object := make(map[string]string, len(b))
	for _, entry := range b {
		object[entry.Asset] = entry.Amount.String()
	}
	return json.Marshal(object)
}

func (b Balances) find(asset string) (int, bool) {
	return slices.BinarySearchFunc(b, asset, func(e Balance, asset string) int { return strings.Compare(e.Asset, asset) })
}

// Of returns the balance of one asset.
func (b Balances) Of(asset string) uint128.Uint128 {
	if i, found := b.find(asset); found {
		return b[i].Amount
	}
	return uint128.Zero
}

// Lists reports whether the asset was ever credited.
func (b Balances) Lists(asset string) bool {
	_, found := b.find(asset)
	return found
}

// Lookalikes returns two assets whose names differ only in case, or nil.
func (b Balances) Lookalikes() []string {
	seen := make(map[string]string, len(b))
	for _, entry := range b {
		folded := strings.ToUpper(entry.Asset)
		if first, found := seen[folded]; found {
			return []string{first, entry.Asset}
		}
		seen[folded] = entry.Asset
	}
	return nil
}

func (b *Balances) set(entry Balance) {
	if i, found := b.find(entry.Asset); found {
		(*b)[i] = entry
	} else {
		*b = slices.Insert(*b, i, entry)
	}
}

// Credit adds to a balance in place, or returns ErrOverflow and changes nothing.
func (b *Balances) Credit(asset string, amount uint64) error {
	if amount == 0 {
		return nil
	}
	i, found := b.find(asset)
	switch {
	case !found && len(*b) == MaxAssets:
		return fmt.Errorf("%w: a partition holds at most %d assets", ErrOverflow, MaxAssets)
	case !found:
		*b = slices.Insert(*b, i, Balance{asset, uint128.From64(amount)})
	case uint128.Max.Sub((*b)[i].Amount).Cmp64(amount) < 0:
		return ErrOverflow
	default:
		(*b)[i].Amount = (*b)[i].Amount.Add64(amount)
	}
	return nil
}

// Debit takes from a balance in place, or returns ErrOverdraft and changes nothing.
func (b *Balances) Debit(asset string, amount uint64) error {
	held := b.Of(asset)
	if held.Cmp64(amount) < 0 {
		return fmt.Errorf("%w: it is %s %s, and the payment is %d", ErrOverdraft, held, asset, amount)
	}
	if amount > 0 {
		b.set(Balance{asset, held.Sub64(amount)})
	}
	return nil
}
