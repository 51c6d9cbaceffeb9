package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"noterelay.example/noterelay/internal/testnet/try"
)

const patience = 20 * time.Second

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func runWorker(t *testing.T) *Worker {
	w := try.Value(NewWorkers(1))[0]
	var running sync.WaitGroup
	running.Go(func() {
		w.Run(t.Context(), func() time.Duration { return time.Millisecond }, func() bool { return false })
	})
	t.Cleanup(running.Wait)
	return w
}

// An echoer sends each frame back. It has room for a frame if room is nil or says so.
type echoer struct {
	conn *Conn
	room func(bytes int) bool
}

func (e echoer) Begin()            {}
func (e echoer) End()              {}
func (e echoer) Drained()          {}
func (e echoer) Take(frame []byte) { _ = e.conn.Write(frame) } // a failure shows at the other end
func (e echoer) Refuse(error)      { e.Take([]byte("too large")) }

func (e echoer) Room(bytes int, _ bool) bool { return e.room == nil || e.room(bytes) }

func servedEcho(w *Worker, room func(bytes int) bool) func(*Conn) {
	return func(c *Conn) {
		c.SetReadLimit(1 << 20)
		_ = w.Serve(c, echoer{c, room}) // clients come and go
	}
}

// A chopper holds back what TLS writes, so that a test can cut the stream anywhere.
type chopper struct {
	net.Conn
	held *bytes.Buffer
}

func (c *chopper) Write(p []byte) (int, error) {
	if c.held != nil {
		return c.held.Write(p)
	}
	return c.Conn.Write(p)
}

// A rawClient sends any bytes, and gives up on a server that has hung.
type rawClient struct {
	*Conn
	tcp *chopper
}

func (s testServer) dialRaw(t *testing.T) rawClient {
	t.Helper()
	tcp, err := net.Dial("tcp", s.addr)
	try.OK(t, err)
	try.OK(t, tcp.SetDeadline(time.Now().Add(patience)))
	t.Cleanup(func() { _ = tcp.Close() })
	chopped := &chopper{Conn: tcp}
	c, err := DialWith(t.Context(), func(context.Context) (net.Conn, error) { return chopped, nil }, s.addr, s.key, nil)
	try.OK(t, err)
	c.SetReadLimit(1 << 20)
	return rawClient{c, chopped}
}

// records encrypts each part apart, and sends nothing.
func (c rawClient) records(parts ...[]byte) []byte {
	c.tcp.held = new(bytes.Buffer)
	defer func() { c.tcp.held = nil }()
	for _, part := range parts {
		_, _ = c.out.Write(part) // to memory
	}
	return c.tcp.held.Bytes()
}

func (c rawClient) send(t *testing.T, b []byte) {
	if _, err := c.tcp.Conn.Write(b); err != nil {
		t.Error(err)
	}
}

func (c rawClient) expect(t *testing.T, frames ...[]byte) {
	t.Helper()
	for i, want := range frames {
		if got, err := c.Read(); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("frame %d came back with %d bytes of %d, and error %v", i, len(got), len(want), err)
		}
	}
}

func framed(op ws.OpCode, last bool, payload []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(op, last, payload)))
}

func whole(payload string) []byte { return framed(ws.OpBinary, true, []byte(payload)) }

func cut(rng *rand.Rand, b []byte) (parts [][]byte) {
	for most := 1 << (3 + rng.IntN(14)); len(b) > 0; {
		n := min(1+rng.IntN(most), len(b))
		parts, b = append(parts, b[:n]), b[n:]
	}
	return parts
}

func TestServeFindsEveryFrameHoweverTheStreamIsCut(t *testing.T) {
	s := serve(t, listen(t), 64, servedEcho(runWorker(t), nil))
	for seed := range uint64(16) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c, rng := s.dialRaw(t), rand.New(rand.NewPCG(seed, 1))
			for range 30 { // nothing follows a burst, so a frame that was overlooked stays so
				var stream []byte
				var frames [][]byte
				for range 1 + rng.IntN(6) {
					frame := randomFrame(rng.IntN(1 << rng.IntN(15)))
					frames = append(frames, frame)
					if rng.IntN(8) > 0 {
						stream = append(stream, framed(ws.OpBinary, true, frame)...)
						continue
					}
					stream = bytes.Join([][]byte{stream, framed(ws.OpBinary, false, frame[:len(frame)/2]),
						framed(ws.OpPing, true, nil), framed(ws.OpContinuation, true, frame[len(frame)/2:])}, nil)
				}
				for _, packet := range cut(rng, c.records(cut(rng, stream)...)) {
					c.send(t, packet)
				}
				c.expect(t, frames...)
			}
		})
	}
}

func TestAWorkerTakesTheFramesThatAReadLeftBehind(t *testing.T) {
	w := runWorker(t)
	c := serve(t, listen(t), 1, func(c *Conn) {
		_, _ = c.Read()
		servedEcho(w, nil)(c)
	}).dialRaw(t)
	c.send(t, c.records(append(whole("hello"), whole("first")...)))
	c.expect(t, []byte("first"))
}

func TestAFrameThatIsTooLargeIsRefusedAndTheRestSkipped(t *testing.T) {
	c := serve(t, listen(t), 1, servedEcho(runWorker(t), nil)).dialRaw(t)
	try.OK(t, c.Write(make([]byte, 16<<20))) // more than the sockets hold, so the worker must read on
	c.expect(t, []byte("too large"))
}

func TestFramesBeforeACloseAreServed(t *testing.T) {
	for name, hangUp := range map[string]func(rawClient) error{
		"TCP":       func(c rawClient) error { return c.tcp.Conn.(*net.TCPConn).CloseWrite() },
		"TLS":       func(c rawClient) error { return c.out.(*tls.Conn).CloseWrite() },
		"WebSocket": func(c rawClient) error { return c.write(ws.OpClose, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			c := serve(t, listen(t), 1, servedEcho(runWorker(t), nil)).dialRaw(t)
			c.tcp.held = bytes.NewBuffer(c.records(whole("a"), whole("b")))
			if name == "TCP" {
				c.send(t, c.tcp.held.Next(1<<10))
			}
			try.OK(t, hangUp(c))
			if c.tcp.held.Len() > 0 { // in one packet with the frames
				try.OK(t, c.tcp.SetWriteDeadline(time.Time{})) // TLS has set one
				c.send(t, c.tcp.held.Bytes())
			}
			c.expect(t, []byte("a"), []byte("b"))
			_, err := io.Copy(io.Discard, c.tcp.Conn)
			try.OK(t, err)
		})
	}
}

// servedClient returns a client whose next frame the worker will have to find.
func (s testServer) servedClient(t *testing.T) rawClient {
	c := s.dialRaw(t)
	roundTrip(t, c.Conn, 8)
	c.SetReadLimit(1 << 20)
	return c
}

func TestSlowClientsAndFramesWithoutRoomHoldUpNobody(t *testing.T) {
	const heldBack = "a frame of a size that finds no room"
	var asked, released atomic.Bool
	w := runWorker(t)
	s := serve(t, listen(t), 64, servedEcho(w, func(bytes int) bool {
		if bytes != len(heldBack) {
			return true
		}
		asked.Store(true)
		return released.Load()
	}))
	midRecord, midFrame, deaf, held := s.servedClient(t), s.servedClient(t), s.servedClient(t), s.servedClient(t)
	record := midRecord.records(whole("late"))
	midRecord.send(t, record[:9])
	midFrame.send(t, midFrame.records(whole("late")[:1]))
	try.OK(t, held.Write([]byte(heldBack)))
	eventually(t, "room is asked for", asked.Load)
	try.OK(t, held.Write([]byte("next")))
	for frame := make([]byte, 1<<20); w.Unsent() == 0; {
		try.OK(t, deaf.Write(frame))
	}

	roundTrip(t, s.servedClient(t).Conn, 8)
	released.Store(true)
	held.expect(t, []byte(heldBack), []byte("next"))
	midRecord.send(t, record[9:])
	midRecord.expect(t, []byte("late"))
	roundTrip(t, held.Conn, 8)
}

func TestAReaderThatIsLateGetsEverythingAndOneThatStopsIsDropped(t *testing.T) {
	w := runWorker(t)
	c := serve(t, listen(t), 1, servedEcho(w, nil)).servedClient(t)
	var sent [][]byte
	for w.Unsent() < 4<<20 {
		sent = append(sent, randomFrame(1<<20))
		try.OK(t, c.Write(sent[len(sent)-1]))
	}
	c.expect(t, sent...)
	var err error
	for err == nil {
		err = c.Write(sent[0])
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the worker stopped reading, and kept the connection")
	}
	eventually(t, "its bytes are released", func() bool { return w.Unsent() == 0 })
}

func TestAQuietWorkerMakesNoPasses(t *testing.T) {
	w, calls := try.Value(NewWorkers(1))[0], atomic.Int64{}
	go w.Run(t.Context(), func() time.Duration { return time.Millisecond }, func() bool { return calls.Add(1) < 0 })
	c := serve(t, listen(t), 1, servedEcho(w, nil)).servedClient(t)
	for range 100 {
		roundTrip(t, c.Conn, 8)
	}
	eventually(t, "the worker rests", func() bool {
		before := calls.Load()
		time.Sleep(50 * time.Millisecond)
		return calls.Load() == before
	})
	roundTrip(t, c.Conn, 8)
}

func TestClosesAtAnyMomentLeaveNothingBehind(t *testing.T) {
	descriptors := func() int {
		open, err := os.ReadDir("/proc/self/fd")
		try.OK(t, err)
		return len(open)
	}
	try.OK(t, listen(t).Close()) // Go's own poller has descriptors too
	files, goroutines := descriptors(), runtime.NumGoroutine()
	var handlers atomic.Int32
	w := try.Value(NewWorkers(1))[0]
	working, stopWorker := context.WithCancel(t.Context())
	go w.Run(working, func() time.Duration { return time.Millisecond }, func() bool { return false })
	s := serve(t, listen(t), 64, func(c *Conn) {
		time.AfterFunc(rand.N(20*time.Millisecond), func() { _ = c.Close() })
		servedEcho(w, nil)(c)
		handlers.Add(1)
	})
	const clients = 60
	var sending sync.WaitGroup
	for i := range clients {
		c := s.dialRaw(t)
		sending.Go(func() {
			defer func() { _ = c.Close() }()
			for range i % 4 * rand.N(100) {
				_, _ = c.out.Write(whole("a frame")[:13-rand.N(50)/49]) // the server may be gone
			}
			if i%2 == 0 {
				_, _ = io.Copy(io.Discard, c.tcp)
			}
		})
	}
	sending.Wait()
	eventually(t, "every handler returns", func() bool { return handlers.Load() == clients })
	s.stop()
	left := make(chan int)
	w.Post(func() { left <- len(w.lines) })
	if count := <-left; count > 0 {
		t.Errorf("the worker remembers %d connections", count)
	}
	stopWorker()
	eventually(t, "all is released", func() bool { return descriptors() <= files && runtime.NumGoroutine() <= goroutines })
}

func TestAnAdoptedConnectionKeepsItsPlaceUntilItEnds(t *testing.T) {
	w, returned := runWorker(t), make(chan error, 2)
	s := serve(t, listen(t), 1, func(c *Conn) { returned <- w.Adopt(c, echoer{c, nil}) })
	first := s.dial(t, nil)
	try.OK(t, <-returned)
	roundTrip(t, first, 10)
	_, err := Dial(t.Context(), s.addr, s.key, nil)
	wantError(t, err, ErrFull)

	try.OK(t, first.Close())
	eventually(t, "the place is free", func() bool {
		first, err = Dial(t.Context(), s.addr, s.key, nil)
		return !errors.Is(err, ErrFull)
	})
	try.OK(t, err)
	try.OK(t, first.Close())
}
