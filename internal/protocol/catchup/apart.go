package catchup

import "time"

// A node that lacks much stays apart from the writes (see host.StayApart), and compares again and again. Each
// comparison fetches what was written during the last, less all that is used up by now, so they get shorter. After a
// short one it asks for the writes again, and one more fills the small gaps that are left.
//
// They get no shorter while the peers have no time for pages. It then stays apart, since writes would cost those more.
const (
	farBehind = 1024 // entries that its lanes lack

	// The gaps that a comparison this long leaves take about a second to fill. A busy node's cannot get much shorter.
	rejoinAfter = 3 * time.Second

	fetchTrips = 8
)

// stayApartIfFar is for a comparison that is under way. At a peak a short stall leaves thousands of entries, and busy
// peers would never have time for a node that stayed apart over those. So the debt must also be seconds of the traffic.
func (u *CatchUp) stayApartIfFar() {
	if u.behind && !u.rejoining && !u.h.Apart() && u.lanes.Lag() >= max(farBehind, u.lanes.Lately()) {
		u.h.StayApart(true)
	}
}

// compareOnward follows a comparison that the node has made while apart.
func (u *CatchUp) compareOnward() {
	u.rejoining = u.within(rejoinAfter, u.h.Now-u.comparedAt)
	u.h.StayApart(!u.rejoining)
	u.beginComparison()
}

// within reports whether a fetch of all that was lacking took no more than a limit, besides its round trips.
func (u *CatchUp) within(limit, took time.Duration) bool {
	var roundTrip time.Duration
	for s := range u.h.Shards {
		roundTrip = max(roundTrip, u.h.Pace(s))
	}
	return took < limit+fetchTrips*roundTrip
}
