// Package upgrade holds all that is known of the money of earlier releases. It has no I/O: its caller feeds it a chain, and lends it a register.
//
//	survey.go    reads an old chain once, and says which records convert it; review.go adds what the fifth release's conversion missed
//	move.go      empties the old tables: a desk's debts, a wallet's shares, and held returns
//	notes.go     books the notes to which old records matter
//	judge.go     decides from those records what becomes of a return that the ordinary rules refuse, and may put it in suspense
//	tally.go     the first release's balances, which desks sum up together; surplus.go checks the sums, and carry.go records them
//
// docs/upgrading.md explains the rules, and journal/old-money.md why they are so.
package upgrade

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money/suspense"
)

// VersionKey holds, as a Sum, the version of the rules that a chain's records follow. A chain with none is not converted yet.
const VersionKey = "v"

const version = 1

// ErrNewer reports a chain whose records this release might misread.
var ErrNewer = errors.New("a newer release of noterelay has converted this key's chain")

// CheckVersion returns ErrNewer if the record under VersionKey is past this release's.
func CheckVersion(record []byte) error {
	if found := suspense.SumIn(record); found.Cmp64(version) > 0 {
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

// accountedKey is present if a hand-over of the release before this one has put the desk's earlier payouts in sums.
const accountedKey = "w"

// coversPayout reports whether a desk's payouts to a bank that have not come back add up to an amount.
func coversPayout(b suspense.Books, desk, bank format.Address, asset string, amount uint64) bool {
	return suspense.Lacking(b, ledger.PaidOutKey(desk, bank, asset), suspense.Lacking(b, earlierPayoutsKey(desk, bank, asset), amount)) == 0
}

// takePayout takes a payout that has come back out of those sums.
func takePayout(b suspense.Books, desk, bank format.Address, asset string, amount uint64) {
	suspense.Take(b, ledger.PaidOutKey(desk, bank, asset), suspense.Take(b, earlierPayoutsKey(desk, bank, asset), amount))
}
