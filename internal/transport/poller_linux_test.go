package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"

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

// polledEcho echoes every frame, after it has shown it to see.
func polledEcho(see func(c *Conn, frame string) (more bool)) func(*Conn) {
	return func(c *Conn) {
		c.SetReadLimit(1 << 20)
		c.Serve(func() bool {
			frame, err := c.Read()
			return err == nil && (see == nil || see(c, string(frame))) && c.Write(frame) == nil
		})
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
	s := serve(t, listen(t), 64, polledEcho(nil))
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

func TestServeSharesTheStreamWithReadsBeforeAndAfterIt(t *testing.T) {
	c := serve(t, listen(t), 1, func(c *Conn) {
		_, _ = c.Read()
		polledEcho(func(_ *Conn, frame string) bool { return frame != "stop" })(c)
		_ = c.Write([]byte("stopped"))
		echo(c)
	}).dialRaw(t)
	c.send(t, c.records(append(whole("hello"), whole("first")...)))
	c.expect(t, []byte("first"))
	c.send(t, c.records(append(whole("stop"), whole("after")...)))
	c.expect(t, []byte("stopped"), []byte("after"))
}

func TestFramesBeforeACloseAreServed(t *testing.T) {
	for name, hangUp := range map[string]func(rawClient) error{
		"TCP":       func(c rawClient) error { return c.tcp.Conn.(*net.TCPConn).CloseWrite() },
		"TLS":       func(c rawClient) error { return c.out.(*tls.Conn).CloseWrite() },
		"WebSocket": func(c rawClient) error { return c.write(ws.OpClose, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			c := serve(t, listen(t), 1, polledEcho(nil)).dialRaw(t)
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

// A stage serves clients, and stops each step that reads "wait" until it is released.
type stage struct {
	testServer
	waiting chan *Conn
	release func()
}

func newStage(t *testing.T) *stage {
	released := make(chan struct{})
	s := &stage{waiting: make(chan *Conn, 8), release: sync.OnceFunc(func() { close(released) })}
	s.testServer = serve(t, listen(t), 64, polledEcho(func(c *Conn, frame string) bool {
		if frame == "wait" {
			s.waiting <- c
			<-released
		}
		return true
	}))
	t.Cleanup(s.release)
	return s
}

// polledClient returns a client whose next frame the poller will have to find.
func (s testServer) polledClient(t *testing.T) rawClient {
	c := s.dialRaw(t)
	roundTrip(t, c.Conn, 8)
	return c
}

// ready counts the connections that would wake the poller at once.
func (p *poller) ready() (count int) {
	_ = p.raw.Control(func(epoll uintptr) { count, _ = unix.EpollWait(int(epoll), make([]unix.EpollEvent, 8), 0) })
	return count
}

func TestSlowClientsAndStepsHoldUpNobody(t *testing.T) {
	s := newStage(t)
	midRecord, midFrame, deaf, blocked := s.polledClient(t), s.polledClient(t), s.polledClient(t), s.polledClient(t)
	record := midRecord.records(whole("late"))
	midRecord.send(t, record[:9])
	midFrame.send(t, midFrame.records(whole("late")[:1]))
	go func() {
		for frame := make([]byte, 1<<20); deaf.Write(frame) == nil; {
		}
	}()
	try.OK(t, blocked.Write([]byte("wait")))
	<-s.waiting
	try.OK(t, blocked.Write([]byte("next")))

	roundTrip(t, s.polledClient(t).Conn, 8)
	s.release()
	blocked.expect(t, []byte("wait"), []byte("next"))
	midRecord.send(t, record[9:])
	midRecord.expect(t, []byte("late"))
	roundTrip(t, blocked.Conn, 8)
}

func TestUnreadBytesDoNotKeepThePollerAwake(t *testing.T) {
	for _, frame := range []string{"wait", "stop"} {
		t.Run(frame, func(t *testing.T) {
			idle := make(chan *Conn)
			c := serve(t, listen(t), 1, func(c *Conn) {
				rest := sync.OnceFunc(func() { idle <- c; <-t.Context().Done() })
				polledEcho(func(c *Conn, frame string) bool {
					if frame == "wait" {
						c.StepAside()
						rest()
					}
					return frame != "stop"
				})(c)
				rest()
			}).polledClient(t)
			try.OK(t, c.Write([]byte(frame)))
			served := <-idle
			try.OK(t, c.Write([]byte("unread")))
			raw, err := served.socket.Conn.(syscall.Conn).SyscallConn()
			try.OK(t, err)
			eventually(t, "the bytes arrive", func() (arrived bool) {
				_ = raw.Control(func(fd uintptr) { n, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ); arrived = n > 0 })
				return arrived
			})
			if served.poller.ready() > 0 {
				t.Error("the poller still watches a connection that it will not read")
			}
		})
	}
}

func TestAReadThatWaitsLeavesThePollerFirst(t *testing.T) {
	kept := make(chan bool, 1)
	c := serve(t, listen(t), 1, func(c *Conn) {
		c.Serve(func() bool {
			_, _ = c.Read()
			c.poller.stuck.Stop() // so that only the Read can give way
			_ = c.Write(nil)
			_, _ = c.Read()
			c.poller.mu.Lock()
			defer c.poller.mu.Unlock()
			kept <- c.poller.serving != nil
			return false
		})
	}).dialRaw(t)
	for range 2 {
		try.OK(t, c.Write(nil))
		_, _ = c.Read()
	}
	if <-kept {
		t.Error("the polling goroutine waited for one client")
	}
}

// In the midst of a Close a descriptor cannot be taken off the poll, and is still reported.
func TestAStepThatWaitsWhileItsSocketClosesHoldsUpNobody(t *testing.T) {
	s := newStage(t)
	c := s.polledClient(t)
	try.OK(t, c.Write([]byte("wait")))
	p := (<-s.waiting).poller
	eventually(t, "the step is left to itself, and yet polled", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.serving == nil && p.control(unix.EPOLL_CTL_ADD, p.seats[1]) == nil
	})
	try.OK(t, c.Write([]byte("unread")))
	eventually(t, "the bytes arrive", func() bool { return p.ready() > 0 })
	roundTrip(t, s.polledClient(t).Conn, 8)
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
	var shared atomic.Pointer[poller]
	s := serve(t, listen(t), 64, func(c *Conn) {
		shared.Store(c.poller)
		time.AfterFunc(rand.N(20*time.Millisecond), func() { _ = c.Close() })
		polledEcho(nil)(c)
		_, _ = c.Read() // the connection is the handler's again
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
	if len(shared.Load().seats) > 0 {
		t.Errorf("the poller remembers %d connections", len(shared.Load().seats))
	}
	eventually(t, "all is released", func() bool { return descriptors() <= files && runtime.NumGoroutine() <= goroutines })
}
