// Package check judges a run against the relay's promises, from the clients'
// record alone. report.go lists the rules.
//
// It reports only what no correct network could have caused. Where the record
// leaves a write in doubt, both fates are allowed.
package check

import (
	"runtime"
	"sync"

	"noterelay.example/noterelay/internal/bench/history"
)

type checker struct {
	rec    *history.Record
	report Report

	chains map[history.Party]*chain
	signed map[history.Step]*signed

	notes []note
	index map[history.ID]uint32 // into notes
	// When a transition that is still in doubt first tried to consume a note.
	maybeSpent map[history.ID]history.Time
}

// Run checks a record. Nothing may be added to the record meanwhile.
func Run(rec *history.Record) Report {
	c := checker{rec: rec, report: Report{Broken: map[Rule]int{}}}
	c.buildChains()
	c.indexNotes()
	c.resolveConsumed()
	c.checkDeliveries()
	c.checkConsumption()
	c.checkFetches()
	c.checkDrained()
	c.checkBalances()
	c.checkMoney()
	c.checkRoots()
	c.checkOutages()
	c.checkProgress()
	c.report.sort()
	return c.report
}

// before reports whether t surely came before u, whichever clocks read them.
func (c *checker) before(t, u history.Time) bool { return t.Add(c.rec.Skew) < u }

// inParallel calls work for each number below n, on all cores.
func inParallel(n int, work func(i int)) {
	var wg sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for first := range min(n, workers) {
		wg.Go(func() {
			for i := first; i < n; i += workers {
				work(i)
			}
		})
	}
	wg.Wait()
}
