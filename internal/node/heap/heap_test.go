package heap

import "testing"

const mib = 1 << 20

func TestTheHeapKeepsWithinItsCeiling(t *testing.T) {
	for _, u := range []usage{{}, {live: 20 * mib, rate: 900 * mib}, {live: 1024 * mib, rate: 900 * mib}} {
		if limit, wanted := u.limit(100*mib), u.wanted(100*mib); limit > 100*mib || wanted > limit {
			t.Errorf("under a ceiling of 100 MiB, %+v has the limit %d and wants %d", u, limit, wanted)
		}
	}
}

func TestTheHeapsRoomFollowsTheLoad(t *testing.T) {
	const ceiling = 64 << 30
	for _, c := range []struct {
		u           usage
		limit, goal int64
	}{
		{usage{live: 10 * mib, rate: 30 * mib, touched: budget}, 976 * mib, 310 * mib},
		{usage{live: 110 * mib, rate: 200 * mib, touched: budget, outside: 100 * mib}, 880 * mib, 880*mib/6*5 - 12*mib},
		{usage{live: 110 * mib, rate: 200 * mib, touched: budget, outside: 250 * mib}, 720 * mib, 572 * mib},
		{usage{live: 110 * mib, rate: 200 * mib, touched: budget, outside: 900 * mib}, leastLimit, leastLimit/6*5 - 36*mib},
		{usage{live: 110 * mib, rate: 100 * mib, touched: 330 * mib}, 976 * mib, 330 * mib},
		{usage{live: 2048 * mib, rate: 200 * mib, touched: budget}, 3072 * mib, 4096 * mib},
	} {
		if limit, goal := c.u.limit(ceiling), c.u.goal(ceiling); limit != c.limit || goal != c.goal {
			t.Errorf("%+v has the limit %d and the goal %d, not %d and %d", c.u, limit, goal, c.limit, c.goal)
		}
	}
}
