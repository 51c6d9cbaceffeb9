package e2e

import (
	"fmt"
	"testing"
)

func TestASweepCountsOnceInEveryPeriod(t *testing.T) {
	const wallet = "alice.key"
	c := unpack(t, "871c664")
	c.up("--tellers", "2")
	c.balance(wallet) // which opens its account, so that the sweeps are advised
	var held uint64
	for _, desk := range []string{payroll, shop} {
		before := held
		c.collect(desk)
		eventually(t, "the desk has swept", func() bool {
			held, _ = c.balance(wallet)
			return held > before
		})
	}
	closes := func(flags ...string) string {
		rows := c.statement(wallet, append(flags, "--from", "2020-01-01")...)
		return sumsOf(rows[len(rows)-1:])
	}
	evening := nextMoment()
	equal(t, "the statement up to now", closes(), fmt.Sprint("closing ", held))
	equal(t, "up to the evening", closes("--to", evening), fmt.Sprint("closing ", held))
	c.collect(wallet)
	equal(t, "the same, once the chain has the sweeps", closes("--to", evening), fmt.Sprint("closing ", held))
}
