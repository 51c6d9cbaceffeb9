package transport

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestRecordsAreCountedWhereverTheStreamIsCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOf(rapid.IntRange(0, 600)).Draw(t, "sizes")
		var stream []byte
		for _, size := range sizes {
			stream = slices.Concat(stream, []byte{23, 3, 3, byte(size >> 8), byte(size)}, make([]byte, size))
		}
		ends, counted := new(recordEnds), 0
		for piece := range slices.Chunk(stream, rapid.IntRange(1, 700).Draw(t, "cut")) {
			counted += ends.count(piece)
		}
		if counted != len(sizes) {
			t.Fatalf("counted %d records of %d", counted, len(sizes))
		}
	})
}

// emptyFrames are the ways to keep a reader busy without ever finishing a frame.
func emptyFrames(count int) map[string][]ws.Frame {
	return map[string][]ws.Frame{
		"pings": slices.Repeat([]ws.Frame{ws.NewPingFrame(nil)}, count),
		"pongs": slices.Repeat([]ws.Frame{ws.NewPongFrame(nil)}, count),
		"parts": append([]ws.Frame{ws.NewFrame(ws.OpBinary, false, nil)}, slices.Repeat([]ws.Frame{ws.NewFrame(ws.OpContinuation, false, nil)}, count)...),
	}
}

func sendAtOnce(t *testing.T, c net.Conn, frames []ws.Frame) {
	var all bytes.Buffer
	for _, f := range frames {
		all.Write(ws.MustCompileFrame(ws.MaskFrame(f)))
	}
	try.Value(all.WriteTo(c))
	try.OK(t, c.(interface{ CloseWrite() error }).CloseWrite())
}

func TestAServerReadsOnlySoMuchForAStrangersFrame(t *testing.T) {
	for name, frames := range emptyFrames(10_000) {
		t.Run(name, func(t *testing.T) {
			sent, result := make(chan struct{}), make(chan error, 1)
			sendAtOnce(t, openAsBrowser(t, func(c *Conn) { <-sent; _, err := c.Read(); result <- err }), frames)
			close(sent)
			wantError(t, <-result, errCostly)
		})
	}
}

type purse struct{ left, refusals atomic.Int64 }

func (p *purse) Charge(cost int) { p.left.Add(-int64(cost)) }

func (p *purse) Allows(int) int {
	if p.left.Load() <= 0 {
		p.refusals.Add(1)
	}
	return int(p.left.Load())
}

func TestEmptyFramesAreReadOnlyAsFarAsTheyArePaidFor(t *testing.T) {
	const count = 10_000
	for name, frames := range emptyFrames(count) {
		t.Run(name, func(t *testing.T) {
			w, meter, ended := runWorker(t), new(purse), make(chan error, 1)
			meter.left.Store(1)
			sendAtOnce(t, openAsBrowser(t, func(c *Conn) { c.SetMeter(meter); ended <- w.Serve(c, echoer{conn: c}) }), frames)
			eventually(t, "the worker waits for the meter", func() bool { return meter.refusals.Load() > 10 })
			if spent := -meter.left.Load(); spent >= count*pieceCost {
				t.Fatalf("it read on, to a debt of %d", spent)
			}
			meter.left.Add(2 * count * pieceCost)
			wantError(t, <-ended, io.EOF)
			if left := meter.left.Load(); left > count*pieceCost {
				t.Errorf("%d frames cost only %d", count, 2*count*pieceCost-left)
			}
		})
	}
}

func TestAHalfClosedRequestIsAnswered(t *testing.T) {
	c := dialTCP(t, serveWeb(t, nil, echo)).(*net.TCPConn)
	try.OK(t, withDescriptor(c, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_CORK, 1) })) // so that both arrive together
	try.Value(io.WriteString(c, "GET / HTTP/1.1\r\nHost: node\r\n\r\n"))
	try.OK(t, c.CloseWrite())
	if answer, err := io.ReadAll(c); !strings.Contains(string(answer), http.StatusText(http.StatusNotFound)) {
		t.Errorf("got %q, %v", answer, err)
	}
}

func TestWhatComesWithAVisitsHelloIsReadOnlyAsFarAsItIsPaidFor(t *testing.T) {
	const count, size = 100, 1000
	w, meter, taken := runWorker(t), new(purse), make(chan []byte, count)
	b := &postbox{T: t, door: NewDoor()}
	b.public, _ = b.door.Tend(b.door.Now())
	pair := try.Value(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	near := try.Value(connOf(pair[0]))
	defer func() { _ = near.Close() }()
	try.Value(near.Write(b.visit(slices.Repeat([][]byte{make([]byte, size)}, 1+count)...)))
	u := &usher{door: b.door, hall: newHall(roomFor(8)), budget: NodeEntrance().budget, Reception: Reception{Worker: w}}
	u.Greet = func(c *Conn, _ *door.Host) Handler { return &handing{conn: c, to: &keeper{taken: taken}, meter: meter} }
	w.Post(func() { u.receive(pair[1], 1) })

	eventually(t, "the worker waits for the meter", func() bool { return meter.refusals.Load() > 10 })
	if len(taken) > 0 {
		t.Fatalf("it took %d frames that nobody paid for", len(taken))
	}
	meter.left.Store(1 << 20)
	eventually(t, "all is taken and paid for", func() bool { return len(taken) == count && 1<<20-meter.left.Load() > count*size })
}

type keeper struct {
	parrot
	taken chan<- []byte
}

func (k *keeper) Take(frame []byte) { k.taken <- frame }
