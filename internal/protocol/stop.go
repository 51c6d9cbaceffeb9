package protocol

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/catchup"
)

// CallRoll begins a clean stop. The node goes on voting, and finds out which peers do.
// A write counter that outlasts the machine needs no help from them, so with one the stop leaves no marks.
func (c *Core) CallRoll(durableCounter bool) { c.catchUp.CallRoll(!durableCounter) }

// Stop follows CallRoll. Within about a second it ends the node's voting, and marks its
// replicas, so that they can vote again after a reboot without a catch-up.
func (c *Core) Stop() { c.catchUp.Stop() }

// Stopped reports whether the marks are durable, so that the process may end.
func (c *Core) Stopped() bool { return c.catchUp.Stopped() }

// Vacant asks some nodes of this operator whether they vote in a shard in which this one
// is outranked. It reports whether all have said that they do not.
func (c *Core) Vacant(shard format.Shard, siblings []uint32) bool {
	return c.catchUp.Vacant(shard, siblings)
}

// Waiting says for whom the node waits before it can vote, or returns nil.
func (c *Core) Waiting() *catchup.Wait { return c.catchUp.Waiting() }

// AgreeToMerge gives the administrator's consent, for a while, to a catch-up from too many bad disks.
func (c *Core) AgreeToMerge(d time.Duration) { c.catchUp.AgreeToMerge(d) }
