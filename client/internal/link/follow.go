package link

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

const (
	followEvery = time.Second // at the most, for one operator
	// lingerFor is how long a connection that was left may wait for its answers.
	lingerFor = wire.FetchWait + wire.DoubtAfter + time.Second
)

// redirected starts the move to another of the operator's nodes. The old connection
// serves until the new one is open, so a node that cannot be reached costs nothing.
func (p *Pool) redirected(peer *peer, old *conn, address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if peer.conn == old && !peer.following && time.Since(peer.followed) > followEvery {
		peer.following = true
		go p.follow(peer, old, address)
	}
}

func (p *Pool) follow(peer *peer, old *conn, address string) {
	c, err := p.connectTo(peer.operator, address)
	moved := false
	p.change(func() {
		peer.following, peer.followed = false, time.Now()
		moved = err == nil && peer.conn == old
		if moved {
			peer.conn, peer.heard, peer.asked = c, peer.followed, time.Time{}
		}
	})
	if moved {
		go old.linger()
		p.attend(peer, c)
	} else if err == nil {
		c.close()
	}
}

// linger closes a connection once it has its answers.
func (c *conn) linger() {
	for deadline := time.Now().Add(lingerFor); !c.idle() && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	c.close()
}
