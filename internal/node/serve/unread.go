package serve

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/transport"
)

const (
	maxAllUnread = 192 << 20 // of the replies that wait for all clients together
	littleUnread = 64 << 10  // holds no client back
)

func (s *Server) unreadLimit() int64 { return min(maxAllUnread, s.QueueBytes) }

func (s *Server) unread() (all int64) {
	for _, st := range s.stations {
		all += st.Unsent()
	}
	return all
}

// behind reports whether the client's unread replies take a third of their room, or everyone's do and it has more than a little.
func (c *client) behind() bool {
	unread := c.conn.Unsent()
	return unread > littleUnread && (unread > transport.MaxUnsent/3 || c.server.unread() > c.server.unreadLimit()/3)
}

// tally sets the connection's part of its token's unread bytes. Between tallies that mostly falls.
func (c *client) tally(unread int64) {
	if unread == c.unread {
		return
	}
	switch c.share.unread.Add(unread - c.unread) {
	case 0:
		c.server.laggards.Add(-1)
	case unread - c.unread: // it had none
		c.server.laggards.Add(1)
	}
	c.unread = unread
}

// shed keeps all unread replies within their limit. It drops the clients of the tokens that have more than
// an equal part, the heaviest first. So one that reads is not dropped for those that do not.
func (st *station) shed() {
	s := st.server
	limit := s.unreadLimit()
	if s.unread() <= limit {
		return
	}
	var clients []*client
	for _, c := range st.clients {
		c.tally(int64(c.conn.Unsent()))
		if c.unread > 0 {
			clients = append(clients, c)
		}
	}
	for _, c := range heaviestFirst(clients) {
		if s.unread() <= limit-limit/8 { // well under, so that sorting is rare
			return
		}
		if c.share.unread.Load()*s.laggards.Load() > limit {
			c.conn.Drop()
		}
	}
	for _, other := range s.stations { // a station can drop only its own clients
		if other != st && other.Unsent() > 0 {
			other.Wake()
		}
	}
}

// heaviestFirst orders clients so that each is of the token that has the most unread, once those before it have gone.
func heaviestFirst(clients []*client) []*client {
	slices.SortFunc(clients, func(a, b *client) int { return cmp.Compare(b.unread, a.unread) })
	gone, rank := map[*share]int64{}, map[*client]int64{}
	for _, c := range clients {
		rank[c] = c.share.unread.Load() - gone[c.share]
		gone[c.share] += c.unread
	}
	slices.SortFunc(clients, func(a, b *client) int { return cmp.Compare(rank[b], rank[a]) })
	return clients
}
