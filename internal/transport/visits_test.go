package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A parrot seats a visit at its first frame, and sends each frame back.
type parrot struct {
	conn   *Conn
	handed bool
	tally  *tally // or nil
}

func (*parrot) Begin()              {}
func (*parrot) Drained()            {}
func (*parrot) Refuse(error)        {}
func (*parrot) Room(int, bool) bool { return true }

// A tally counts what parrots have seen.
type tally struct{ visits, frames, ends atomic.Int32 }

func (p *parrot) End() {
	if p.tally != nil {
		p.tally.ends.Add(1)
	}
}

func (p *parrot) Take(frame []byte) {
	if p.tally != nil {
		p.tally.frames.Add(1)
	}
	if !p.handed {
		p.conn.Seat(false)
		p.conn.SetReadLimit(1 << 20)
		p.conn.Hand(&parrot{conn: p.conn, handed: true, tally: p.tally})
	}
	_ = p.conn.Write(frame)
}

type doorstep struct {
	*testing.T
	entrance *Entrance
	door     *Door
	address  string
	public   [32]byte
	dial     func() (*Conn, error) // over TLS
	workers  []*Worker
	full     atomic.Bool
	shedding atomic.Bool
	tally
}

func openDoor(t *testing.T, room Room) *doorstep { return openDoorAt(t, "127.0.0.1:0", room) }

func openDoorAt(t *testing.T, address string, room Room) *doorstep {
	const workers = 3
	port, serving := try.Value(OpenPort(address)), new(sync.WaitGroup)
	for errors.Is(port.OpenUDP(workers), syscall.EADDRINUSE) { // the system has picked a port that is free for TCP
		try.OK(t, port.Close())
		port = try.Value(OpenPort(address))
	}
	s := &doorstep{T: t, entrance: NodeEntrance(), door: NewDoor(), address: port.Addr().String()}
	s.public, _ = s.door.Tend(s.door.Now())
	s.door.Show(door.Card{Key: s.public})
	var receptions []Reception
	greet := func(c *Conn, _ *door.Host) Handler {
		s.visits.Add(1)
		return &parrot{conn: c, tally: &s.tally}
	}
	s.workers = try.Value(NewWorkers(workers))
	for _, w := range s.workers {
		receptions = append(receptions, Reception{Worker: w, Greet: greet, Full: s.full.Load})
		receptions[len(receptions)-1].Sheds = func(writes bool) bool { return s.shedding.Load() || !writes }
		receptions[len(receptions)-1].Outlook = func() Outlook { return Outlook{time.Second, true} }
		serving.Go(func() {
			w.Run(t.Context(), func() time.Duration { return time.Millisecond }, func() bool { return false })
		})
	}
	public, private := newKey(t)
	s.dial = func() (*Conn, error) { return Dial(context.Background(), s.address, public, nil) }
	s.entrance.TakeVisits(port, s.door, receptions...)
	serving.Go(func() { _ = s.entrance.Serve(t.Context(), port, private, room, echo) })
	t.Cleanup(serving.Wait)
	return s
}

func (s *doorstep) knock(raw net.Conn, public [32]byte) *Conn {
	c := Knock(raw, try.Value(door.Knock(public, s.door.Now(), seal.PSK{})))
	c.SetReadLimit(1 << 20)
	return c
}

func TestVisitsAndTLSShareAPortAndItsPlaces(t *testing.T) {
	s := openDoor(t, Room{Clients: 2, Handshakes: 4})
	secured := try.Value(s.dial())
	defer func() { _ = secured.Close() }()
	roundTrip(t, secured, 10)
	raw := dialTCP(t, s.address)
	visit := s.knock(raw, try.Value(AskCard(raw, door.ID{})).Card.Key)
	for _, size := range []int{1, firstBuffer, door.MaxChunk - lengthBytes, door.MaxChunk, 1 << 20} {
		roundTrip(t, visit, size)
	}
	roundTrip(t, s.knock(dialTCP(t, s.address), s.public), 10)
	if _, err := s.dial(); !errors.Is(err, ErrFull) {
		t.Errorf("with visits in all places, a dial ended with %v", err)
	}
}

func TestVisitsLeavePlacesForDesks(t *testing.T) {
	s := openDoor(t, Room{Clients: 8, Handshakes: 16})
	for range 12 {
		roundTrip(t, s.knock(dialTCP(t, s.address), s.public), 10)
	}
	secured := try.Value(s.dial())
	defer func() { _ = secured.Close() }()
	roundTrip(t, secured, 10)
}

func TestWalletsOverTLSLeavePlacesForDesks(t *testing.T) {
	turnedAway := 0
	h, seated := newHall(Room{Clients: 8, Handshakes: 16, OnFull: func() { turnedAway++ }}), map[bool]int{}
	for _, wallet := range []bool{true, false} {
		for range 8 {
			if c := (&Conn{hall: h, leave: func() {}}); c.Seat(wallet) {
				seated[wallet]++
			}
		}
	}
	if seated[true] != 7 || seated[false] != 1 {
		t.Errorf("%d wallets and %d desks found a place", seated[true], seated[false])
	}
	if turnedAway != 8 {
		t.Errorf("%d were counted as turned away", turnedAway)
	}
}

func TestADoorThatShedsVisitsLetsDesksIn(t *testing.T) {
	s := openDoor(t, smallLobby)
	s.shedding.Store(true)
	if _, err := AskCard(dialTCP(t, s.address), door.ID{}); !errors.Is(err, door.ErrBusy) {
		t.Errorf("a visit ended with %v", err)
	}
	secured := try.Value(s.dial())
	defer func() { _ = secured.Close() }()
	roundTrip(t, secured, 10)
}

func TestAVisitToAnotherDoorIsRebuffed(t *testing.T) {
	s := openDoor(t, smallLobby)
	other, _ := NewDoor().Tend(0)
	c := s.knock(dialTCP(t, s.address), other)
	try.OK(t, c.Write([]byte("hello")), c.Write(make([]byte, 10<<10)))
	if _, err := c.Read(); !errors.Is(err, door.ErrRebuffed) {
		t.Errorf("it ended with %v", err)
	}
}

func TestVisitsThatSayNoHelloGiveWayAndCannotSendMuch(t *testing.T) {
	s := openDoor(t, smallLobby)
	var idle []net.Conn
	for range crowd {
		idle = append(idle, dialTCP(t, s.address))
		try.Value(AskCard(idle[len(idle)-1], door.ID{}))
	}
	roundTrip(t, s.knock(dialTCP(t, s.address), s.public), 10)
	try.OK(t, idle[0].SetReadDeadline(time.Now().Add(handshakeTimeout/2)))
	if _, err := idle[0].Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the oldest ended with %v", err)
	}

	loud := dialTCP(t, s.address)
	try.OK(t, loud.SetWriteDeadline(time.Now().Add(handshakeTimeout/2)))
	if _, err := loud.Write(bytes.Repeat([]byte{0xf1, 0}, 32<<20)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("64 MiB behind a wrong knock ended with %v", err)
	}
}

func TestVisitsAreChargedToTheEntranceAndTurnedAwayWhileItIsSpent(t *testing.T) {
	s := openDoor(t, smallLobby)
	budget := s.entrance.budget
	budget.mu.Lock()
	budget.looked = time.Now().Add(time.Hour) // so that nothing refills it
	budget.mu.Unlock()
	budget.nanoseconds.SetLimit(1)
	budget.nanoseconds.SetBurst(int(10 * longestStep))

	most := int(10*longestStep/visitSocketCost) + 2
	for range most {
		raw := dialTCP(t, s.address)
		c := s.knock(raw, s.public)
		try.OK(t, c.Write([]byte("hello")))
		if _, err := c.Read(); err != nil {
			if !errors.Is(err, door.ErrBusy) || budget.nanoseconds.Tokens() > 0 {
				t.Errorf("a visit ended with %v, and %v of the budget is left", err, budget.nanoseconds.Tokens())
			}
			budget.nanoseconds.SetLimit(rate.Limit(time.Second))
			secured := try.Value(s.dial()) // which waits until the debt is paid
			defer func() { _ = secured.Close() }()
			roundTrip(t, secured, 10)
			return
		}
		_ = c.Close()
	}
	t.Errorf("%d visits were taken on a budget for fewer", most)
}
