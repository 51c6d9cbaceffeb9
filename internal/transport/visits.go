//go:build linux

package transport

import (
	"cmp"
	"errors"
	"net"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/format/door"
)

const (
	// acceptsInAPass keeps a crowd at the port from delaying the worker's other sockets by more than a millisecond or two.
	acceptsInAPass = 16
	// visitSocketCost is about what a visit costs besides the steps that are timed: accepting, writing and closing.
	visitSocketCost = 30 * time.Microsecond
)

// A queue that stood at the port would hold up desks, tellers and peers too. And each wallet in it would join two more,
// since it cannot tell a queue from a frozen node. So a crowded port turns away the visits that it cannot serve promptly.
const (
	// crowdedAfter is how long its queue must never have been empty. A burst passes sooner.
	crowdedAfter = 100 * time.Millisecond
	// longestCrowdedWait is less than a wallet waits before it dials another operator.
	longestCrowdedWait = 25 * time.Millisecond
	// turnAwaysInAnAccept is about how many cost as much as letting one visit in and serving it.
	turnAwaysInAnAccept = 16
)

// A Door is a door.Door with its clock.
type Door struct {
	door.Door
	began time.Time
}

// NewDoor returns one that has no key yet.
func NewDoor() *Door { return &Door{began: time.Now()} }

// Now is the door's time. It does not follow changes of the wall clock.
func (d *Door) Now() door.Time { return door.TimeAfter(time.Since(d.began)) }

// A Reception is one worker's part in taking sealed visits. Its functions run on the worker's goroutine.
type Reception struct {
	Worker *Worker
	// Greet returns the handler of a visit's first frame, which should Hand the connection on.
	Greet func(*Conn, *door.Host) Handler
	// Waits, unless it is nil, reports whether new connections should be left with no sign of life for now.
	Waits func() bool
	// Full, unless it is nil, reports whether the visits that were let in already wait too long.
	Full func() bool
	// Sheds, unless it is nil, is asked once about each visit, and reports whether to turn it away.
	// A visit writes unless its ask says that it only reads.
	Sheds func(writes bool) bool
	// Outlook, unless it is nil, returns what the answer to an ask over UDP tells.
	Outlook func() Outlook
}

func (r *Reception) sheds(writes bool) bool { return r.Sheds != nil && r.Sheds(writes) }

// A FaultyListener is how tests make a port's sealed visits Faulty.
type FaultyListener interface {
	NewFaulty() Faulty
	// Loses is asked about each datagram, either way.
	Loses() bool
}

// TakeVisits has the entrance take sealed visits as well. Call it before it serves. The listener of Serve or ServeAs must be the port, or wrap it.
func (e *Entrance) TakeVisits(port *Port, d *Door, receptions ...Reception) {
	for _, r := range receptions {
		e.ushers = append(e.ushers, usher{Reception: r, port: port, door: d, budget: e.budget})
	}
}

// ushersTo returns ushers that seat their visits in a hall.
func (e *Entrance) ushersTo(h *hall) (all []*usher) {
	for _, u := range e.ushers {
		u.hall = h
		all = append(all, &u)
	}
	return all
}

// watchPort has the usher's worker accept the connections of the port that l is, or wraps.
func (u *usher) watchPort(l net.Listener) {
	u.faults, _ = l.(FaultyListener)
	u.Worker.Post(func() {
		u.Worker.usher = u
		_ = u.port.watch(u.Worker.anonymous) // it fails only for lack of the kernel's memory, and then the others accept
		u.openHatch()
	})
}

// An usher accepts a port's connections in one worker.
type usher struct {
	Reception
	port   *Port
	door   *Door
	hall   *hall
	budget *budget
	faults FaultyListener // or nil

	behindSince time.Time // when it began to leave connections waiting, or zero
	turnedAway  time.Time // when it last turned a visit away
}

// accept reports whether more connections could be taken at once.
func (u *usher) accept() (more bool) {
	now, wasBehind := u.Worker.Now, !u.behindSince.IsZero()
	if u.Waits != nil && u.Waits() {
		u.behindSince = now
		return false
	}
	if !wasBehind {
		u.behindSince = now
	}
	crowded := now.Sub(u.behindSince) >= crowdedAfter || now.Sub(u.turnedAway) < crowdedAfter
	for work := 0; work < acceptsInAPass*turnAwaysInAnAccept; {
		room := u.budget.hasRoom() && (u.Full == nil || !u.Full())
		if !room && !crowded {
			return false
		}
		fd, visit, err := u.port.next(door.Begins)
		switch {
		case errors.Is(err, unix.EAGAIN):
			u.behindSince = time.Time{}
			return false
		case err != nil:
			return false
		case !visit:
			work += turnAwaysInAnAccept
		case wasBehind && hasHungUp(fd): // it gave up while it waited, and must not delay those behind it
			work++
			_ = unix.Close(fd)
		case crowded && (!room || waited(fd) > longestCrowdedWait), u.sheds(true):
			work++
			u.turnAway(fd)
		default:
			work += turnAwaysInAnAccept
			u.receive(fd, 1)
		}
	}
	return true
}

// waited returns how long ago a connection's last bytes came.
func waited(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

// turnAway tells a visit that the door is busy. If any step fails, the wallet hears nothing, as from any lost connection.
func (u *usher) turnAway(fd int) {
	u.turnedAway = u.Worker.Now
	var first [firstBuffer]byte
	n, _ := unix.Read(fd, first[:])
	_ = unix.Send(fd, u.door.AppendBusy(nil, first[:max(n, 0)], u.door.Now()), unix.MSG_NOSIGNAL)
	_ = unix.Close(fd)
}

// receive begins a visit, which counts for so many sockets.
func (u *usher) receive(fd, sockets int) {
	l := &line{carrier: &descriptor{fd: fd, poll: u.Worker.anonymous}}
	if u.faults != nil {
		l.faulty = u.faults.NewFaulty()
	}
	u.begin(l, &hostEnd{Host: u.door.Host()}, sockets)
}

// begin serves a visit over a line that has only its carrier yet.
func (u *usher) begin(l *line, end *hostEnd, sockets int) {
	s := newSocket(noConn)
	c := newSealedConn(s, end, ws.StateServerSide)
	l.worker, l.conn, l.handler, l.readable, l.budget = u.Worker, c, u.Greet(c, end.Host), true, u.budget
	s.stream, s.line, s.most = l, l, StrangerCost
	c.hall, c.leave, end.door, end.conn = u.hall, func() {}, u.door, c
	c.moreSockets = sockets - 1
	c.users.Add(1)
	u.budget.charge(visitSocketCost)
	u.Worker.add(l)
	if !l.ended && !c.placed { // most are seated by now, and need no timer
		c.Unseat()
	}
}

// Hand gives a visit's further frames to another handler, whose Meter then pays for them. Only the first handler's Take may call it.
func (c *Conn) Hand(to Handler) {
	l := c.socket.stream.(*line)
	l.handler, l.budget, c.socket.most = to, nil, 0
	to.Begin()
}

// A hostEnd answers for the door until a visit is let in.
type hostEnd struct {
	*door.Host
	door *Door
	conn *Conn
	busy bool // it turns the visit away
}

func (h *hostEnd) Open(data []byte) (plain []byte, used int, err error) {
	if h.Admitted() {
		return h.Host.Open(data, 0) // which needs the time no longer
	}
	now := h.door.Now()
	if h.busy && len(data) > 0 {
		_, failed := h.conn.socket.Write(h.door.AppendBusy(nil, data, now))
		return nil, 0, cmp.Or(failed, errSkip)
	}
	plain, used, err = h.Host.Open(data, now)
	if err != door.ErrAsked && err != door.ErrRebuffed {
		return plain, used, err
	}
	card, shown := h.AppendCard(nil, now)
	if !shown {
		return nil, 0, err
	}
	if _, failed := h.conn.socket.Write(card); failed != nil || err == door.ErrAsked {
		return nil, used, failed
	}
	return nil, 0, errSkip
}
