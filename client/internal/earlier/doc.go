// Package earlier migrates the state folders and the chains of earlier releases. Package upgrade has its rules for money, without I/O.
// Only package client imports it: a writer calls it through partition.Migrations.
//
// These are the migrations. Each is safe to repeat, and all but the last four run by themselves.
//
//	what it does                                file         it is done when
//	compares a state folder with its chain      recheck.go   the folder has layout.WholeKey
//	converts a desk's records                   convert.go   the chain has upgrade.VersionKey
//	adds what an older conversion missed        review.go    the chain has upgrade.ReviewedKey
//	takes shares out of a wallet's own balance  moves.go     the table of upgrade.Shares is empty, and the wallet is recounted
//	sends the returns that were held            moves.go     the table of upgrade.Held is empty
//	sweeps a desk's debts to the tellers        moves.go     the table of upgrade.Debts is empty, and upgrade.UnsweptKey is gone
//	puts a folder's refusals into the chain     refusals.go  the folder has layout.PublishedKey
//	records a folder's ids at the operators     ids.go       the outbox says so under layout.EarlierKey
//	sums up the debts that were never recorded  tally.go     (it only reads)
//	carries those debts over                    carry.go     the chain has paid each debt's id
//
// refs.go and dues.go change nothing. They say what an earlier release's payments and balances lack.
package earlier
