package read

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// No reader waits at a replica that notes cannot reach: one that is cut off, lags or has stopped voting.
// Its node still answers pings, so the reader could not tell it from a quiet mailbox.

const watchEvery = 100 * time.Millisecond

// watches is the shards in which readers may be waiting.
type watches struct {
	watched   []*host.Replica
	until     map[*host.Replica]time.Duration
	lookedAt  time.Duration                      // for a missed batch
	onForsake func(*host.Replica, *wire.Problem) // ends the waits that are no fetches
}

// watch looks after a shard's readers for a time.
func (rs *Reads) watch(s *host.Replica, d time.Duration) {
	until, watched := rs.until[s]
	rs.until[s] = max(until, rs.h.Now+d)
	if watched {
		return
	}
	rs.watched = append(rs.watched, s)
	if len(rs.watched) == 1 {
		rs.h.Repeat(watchEvery, rs.lookAfterReaders)
	}
}

func (rs *Reads) lookAfterReaders() (again bool) {
	rs.watched = slices.DeleteFunc(rs.watched, func(s *host.Replica) bool {
		if rs.h.Now < rs.until[s] {
			problem := rs.h.Forsakes(s)
			if problem == nil {
				return false
			}
			rs.sendAway(s, problem)
		}
		delete(rs.until, s)
		return true
	})
	return len(rs.watched) > 0
}

// sendAway declines the calls that wait in a shard.
func (rs *Reads) sendAway(s *host.Replica, problem *wire.Problem) {
	for _, mailbox := range inShard(rs.h, s, rs.parked) {
		for _, f := range rs.parked[mailbox] {
			rs.h.ReplyNow(f.caller, problem)
		}
		delete(rs.parked, mailbox)
	}
	rs.onForsake(s, problem)
}

// inShard returns a map's mailboxes that are in a shard, in order.
func inShard[T any](h *host.Host, s *host.Replica, waiting map[format.Address]T) (mailboxes []format.Address) {
	for mailbox := range waiting {
		if h.Net.ShardOf(mailbox) == s.ID {
			mailboxes = append(mailboxes, mailbox)
		}
	}
	slices.SortFunc(mailboxes, format.Address.Compare)
	return mailboxes
}

// onEpoch ends the waits in a shard that has moved away.
func (rs *Reads) onEpoch(s *host.Replica, operator uint8) {
	if !rs.h.Others(operator) {
		rs.sendAway(s, host.NotReady())
	}
}

// OnMissed has the fetches that wait look for a batch that passed this node by.
func (rs *Reads) OnMissed() {
	if rs.h.Now < rs.lookedAt+watchEvery { // a look costs a survey for each
		return
	}
	rs.lookedAt = rs.h.Now
	for _, mailbox := range slices.SortedFunc(maps.Keys(rs.parked), format.Address.Compare) {
		rs.wake(mailbox, false)
	}
}
