package transport

import "golang.org/x/sync/semaphore"

// A hall is one port's places for clients. An anonymous connection waits in the lobby until its
// handler seats it, so those that have no right to a place cannot keep out those that do.
type hall struct {
	lobby  *Lobby
	places *semaphore.Weighted
	visits *semaphore.Weighted // the places that sealed visits may take. Desks and tellers must find one while a crowd waits for them.
}

func newHall(room Room) *hall {
	return &hall{&Lobby{Size: room.Handshakes}, semaphore.NewWeighted(int64(room.Clients)), semaphore.NewWeighted(int64(room.Clients - room.Clients/8))}
}

func (h *hall) full() bool {
	if !h.places.TryAcquire(1) {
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
func (c *Conn) Seat() bool {
	h, count, visits := c.hall, int64(1+c.moreSockets), int64(0)
	if c.sealed {
		visits = count
	}
	if !h.visits.TryAcquire(visits) {
		return false
	}
	if !h.places.TryAcquire(count) {
		h.visits.Release(visits)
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
