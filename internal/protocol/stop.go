package protocol

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
)

// CallRoll begins a clean stop. The node goes on voting, and finds out which peers do.
// A write counter that outlasts the machine needs no help from them, so with one the stop leaves no marks.
func (c *Core) CallRoll(durableCounter bool) { c.catchUp.CallRoll(!durableCounter) }

// Stop follows CallRoll. Within about a second, or once its moves and slow peers allow, it ends the node's
// voting, and marks its replicas, so that they can vote again after a reboot without a catch-up.
func (c *Core) Stop() { c.catchUp.Stop() }

// Stopped reports whether the marks are durable, so that the process may end.
func (c *Core) Stopped() bool { return c.catchUp.Stopped() }

// Word returns what another node of this operator has lately said of a shard, and asks it again.
func (c *Core) Word(sibling uint32, shard format.Shard) host.Word {
	return c.h.Word(wire.NodeID{Operator: c.h.Self.Operator, Index: sibling}, shard)
}

// Prospect says whether an empty replica of a shard could catch up now.
func (c *Core) Prospect(shard format.Shard) catchup.Prospect { return c.catchUp.Prospect(shard) }

// Waiting says for whom the node waits before it can vote, or returns nil.
func (c *Core) Waiting() *catchup.Wait { return c.catchUp.Waiting() }

// AgreeToMerge gives the administrator's consent, for a while, to a catch-up from too many bad disks.
func (c *Core) AgreeToMerge(d time.Duration) { c.catchUp.AgreeToMerge(d) }
