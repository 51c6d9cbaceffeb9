package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/internal/format/datagram"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/testnet/try"
)

func (s *doorstep) socket() net.Conn {
	socket := try.Value(DialUDP(s.Context(), s.address))
	s.Cleanup(func() { _ = socket.Close() })
	return socket
}

// ask begins a visit. A starved machine may make the door busy.
func (s *doorstep) ask(socket net.Conn) *Datagrams {
	d := NewDatagrams(socket)
	s.Cleanup(func() { _ = d.Close() })
	eventually(s.T, "the door shows its card", func() bool {
		try.OK(s, d.Ask(door.ID{}, true, false))
		shown, _ := d.Shown()
		return shown != nil
	})
	if d.Outlook() != (Outlook{time.Second, true}) {
		s.Errorf("the door told of %v", d.Outlook())
	}
	return d
}

// lavish keeps the budget from turning visits away on a starved machine.
func (s *doorstep) lavish() *doorstep {
	s.freezeBudget(rate.Limit(time.Hour))
	return s
}

func (s *doorstep) freezeBudget(limit rate.Limit) {
	budget := s.entrance.budget
	budget.mu.Lock()
	defer budget.mu.Unlock()
	budget.looked = time.Now().Add(time.Hour)
	budget.nanoseconds.SetLimit(limit)
}

// call sends one datagram, and returns the next that comes.
func call(t *testing.T, socket net.Conn, p datagram.Packet) (answer datagram.Packet, gain float64) {
	sent, data := try.Value(socket.Write(p.Append(nil))), make([]byte, datagram.MaxSize)
	n := try.Value(socket.Read(data))
	answer, ok := datagram.Parse(data[:n])
	if !ok || !answer.FromNode || answer.ID != p.ID {
		t.Fatalf("the answer is %x", data[:n])
	}
	return answer, float64(n) / float64(sent)
}

// A rough socket loses, repeats and swaps some datagrams of the stream, both ways.
type rough struct {
	net.Conn
	reads, writes int
	held          []byte
}

func (r *rough) Write(p []byte) (int, error) {
	if packet, _ := datagram.Parse(p); packet.Kind == datagram.Ask || packet.Kind == datagram.End {
		return r.Conn.Write(p)
	}
	switch r.writes++; r.writes % 17 {
	case 1:
		return len(p), nil
	case 5:
		r.held = slices.Clone(p)
		return len(p), nil
	case 8:
		_, _ = r.Conn.Write(r.held)
	case 2, 11:
		_, _ = r.Conn.Write(p)
	}
	return r.Conn.Write(p)
}

func (r *rough) Read(p []byte) (int, error) {
	for {
		n, err := r.Conn.Read(p)
		if packet, _ := datagram.Parse(p[:n]); err != nil || packet.Kind == datagram.Ask {
			return n, err
		}
		r.reads++
		if r.reads%13 != 1 {
			return n, nil
		}
	}
}

func TestAVisitInDatagramsCarriesEachFrameOnceOverARoughPath(t *testing.T) {
	s := openDoor(t, smallLobby).lavish()
	sizes := []int{1, datagram.MaxPiece, door.MaxChunk, 60 << 10}
	for _, socket := range []net.Conn{s.socket(), &rough{Conn: s.socket()}} {
		c := s.knock(s.ask(socket), s.public)
		for _, size := range sizes {
			frame := randomFrame(size)
			go func() { _ = c.Write(frame) }() // a failure shows in the read, which takes in the Acks
			if !bytes.Equal(try.Value(c.Read()), frame) {
				t.Fatalf("a frame of %d bytes came back changed", size)
			}
		}
		try.OK(t, c.Close())
	}
	eventually(t, "both visits have ended", func() bool { return s.ends.Load() >= 2 })
	if frames := int(s.frames.Load()); frames != 2*len(sizes) {
		t.Errorf("the node took %d frames", frames)
	}
}

func TestAnAddressThatIsNotProvedGetsLittleAndBeginsNothing(t *testing.T) {
	s := openDoor(t, smallLobby).lavish()
	wallet, other, id := s.socket(), s.socket(), datagram.ID{1}
	ask := datagram.Packet{Kind: datagram.Ask, ID: id, Body: make([]byte, datagram.AskSize-datagram.HeadSize)}
	shown, _ := call(t, wallet, ask)
	ignored := []datagram.Packet{{Kind: datagram.End}, {Kind: datagram.Ack, FromNode: true}, {Kind: datagram.Ask}}
	for _, p := range ignored {
		try.Value(other.Write(p.Append(nil))) // an answer would have another ID than call expects
	}
	for want, p := range map[datagram.Kind]datagram.Packet{
		datagram.Ask:   ask,
		datagram.Moved: {Kind: datagram.Opening, ID: id, Cookie: shown.Cookie, Body: []byte(door.Ask)},
		datagram.End:   {Kind: datagram.Data, ID: id, Cookie: shown.Cookie, Body: []byte(door.Ask)},
	} {
		if answer, gain := call(t, other, p); answer.Kind != want || gain > datagram.MaxGain {
			t.Errorf("kind %d was answered with kind %d, and %.1f times its size", p.Kind, answer.Kind, gain)
		}
	}
	if visits := s.visits.Load(); visits > 0 {
		t.Errorf("%d visits began", visits)
	}
}

func TestAllWorkersShareOneBoundOnUnfinishedVisits(t *testing.T) {
	s := openDoor(t, smallLobby).lavish()
	for i := range 3 * smallLobby.Handshakes {
		id, padding := datagram.ID{3: byte(i)}, make([]byte, datagram.AskSize-datagram.HeadSize)
		socket := s.socket() // for a system that picks the worker by the address
		shown, _ := call(t, socket, datagram.Packet{Kind: datagram.Ask, ID: id, Body: padding})
		call(t, socket, datagram.Packet{Kind: datagram.Opening, ID: id, Cookie: shown.Cookie, Number: 1, Body: padding})
	}
	lobbies, waiting := map[*Lobby]bool{}, 0
	for _, w := range s.workers {
		found := make(chan *Lobby)
		w.Post(func() { found <- w.hatch.usher.hall.lobby })
		lobbies[<-found] = true
	}
	for lobby := range lobbies {
		lobby.mu.Lock()
		waiting += lobby.waiting.Len()
		lobby.mu.Unlock()
	}
	if waiting > smallLobby.Handshakes {
		t.Errorf("%d visits wait, where %d may", waiting, smallLobby.Handshakes)
	}
}

// A rebinding socket is a wallet's behind a NAT that forgets it.
type rebinding struct {
	net.Conn
	now atomic.Pointer[net.Conn]
}

func (r *rebinding) move(to net.Conn) {
	if old := r.now.Swap(&to); old != nil {
		_ = (*old).Close()
	}
}

func (r *rebinding) Write(p []byte) (int, error) { return (*r.now.Load()).Write(p) }
func (r *rebinding) Read(p []byte) (int, error)  { return (*r.now.Load()).Read(p) }

func TestAVisitOutlivesChangesOfItsWalletsAddress(t *testing.T) {
	s := openDoor(t, smallLobby).lavish()
	socket := &rebinding{Conn: s.socket()}
	socket.move(socket.Conn)
	c := s.knock(s.ask(socket), s.public)
	for range 10 { // the first is before the knock
		socket.move(s.socket())
		roundTrip(t, c, 3000)
	}
	if visits, frames := s.visits.Load(), s.frames.Load(); visits != 1 || frames != 10 {
		t.Errorf("%d visits took %d frames", visits, frames)
	}
}

func TestAMachineWithSeveralAddressesAnswersFromTheOneThatWasAsked(t *testing.T) {
	s := openDoorAt(t, ":0", smallLobby).lavish()
	_, port, _ := net.SplitHostPort(s.address)
	for _, host := range []string{"127.0.0.1", "127.0.0.9", "::1"} {
		s.address = net.JoinHostPort(host, port)
		if socket, err := DialUDP(t.Context(), s.address); err == nil || host != "::1" { // a machine may have no IPv6
			try.OK(t, err)
			roundTrip(t, s.knock(s.ask(socket), s.public), 3000) // the socket hears only the address that it dialled
		}
	}
}

// A recorder keeps the first datagram of a stream.
type recorder struct {
	net.Conn
	once    sync.Once
	opening datagram.Packet
}

func (r *recorder) Write(p []byte) (int, error) {
	if packet, _ := datagram.Parse(slices.Clone(p)); packet.Kind == datagram.Opening {
		r.once.Do(func() { r.opening = packet })
	}
	return r.Conn.Write(p)
}

func (*recorder) Close() error { return nil }

func TestACopyThatComesAfterItsVisitIsRebuffed(t *testing.T) {
	s := openDoor(t, smallLobby).lavish()
	socket := &recorder{Conn: s.socket()}
	c := s.knock(s.ask(socket), s.public)
	roundTrip(t, c, 10)
	try.OK(t, c.Close())
	eventually(t, "the visit has ended", func() bool { return s.ends.Load() == 1 })
	eventually(t, "the copy gets the card", func() bool { // a repeat of the first answer may come before it
		answer, _ := call(t, socket, socket.opening)
		socket.opening.Cookie = answer.Cookie
		shown, _ := door.ReadShown(answer.Body)
		return shown != nil
	})
	if frames := s.frames.Load(); frames != 1 {
		t.Errorf("the node took %d frames", frames)
	}
}

func TestABusyDoorTurnsAsksAwayAndThenKnocks(t *testing.T) {
	s := openDoor(t, smallLobby)
	early := s.ask(s.socket())
	isBusy := func() bool {
		d := NewDatagrams(s.socket())
		defer func() { _ = d.Close() }()
		try.OK(t, d.Ask(door.ID{}, false, false))
		_, err := d.Shown()
		return errors.Is(err, door.ErrBusy)
	}
	for _, why := range []*atomic.Bool{&s.full, &s.shedding} {
		why.Store(true)
		if !isBusy() {
			t.Error("a node that is full, or sheds visits, showed its card")
		}
		why.Store(false)
	}
	s.freezeBudget(1)
	for !s.entrance.budget.overdrawn(time.Hour) {
		s.entrance.budget.charge(longestStep)
	}
	eventually(t, "a door whose budget stays spent is busy", isBusy)
	c := s.knock(early, s.public)
	try.OK(t, c.Write([]byte("hello")))
	if _, err := c.Read(); !errors.Is(err, door.ErrBusy) || s.frames.Load() > 0 {
		t.Errorf("the knock ended with %v, and the node took %d frames", err, s.frames.Load())
	}
}

func TestAVisitThatFallsQuietIsForgottenAndThenToldSo(t *testing.T) {
	s := openDoor(t, smallLobby).lavish()
	c := s.knock(s.ask(s.socket()), s.public)
	roundTrip(t, c, 10)
	for _, w := range s.workers {
		w.Post(func() {
			now := w.Now
			w.Now = now.Add(datagram.NodeQuiet)
			for _, f := range w.hatch.flows {
				f.ring()
			}
			w.Now = now
		})
	}
	eventually(t, "the visit has ended", func() bool { return s.ends.Load() == 1 })
	_ = c.Write([]byte("late")) // it fails if an Ack has been answered already
	if _, err := c.Read(); !errors.Is(err, io.EOF) {
		t.Errorf("it ended with %v", err)
	}
}

func TestADoorWithNoPlaceSaysSoBeforeTheKeyExchange(t *testing.T) {
	s := openDoor(t, Room{Clients: 1, Handshakes: 4}).lavish()
	c := s.knock(s.ask(s.socket()), s.public)
	roundTrip(t, c, 10)
	late := NewDatagrams(s.socket())
	defer func() { _ = late.Close() }()
	try.OK(t, late.Ask(door.ID{}, false, false))
	if _, err := late.Shown(); !errors.Is(err, door.ErrBusy) {
		t.Errorf("the ask ended with %v", err)
	}
	try.OK(t, c.Close())
	s.ask(s.socket())
}

func TestAnAskSaysWhetherItsVisitOnlyReads(t *testing.T) {
	s := openDoor(t, smallLobby).lavish() // which sheds all readers
	s.ask(s.socket())
	reader := NewDatagrams(s.socket())
	defer func() { _ = reader.Close() }()
	try.OK(t, reader.Ask(door.ID{}, false, true))
	if _, err := reader.Shown(); !errors.Is(err, door.ErrBusy) {
		t.Errorf("the ask ended with %v", err)
	}
}
