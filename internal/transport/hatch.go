//go:build linux

package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/format/datagram"
	"noterelay.example/noterelay/internal/format/door"
)

// batchesInAPass keeps a flood of datagrams from delaying the worker's other sockets.
const batchesInAPass = 8

// A hatch is one worker's UDP socket, and the visits that come through it. It keeps nothing for a datagram,
// and answers it with little, until a cookie has proved its address.
type hatch struct {
	usher   usher
	fd      int
	in, out batch
	flows   map[datagram.ID]*flow
	stirred []*flow // that may have something to send
	answer  []byte  // saves an allocation

	opened     int       // visits in this pass
	shortSince time.Time // when the entrance's budget ran out, or zero
}

// openHatch has the usher's worker take datagrams, if the port does.
func (u *usher) openHatch() {
	fd, found := u.port.takeUDP()
	if !found {
		return
	}
	h := &hatch{usher: *u, fd: fd, flows: map[datagram.ID]*flow{}}
	h.usher.hall = new(*u.hall)
	h.usher.hall.lobby = u.hall.porch
	u.Worker.hatch = h
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: hatchEvent}
	_ = unix.EpollCtl(u.Worker.anonymous.fd, unix.EPOLL_CTL_ADD, fd, &event) // if that fails, wallets use TCP
}

// now is when the worker woke, on the streams' clock.
func (h *hatch) now() time.Duration { return max(h.usher.Worker.Now.Sub(h.usher.door.began), 1) }

// receive takes the datagrams that have come, and reports whether it has left any.
func (h *hatch) receive() (more bool) {
	h.opened, more = 0, true
	for batches := 0; more && batches < batchesInAPass && h.opened < acceptsInAPass; batches++ {
		h.in.receive(h.fd)
		for i := range h.in.count {
			h.take(h.in.at(i))
		}
		more = h.in.count == batchSize
	}
	if u := &h.usher; !more {
		u.behindSince = time.Time{}
	} else if u.behindSince.IsZero() {
		u.behindSince = u.Worker.Now
	}
	return more
}

func (h *hatch) loses() bool { return h.usher.faults != nil && h.usher.faults.Loses() }

func (h *hatch) take(data []byte, by *route) {
	p, ok := datagram.Parse(data)
	if !ok || p.FromNode || h.loses() {
		return
	}
	f, from, cookies := h.flows[p.ID], by.from(), h.usher.port.cookies
	switch {
	case p.Kind == datagram.Ask:
		h.answerAsk(&p, len(data), by)
	case f != nil && f.route.from() == from:
		f.take(&p)
	case p.Kind == datagram.End && f != nil: // its wallet will not be there to prove the address
		f.take(&p)
	case p.Kind == datagram.End:
	case f == nil && p.Kind != datagram.Opening:
		h.send(&datagram.Packet{Kind: datagram.End, ID: p.ID}, by)
	case !cookies.Prove(&p, from, h.now()):
		h.send(&datagram.Packet{Kind: datagram.Moved, ID: p.ID, Cookie: cookies.For(p.ID, from, h.now())}, by)
	case f != nil:
		f.route = *by
		f.stream.Moved(h.now())
		f.take(&p)
	default:
		h.open(&p, by)
	}
}

// answerAsk is where a busy door turns wallets away, since they have sent no request yet.
func (h *hatch) answerAsk(ask *datagram.Packet, size int, by *route) {
	u, shown := &h.usher, true
	switch {
	case u.Waits != nil && u.Waits():
		return
	case h.crowded() || u.hall.fullOfVisits() || u.sheds(ask.Body[len(door.ID{})] != datagram.OnlyReads):
		u.turnedAway = u.Worker.Now
		h.answer = u.door.AppendBusy(h.answer[:0], nil, u.door.Now())
	default:
		h.answer, shown = u.door.AppendCardOf(h.answer[:0], door.ID(ask.Body), u.door.Now())
	}
	answer := datagram.Packet{Kind: datagram.Ask, ID: ask.ID, Body: h.answer}
	if u.Outlook != nil {
		outlook := u.Outlook()
		answer.Usual, answer.Unready = uint16(min(outlook.Usual.Milliseconds(), int64(datagram.MaxUsual))), outlook.Unready
	}
	if shown && datagram.AnswerHeadSize+len(h.answer) <= datagram.MaxGain*size {
		answer.Cookie = u.port.cookies.For(ask.ID, by.from(), h.now())
		h.send(&answer, by)
	}
}

// crowded reports whether the door has no time for another visit. A burst is lent the time, since it has no queue here.
func (h *hatch) crowded() bool {
	u, now := &h.usher, h.usher.Worker.Now
	lasts := func(since time.Time) bool {
		return !since.IsZero() && (now.Sub(since) >= crowdedAfter || now.Sub(u.turnedAway) < crowdedAfter)
	}
	if u.budget.hasRoom() {
		h.shortSince = time.Time{}
	} else if h.shortSince.IsZero() {
		h.shortSince = now
	}
	return lasts(h.shortSince) || lasts(u.behindSince) || u.Full != nil && u.Full()
}

// open begins a visit. It turns that away if many have come at once whose asks found room.
func (h *hatch) open(p *datagram.Packet, by *route) {
	u := &h.usher
	f := &flow{hatch: h, id: p.ID, route: *by, stream: datagram.NewStream(h.now(), 0)}
	f.stream.Take(p, h.now())
	h.opened++
	u.begin(&line{carrier: f}, &hostEnd{Host: u.door.HostAfterAsk(), busy: u.budget.overdrawn(crowdedAfter)}, 1)
}

func (h *hatch) send(p *datagram.Packet, to *route) {
	if h.loses() {
		return
	}
	if h.out.count == batchSize {
		h.out.send(h.fd)
	}
	p.FromNode = true
	h.out.add(p, to)
}

// flush sends all that is due. A worker with no hatch may call it.
func (h *hatch) flush() {
	if h == nil {
		return
	}
	for _, f := range h.stirred {
		f.flush()
	}
	clear(h.stirred)
	h.stirred = h.stirred[:0]
	h.out.send(h.fd)
}

// close tells the wallets that their visits are over. A worker with no hatch may call it.
func (h *hatch) close() {
	if h == nil {
		return
	}
	for _, f := range h.flows {
		f.line.end(net.ErrClosed)
	}
	h.flush()
	_ = unix.Close(h.fd)
}
