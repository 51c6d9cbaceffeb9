package transport

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A postbox is a port for browsers whose visits are parroted.
type postbox struct {
	*testing.T
	door    *Door
	public  [32]byte
	address string
	ended   chan struct{} // has a value for each visit that has ended, while there is room
}

// A watched handler reports its end.
type watched struct {
	Handler
	ended chan<- struct{}
}

func (w watched) End() {
	select {
	case w.ended <- struct{}{}:
	default:
	}
}

// A primed listener accepts these connections first.
type primed struct {
	net.Listener
	first []net.Conn
}

func (l *primed) Accept() (c net.Conn, err error) {
	if len(l.first) == 0 {
		return l.Listener.Accept()
	}
	c, l.first = l.first[0], l.first[1:]
	return c, nil
}

func openPostbox(t *testing.T, room Room, greet func(*Conn) Handler, first ...net.Conn) *postbox {
	l, serving := &primed{listen(t), first}, new(sync.WaitGroup)
	b, entrance := &postbox{T: t, door: NewDoor(), address: l.Addr().String(), ended: make(chan struct{}, 1)}, NodeEntrance()
	b.public, _ = b.door.Tend(b.door.Now())
	entrance.TakeVisits(nil, b.door, Reception{Worker: runWorker(t), Greet: func(c *Conn, _ *door.Host) Handler { return watched{greet(c), b.ended} }})
	serving.Go(func() { _ = entrance.ServeWeb(t.Context(), l, nil, room, http.NotFoundHandler(), echo) })
	t.Cleanup(serving.Wait)
	return b
}

func parrotOf(c *Conn) Handler { return &parrot{conn: c} }

func (b *postbox) begin(header string) net.Conn {
	c := dialTCP(b.T, b.address)
	try.Value(fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: node\r\n%s\r\n\r\n", RelayPath, header))
	return c
}

// visit returns the bytes of a visit with these frames.
func (b *postbox) visit(frames ...[]byte) (sealed []byte) {
	guest := try.Value(door.Knock(b.public, b.door.Now(), seal.PSK{}))
	for _, frame := range frames {
		sealed = guest.Seal(sealed, append([]byte{0, 0, byte(len(frame) >> 8), byte(len(frame))}, frame...))
	}
	return sealed
}

// expectPushedOut has others come until the port has closed a connection, which it would in a while anyway.
func (b *postbox) expectPushedOut(closed func() bool) {
	b.Helper()
	eventually(b.T, "the stranger gives way to others", func() bool {
		try.Value(io.WriteString(dialTCP(b.T, b.address), "G"))
		return closed()
	})
}

func TestAPostThatStallsBehindAMalformedVisitGivesWay(t *testing.T) {
	b := openPostbox(t, Room{Clients: 8, Handshakes: 8}, parrotOf)
	c := b.begin("Content-Length: 1000")
	try.Value(c.Write(append([]byte{0xf1}, bytes.Repeat([]byte{0xff}, 99)...)))
	<-b.ended
	for range 5 { // which find the visit closed
		time.Sleep(10 * time.Millisecond)
		_, _ = c.Write([]byte{0})
	}
	gone := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, c)
		close(gone)
	}()
	b.expectPushedOut(func() bool {
		select {
		case <-gone:
			return true
		default:
			return false
		}
	})
}

// The server writes a response's end after its handler has returned, and waits for ever if nobody reads that.
func TestAPostIsBackInTheLobbyForItsResponsesEnd(t *testing.T) {
	near, far := net.Pipe() // which buffers nothing
	b := openPostbox(t, Room{Clients: 8, Handshakes: 8}, parrotOf, far)
	try.Value(fmt.Fprintf(near, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\n\r\n\xf0\x00", RelayPath))
	<-b.ended
	b.expectPushedOut(func() bool { return near.SetDeadline(time.Time{}) != nil })
}

func TestAVisitEndsWhenItsPostBreaksOff(t *testing.T) {
	var b *postbox
	b = openPostbox(t, roomFor(8), func(c *Conn) Handler {
		return &handing{conn: c, to: watched{&parrot{conn: c, handed: true}, b.ended}}
	})
	c, visit := b.begin("Transfer-Encoding: chunked"), b.visit([]byte("hello"))
	try.Value(fmt.Fprintf(c, "%x\r\n%s\r\nno chunk\r\n", len(visit), visit))
	try.Value(http.ReadResponse(bufio.NewReader(c), nil))
	try.OK(t, c.Close())
	eventually(t, "the visit ends", func() bool { return len(b.ended) > 0 })
}

func TestAPostThatIsTooLongIsRefusedAtOnce(t *testing.T) {
	c := openPostbox(t, roomFor(8), parrotOf).begin(fmt.Sprint("Content-Length: ", maxPost+1))
	if response := try.Value(http.ReadResponse(bufio.NewReader(c), nil)); response.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("the answer is %s", response.Status)
	}
}

// A handing handler seats a visit at its first frame, and hands it on.
type handing struct {
	parrot
	conn  *Conn
	to    Handler
	meter Meter
}

func (h *handing) Take(frame []byte) {
	h.conn.Seat(false)
	h.conn.SetMeter(h.meter)
	h.conn.Hand(h.to)
	_ = h.conn.Write(frame)
}
