package transport

import "golang.org/x/sync/semaphore"

// A hall is one port's places for clients. An anonymous connection waits in the lobby until its
// handler seats it, so those that have no right to a place cannot keep out those that do.
type hall struct {
	lobby  *Lobby
	places *semaphore.Weighted
}

func newHall(room Room) *hall {
	return &hall{&Lobby{Size: room.Handshakes}, semaphore.NewWeighted(int64(room.Clients))}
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
	places, count := c.hall.places, int64(1+c.moreSockets)
	if !places.TryAcquire(count) {
		return false
	}
	c.leave()
	c.leave, c.placed = func() { places.Release(count) }, true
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
