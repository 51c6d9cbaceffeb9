// Package upgrade holds all that is known of the money of earlier releases. It has no I/O: its caller feeds it a chain, and lends it a register.
//
//	survey.go    reads an old chain once, and says which records convert it; review.go adds what the fifth release's conversion missed
//	move.go      empties the old tables: a desk's debts, a wallet's shares, and held returns
//	notes.go     books the notes to which old records matter
//	judge.go     decides from those records what becomes of a return that the ordinary rules refuse
//	suspense.go  the list of what cannot be proved; settle.go takes an entry off it, and unplaced.go adds the rules' own suspense
//	tally.go     the first release's balances, which desks sum up together; surplus.go checks the sums, and carry.go records them
//
// docs/upgrading.md explains the rules, and journal/old-money.md why they are so.
package upgrade

import (
	"errors"
	"fmt"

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

// VersionKey holds, as a Sum, the version of the rules that a chain's records follow. A chain with none is not converted yet.
const VersionKey = "v"

const version = 1

// ErrNewer reports a chain whose records this release might misread.
var ErrNewer = errors.New("a newer release of noterelay has converted this key's chain")

// CheckVersion returns ErrNewer if the record under VersionKey is past this release's.
func CheckVersion(record []byte) error {
	if found := sumIn(record); found.Cmp64(version) > 0 {
		return fmt.Errorf("%w: it has ledger version %v, and this program knows up to %d. Upgrade this program", ErrNewer, found, version)
	}
	return nil
}

// The records below are Sums among a desk's payouts, so they go to its heir with those.

// earlierPayoutsKey holds what a bank may return of the payouts that were made before desks added them up.
func earlierPayoutsKey(desk, bank format.Address, asset string) string {
	return ledger.PayoutsOf(desk) + "\x01" + string(bank[:16]) + asset
}

// mayReturnKey holds how much a payee that was paid with no debt may return, beyond what it is owed. With no asset, it stands for any amount.
func mayReturnKey(payee format.Address, asset string) string {
	return unknownKey(format.Address{}, payee) + asset
}

// unknownKey is present if a desk may have paid a payee amounts that nothing shows. For the zero payee, which stands
// for anyone, it holds the last transition that paid so.
func unknownKey(desk, payee format.Address) string {
	return ledger.PayoutsOf(desk) + "\x02" + string(payee[:16])
}

// anyUnknownKey is present if any desk whose books these are may have paid anyone. That money can use up another desk's debt.
var anyUnknownKey = unknownKey(format.Address{}, format.Address{})

// aheadKey holds how much more a wallet has returned than it was owed. A debt that is recorded later is less by that.
// The desk is zero, unless nothing showed whom it paid. Its tally may then lack those payments too, so they offset no other desk's debt.
func aheadKey(desk, wallet format.Address, asset string) string {
	return ledger.PayoutsOf(desk) + "\x05" + string(wallet[:16]) + asset
}

// unowe lowers the debt to an entry's party, below zero if need be, so that what came back is not spent as well.
func unowe(b Books, e Entry, asset string, amount uint64) {
	add(b, aheadKey(e.soleDesk(), e.Party, asset), take(b, ledger.OwedKey(e.Party, asset), amount))
}

// owe records a desk's debt, less what the wallet has returned ahead of it.
func owe(b Books, desk, wallet format.Address, asset string, amount uint64) {
	amount = take(b, aheadKey(desk, wallet, asset), amount)
	add(b, ledger.OwedKey(wallet, asset), take(b, aheadKey(format.Address{}, wallet, asset), amount))
}

// accountedKey is present if a hand-over of the release before this one has put the desk's earlier payouts in sums.
const accountedKey = "w"

// sumIn reads a record that holds a Sum. One that is missing, or that a thief has spoiled, is 0.
func sumIn(record []byte) uint128.Uint128 {
	var sum ledger.Sum
	if codec.Decode(record, &sum) != nil {
		return uint128.Zero
	}
	return uint128.Uint128(sum)
}

func encodeSum(sum uint128.Uint128) []byte {
	if sum.IsZero() {
		return nil
	}
	return codec.Encode((*ledger.Sum)(&sum))
}

func add(b Books, key string, amount uint64) {
	if amount > 0 {
		b.Set(key, encodeSum(sumIn(b.Get(key)).AddWrap64(amount)))
	}
}

// lacking returns the part of an amount that a record does not cover.
func lacking(b Books, key string, amount uint64) uint64 {
	if sum := sumIn(b.Get(key)); sum.Cmp64(amount) < 0 {
		return amount - sum.Lo
	}
	return 0
}

// take takes as much of an amount from a record as it can, and returns the rest.
func take(b Books, key string, amount uint64) (rest uint64) {
	rest = lacking(b, key, amount)
	if rest < amount {
		b.Set(key, encodeSum(sumIn(b.Get(key)).Sub64(amount-rest)))
	}
	return rest
}

// coversPayout reports whether a desk's payouts to a bank that have not come back add up to an amount.
func coversPayout(b Books, desk, bank format.Address, asset string, amount uint64) bool {
	return lacking(b, ledger.PaidOutKey(desk, bank, asset), lacking(b, earlierPayoutsKey(desk, bank, asset), amount)) == 0
}

// takePayout takes a payout that has come back out of those sums.
func takePayout(b Books, desk, bank format.Address, asset string, amount uint64) {
	take(b, ledger.PaidOutKey(desk, bank, asset), take(b, earlierPayoutsKey(desk, bank, asset), amount))
}
