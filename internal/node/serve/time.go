package serve

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// timeEvery is how often a connection in use is told the time, so that its client need never ask again.
const timeEvery = 10 * time.Second

func (c *client) welcome() *wire.Welcome {
	welcome := &wire.Welcome{Challenge: c.Challenge, Time: c.server.Loops.NetworkTime()}
	if welcome.Time != 0 {
		c.timeDue = c.station.Clock() + timeEvery
	}
	return welcome
}

// tellTime comes before each reply. A node serves no call until it knows the time, so whoever is served knows it too.
func (c *client) tellTime() {
	if !c.following || c.station.Clock() < c.timeDue {
		return
	}
	if now := c.server.Loops.NetworkTime(); now != 0 {
		c.timeDue = c.station.Clock() + timeEvery
		c.queue(wire.Reply{Body: &wire.Clock{Time: now}})
	}
}
