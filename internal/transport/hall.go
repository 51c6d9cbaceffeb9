package transport

import "sync/atomic"

// Room is how many sockets a port may hold at once.
type Room struct {
	Clients    int // anonymous connections that are seated
	Peers      int // those whose dialers presented a certificate
	Handshakes int // sockets that are neither yet

	OnFull func() // if set, hears of each client that is turned away for lack of a place
}

// A hall is one port's places for clients. An anonymous connection waits in the lobby until its
// handler seats it, so those that have no right to a place cannot keep out those that do.
type hall struct {
	lobby *Lobby
	// porch is the lobby of all workers' visits in datagrams. They are so cheap to begin that in the other they could
	// push out the handshakes of desks.
	porch  *Lobby
	places *quota
	visits *quota // the places that wallets may take, so that desks and tellers find one in a crowd
	onFull func()
}

func newHall(room Room) *hall {
	return &hall{
		lobby:  &Lobby{Size: room.Handshakes},
		porch:  &Lobby{Size: room.Handshakes},
		places: newQuota(room.Clients),
		visits: newQuota(room.Clients - room.Clients/8),
		onFull: room.OnFull,
	}
}

func (h *hall) turnAway() {
	if h.onFull != nil {
		h.onFull()
	}
}

func (h *hall) full() bool {
	if h.places.free.Load() > 0 {
		return false
	}
	h.turnAway()
	return true
}

// fullOfVisits is full for a wallet.
func (h *hall) fullOfVisits() bool {
	if h.visits.free.Load() > 0 {
		return h.full()
	}
	h.turnAway()
	return true
}

// A quota is a semaphore that nobody waits for, so the workers need share no lock.
type quota struct{ free atomic.Int64 }

func newQuota(size int) *quota {
	q := new(quota)
	q.release(int64(size))
	return q
}

func (q *quota) take(count int64) bool {
	for free := q.free.Load(); free >= count; free = q.free.Load() {
		if q.free.CompareAndSwap(free, free-count) {
			return true
		}
	}
	return false
}

func (q *quota) release(count int64) { q.free.Add(count) }

// receive has a handler use an anonymous connection.
func (h *hall) receive(c *Conn, handle func(*Conn)) {
	c.hall, c.leave = h, h.lobby.Enter(c)
	c.hand(handle)
}

// Seat moves an anonymous connection from the lobby to a client's place, and reports whether one was free.
// Only its handler may call it, or else the Worker that serves it.
func (c *Conn) Seat(wallet bool) bool {
	h, count, visits := c.hall, int64(1+c.moreSockets), int64(0)
	if c.sealed || wallet {
		visits = count
	}
	if !h.visits.take(visits) {
		h.turnAway()
		return false
	}
	if !h.places.take(count) {
		h.visits.release(visits)
		h.turnAway()
		return false
	}
	c.leave()
	c.leave, c.placed = func() {
		h.places.release(count)
		h.visits.release(visits)
	}, true
	return true
}

// Unseat moves it back, for its last moments.
func (c *Conn) Unseat() {
	c.leave()
	c.leave, c.placed = c.hall.lobby.Enter(c), true
	for range c.moreSockets {
		earlier, leave := c.leave, c.hall.lobby.Enter(c)
		c.leave = func() {
			earlier()
			leave()
		}
	}
}
