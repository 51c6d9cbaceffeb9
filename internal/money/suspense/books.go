package suspense

import (
	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Books are a register as a transition edits it. A missing record is nil, and so is a deletion.
type Books interface {
	Get(key string) []byte
	Set(key string, value []byte)
}

// AheadKey holds how much more a wallet has returned than it was owed. A debt that is recorded later is less by that.
// The desk is zero, unless nothing showed whom it paid. Its tally may then lack those payments too, so they offset no other desk's debt.
func AheadKey(desk, wallet format.Address, asset string) string {
	return ledger.PayoutsOf(desk) + "\x05" + string(wallet[:16]) + asset
}

// Unowe lowers the debt to an entry's party, below zero if need be, so that what came back is not spent as well.
func Unowe(b Books, e Entry, asset string, amount uint64) {
	Add(b, AheadKey(e.soleDesk(), e.Party, asset), Take(b, ledger.OwedKey(e.Party, asset), amount))
}

// Owe records a desk's debt, less what the wallet has returned ahead of it.
func Owe(b Books, desk, wallet format.Address, asset string, amount uint64) {
	amount = Take(b, AheadKey(desk, wallet, asset), amount)
	Add(b, ledger.OwedKey(wallet, asset), Take(b, AheadKey(format.Address{}, wallet, asset), amount))
}

// SumIn reads a record that holds a Sum. One that is missing, or that a thief has spoiled, is 0.
func SumIn(record []byte) uint128.Uint128 {
	var sum ledger.Sum
	if codec.Decode(record, &sum) != nil {
		return uint128.Zero
	}
	return uint128.Uint128(sum)
}

func EncodeSum(sum uint128.Uint128) []byte {
	if sum.IsZero() {
		return nil
	}
	return codec.Encode((*ledger.Sum)(&sum))
}

func Add(b Books, key string, amount uint64) {
	if amount > 0 {
		b.Set(key, EncodeSum(SumIn(b.Get(key)).AddWrap64(amount)))
	}
}

// Lacking returns the part of an amount that a record does not cover.
func Lacking(b Books, key string, amount uint64) uint64 {
	if sum := SumIn(b.Get(key)); sum.Cmp64(amount) < 0 {
		return amount - sum.Lo
	}
	return 0
}

// Take takes as much of an amount from a record as it can, and returns the rest.
func Take(b Books, key string, amount uint64) (rest uint64) {
	rest = Lacking(b, key, amount)
	if rest < amount {
		b.Set(key, EncodeSum(SumIn(b.Get(key)).Sub64(amount-rest)))
	}
	return rest
}
