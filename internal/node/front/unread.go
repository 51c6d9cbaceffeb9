package front

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/transport"
)

const (
	maxAllUnread = 192 << 20 // of the replies that wait for all clients together
	littleUnread = 64 << 10  // holds no client back
)

func (f *Front) unreadLimit() int64 { return min(maxAllUnread, f.queueBytes) }

func (f *Front) unread() (all int64) {
	for _, k := range f.Counters {
		all += k.Unsent()
	}
	return all
}

// behind reports whether the client's unread replies take a third of their room, or everyone's do and it has more than a little.
func (c *Conn) behind() bool {
	unread := c.conn.Unsent()
	return unread > littleUnread && (unread > transport.MaxUnsent/3 || c.front.unread() > c.front.unreadLimit()/3)
}

// tally sets the connection's part of its token's unread bytes. Between tallies that mostly falls.
func (c *Conn) tally(unread int64) {
	if unread == c.unread {
		return
	}
	switch c.share.unread.Add(unread - c.unread) {
	case 0:
		c.front.laggards.Add(-1)
	case unread - c.unread: // it had none
		c.front.laggards.Add(1)
	}
	c.unread = unread
	if unread > 0 {
		c.counter.behind[c] = true
	} else {
		delete(c.counter.behind, c)
	}
}

// Shed keeps all unread replies within their limit. It drops the clients of the tokens that have more than
// an equal part, the heaviest first. So one that reads is not dropped for those that do not.
// Only the counter's work may call it, and no Session or Handler.
func (k *Counter) Shed() {
	f := k.front
	limit := f.unreadLimit()
	if f.unread() <= limit {
		return
	}
	var clients []*Conn
	for c := range k.behind {
		c.tally(int64(c.conn.Unsent()))
		if c.unread > 0 {
			clients = append(clients, c)
		}
	}
	for _, c := range heaviestFirst(clients) {
		if f.unread() <= limit-limit/8 { // well under, so that sorting is rare
			return
		}
		if c.share.unread.Load()*f.laggards.Load() > limit {
			c.conn.Drop()
		}
	}
	for _, other := range f.Counters { // a counter can drop only its own clients
		if other != k && other.Unsent() > 0 {
			other.Wake()
		}
	}
}

// heaviestFirst orders clients so that each is of the token that has the most unread, once those before it have gone.
func heaviestFirst(clients []*Conn) []*Conn {
	slices.SortFunc(clients, func(a, b *Conn) int { return cmp.Compare(b.unread, a.unread) })
	gone, rank := map[*share]int64{}, map[*Conn]int64{}
	for _, c := range clients {
		rank[c] = c.share.unread.Load() - gone[c.share]
		gone[c.share] += c.unread
	}
	slices.SortFunc(clients, func(a, b *Conn) int { return cmp.Compare(rank[b], rank[a]) })
	return clients
}
