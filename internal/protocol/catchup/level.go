package catchup

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
)

// A node that was killed or paused has forgotten nothing, and votes at once. But it can sign for little
// until it has what it missed, so nobody should count on it yet. It reads a majority's feeds to their ends
// at once, and is level when it holds all that they listed. No promise rests on this.
//
// A node that was cut off compares in the same way, but serves its clients meanwhile: it may have missed nothing.

// shardsInCheck is how many shards are worth a look in each checkEvery. More would take the time that their pages need.
const shardsInCheck = 128

const lookAroundEvery = 250 * time.Millisecond

// Level reports whether the node has compared all its voting replicas with a majority since it last fell behind.
func (u *CatchUp) Level() bool { return !u.behind }

// Checked reports whether that comparison has ended, and found a majority in every shard. One that found none is repeated once there is one.
func (u *CatchUp) Checked() bool { return u.Level() && !u.unchecked }

// Rechecked reports whether the node has also compared its replicas since it last lost touch with a majority.
func (u *CatchUp) Rechecked() bool { return u.Checked() && !u.comparing && !u.lostTouch }

// compare begins the comparison of a node that fell behind, unless that is under way.
func (u *CatchUp) compare() {
	if !u.behind {
		u.behind = true
		u.beginComparison()
	}
}

func (u *CatchUp) beginComparison() {
	for _, r := range u.shards {
		if r != nil {
			r.listed, r.level, r.lostTouch = host.Tally[*peerState]{}, false, false
			r.alone = r.alone && !u.behind
		}
	}
	if !u.comparing {
		u.h.After(checkEvery, u.checkLevel)
	}
	u.comparing, u.comparedAt = true, u.h.Now
}

// noteCut has a replica that is cut off compared once it no longer is.
func (u *CatchUp) noteCut(r *shard) {
	if !u.h.HearsMajority(r.Replica) {
		r.lostTouch, u.lostTouch = true, true
		u.lookAround()
	}
}

// RoomAgain is for a disk that is full no more, and has yet to fetch what it left out.
func (u *CatchUp) RoomAgain() { u.compare() }

// compareAgain is for a replica that has got its vote back with no catch-up, and has yet to fetch what it missed.
func (u *CatchUp) compareAgain(r *shard) {
	r.listed, r.level = host.Tally[*peerState]{}, false
	u.compare()
}

func (u *CatchUp) checkLevel() {
	left := 0
	for s := range u.h.Shards {
		r := u.of(s)
		r.level = r.level || !s.Current() || u.isLevel(r)          // one that is not current catches up by the stricter rule, or is compared again
		r.lostTouch = r.lostTouch || u.h.FrozenSince(u.comparedAt) // what was listed before is out of date
		if !r.level {
			left++
		}
	}
	u.comparing = left > 0
	if u.comparing {
		u.stayApartIfFar()
		u.h.After(checkEvery*time.Duration(1+left/shardsInCheck), u.checkLevel)
		return
	}
	if u.h.Apart() {
		u.compareOnward()
		return
	}
	if u.behind {
		u.behind, u.rejoining = false, false
		u.h.Levelled()
	}
	u.awaitMajority()
}

// awaitMajority compares again once a shard that had too few peers to compare with has enough.
func (u *CatchUp) awaitMajority() {
	alone, joined, lost, back := false, false, false, false
	for s := range u.h.Shards {
		if s.Current() && u.of(s).alone {
			alone, joined = true, joined || u.answering(s) >= u.h.Net.Majority()
		}
		if s.Current() && u.of(s).lostTouch {
			lost, back = true, back || u.h.HearsMajority(s)
		}
	}
	u.unchecked, u.lostTouch = alone, lost
	switch {
	case joined:
		u.compare()
	case back:
		u.beginComparison()
	case alone || lost:
		u.lookAround()
	}
}

func (u *CatchUp) lookAround() {
	if !u.awaiting {
		u.awaiting = true
		u.h.After(lookAroundEvery, func() {
			u.awaiting = false
			if !u.comparing {
				u.awaitMajority()
			}
		})
	}
}

// answering counts this replica, and the others that are worth asking.
func (u *CatchUp) answering(s *host.Replica) int {
	count := 1
	for operator := range u.h.Operators() {
		if u.answers(s, operator) {
			count++
		}
	}
	return count
}

func (u *CatchUp) answers(s *host.Replica, operator uint8) bool {
	home := u.h.Home(operator, s.ID)
	return u.h.Others(operator) && u.h.Votes(home, s.ID) && !u.h.Silent(home)
}

// isLevel reports whether a replica holds all that a majority has listed, or all that can be had. Otherwise it asks for more.
func (u *CatchUp) isLevel(r *shard) bool {
	held, awaited := u.holdsListed(r, &r.listed)
	alone := held < u.h.Net.Majority()
	if u.behind {
		r.alone = alone
	} else if alone && !awaited {
		r.lostTouch = true
	}
	return !alone || !awaited
}

// holdsListed counts this replica and the peers of whose last pages it holds all, and asks the others for more.
func (u *CatchUp) holdsListed(r *shard, pages *host.Tally[*peerState]) (held int, awaited bool) {
	held = 1
	quickest := u.h.Quickest(r.Replica)
	for operator := range u.h.Operators() {
		if !u.answers(r.Replica, operator) {
			continue
		}
		v, listed := pages.Get(r.Replica, operator)
		if listed && (u.lanes.Space >= lane.Critical || u.fetchLanes(r, v)) {
			held++
			continue
		}
		awaited = true
		if !listed && quickest(operator) {
			u.ask(r, u.h.Home(operator, r.ID))
		}
	}
	return held, awaited
}

// onListed notes the lanes on the last page of a peer's feed. Later pages would only move the goal.
func (u *CatchUp) onListed(r *shard, from host.Source, m *wire.Feed) {
	if u.comparing && r.listed.Missing(r.Replica)(from.Operator) {
		r.listed.Add(from, &peerState{node: from.NodeID, lanes: m.Lanes})
	}
}
