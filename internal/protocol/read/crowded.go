package read

import (
	"maps"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Only the node with a writer's chain knows that its outputs wait for room in a mailbox. It tells the mailbox's node
// at each try, and pages pass that on. So a wallet need ask about its teller only when something may be held back.

// crowdedFor outlasts many pauses between tries. Too long a time costs only a question.
const crowdedFor = time.Minute

// crowding has the mailboxes for which outputs have lately waited.
type crowding struct {
	until   map[format.Address]time.Duration
	pruneAt time.Duration
}

// TellCrowded has this operator's pages of a mailbox say that an output waits for room there.
func (rs *Reads) TellCrowded(mailbox format.Address) {
	m := &wire.Crowded{Mailbox: mailbox}
	if home := rs.h.Home(rs.h.Self.Operator, rs.h.Net.ShardOf(mailbox)); home != rs.h.Self {
		rs.h.SendUnsynced(home, m)
	} else {
		rs.OnCrowded(m)
	}
}

// OnCrowded takes that word from a node of this operator.
func (rs *Reads) OnCrowded(m *wire.Crowded) {
	c, now := &rs.crowding, rs.h.Now
	if c.until == nil {
		c.until = map[format.Address]time.Duration{}
	}
	if now >= c.pruneAt {
		maps.DeleteFunc(c.until, func(_ format.Address, until time.Duration) bool { return until <= now })
		c.pruneAt = now + crowdedFor
	}
	c.until[m.Mailbox] = now + crowdedFor
}

func (rs *Reads) isCrowded(mailbox format.Address) bool { return rs.h.Now < rs.crowding.until[mailbox] }
