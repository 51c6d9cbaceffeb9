package transport

import "golang.org/x/sync/semaphore"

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
	places *semaphore.Weighted
	visits *semaphore.Weighted // the places that wallets may take, so that desks and tellers find one in a crowd
	onFull func()
}

func newHall(room Room) *hall {
	return &hall{
		lobby:  &Lobby{Size: room.Handshakes},
		porch:  &Lobby{Size: room.Handshakes},
		places: semaphore.NewWeighted(int64(room.Clients)),
		visits: semaphore.NewWeighted(int64(room.Clients - room.Clients/8)),
		onFull: room.OnFull,
	}
}

func (h *hall) turnAway() {
	if h.onFull != nil {
		h.onFull()
	}
}

func (h *hall) full() bool {
	if !h.places.TryAcquire(1) {
		h.turnAway()
		return true
	}
	h.places.Release(1)
	return false
}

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
	if !h.visits.TryAcquire(visits) {
		h.turnAway()
		return false
	}
	if !h.places.TryAcquire(count) {
		h.visits.Release(visits)
		h.turnAway()
		return false
	}
	c.leave()
	c.leave, c.placed = func() {
		h.places.Release(count)
		h.visits.Release(visits)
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
