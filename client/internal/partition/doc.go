// Package partition is the one writer of a partition's chain: it claims the chain, consumes notes and makes payments.
// The packages banking, payouts, shop, trading, closing, settling, reconciling, recalling and leaving build on it.
//
// A Writer's decisions are made by internal/clientcore/writer, which knows nothing of money, disks or sockets:
// claiming, when a transition is made, sending it, and whether a payment is refused or in doubt. These files are its host:
//
//	writer.go        the loop, which owns the state machine; view.go is what other packages read of it
//	claim.go         catching up with other writers; takeover.go reads their ids, and recover.go their unhandled notes
//	archive.go       summing up a desk's chain for its next writer; snapshot.go does that for a wallet
//	receive.go       fetching and opening notes; turns.go says which call may, and passing.go lets purchases go first
//	policy.go        whom to credit; banks.go and colleagues.go keep up with the account's members
//	pay.go           taking payments; reserve.go and refuse.go keep an id from being used twice
//	close_id.go      refusing an id before it is used
//	repeat.go        checking a stored outcome before it is given again, with astray.go and lost_notes.go
//	orders.go        a wallet's payments from its accounts; source.go binds their ids, and collect.go reads the advices
//	lost_source.go   finding an id's source, if a recovery has lost its record
//	build.go         the next transition; duties.go adds what no caller asks for, and errands.go a caller's step
//	needs.go         asking the operators for the facts that the rules of money need
//	returns.go       how fast returns leave, and sending those that were held; lists.go sends owed lists
//	teller.go        what only a teller does, with order.go, expiries.go, vacate.go, reminder.go and prefetch.go
//	pipeline.go      transitions that have committed or were dropped; event.go reads the committed ones back
//	keep.go          which consumed notes operators keep, less junk.go's
//	leaving.go       what a leaving desk's transitions state
//	unreconciled.go  stopping after a recovery
//	migrations.go    the interface to all that serves the data of earlier releases
package partition
