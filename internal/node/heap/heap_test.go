package heap

import "testing"

const mib = 1 << 20

func TestTheHeapKeepsWithinItsCeiling(t *testing.T) {
	for _, u := range []usage{{}, {live: 20 * mib, rate: 900 * mib}, {live: 1024 * mib, rate: 900 * mib}} {
		if limit, goal := u.limit(100*mib), u.goal(100*mib); limit > 100*mib || goal > limit {
			t.Errorf("under a ceiling of 100 MiB, %+v has the limit %d and the goal %d", u, limit, goal)
		}
	}
}

func TestOnlyABusyNodeGetsRoom(t *testing.T) {
	const ceiling = 64 << 30
	for _, c := range []struct {
		usage
		limit, percent int64
	}{
		{usage{}, softLimit, 400},
		{usage{live: 10 * mib, rate: 20 * mib}, softLimit, 400},
		{usage{live: 10 * mib, rate: 30 * mib}, softLimit, 3000},
		{usage{live: 110 * mib, rate: 200 * mib}, softLimit, 600},
		{usage{live: 110 * mib, rate: 200 * mib, touched: 330 * mib}, softLimit, 200},
		{usage{live: 2048 * mib, rate: 200 * mib}, 3072 * mib, 50},
	} {
		if limit, percent := c.usage.limit(ceiling), c.usage.percent(ceiling); limit != c.limit || percent != c.percent {
			t.Errorf("%+v has the limit %d and GOGC %d, not %d and %d", c.usage, limit, percent, c.limit, c.percent)
		}
	}
}
