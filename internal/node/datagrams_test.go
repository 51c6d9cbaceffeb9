package node_test

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/datagram"
	"noterelay.example/noterelay/internal/testnet/try"
	"noterelay.example/noterelay/internal/transport"
)

// A traveller is a wallet of the library, on a network that may lose its datagrams.
type traveller struct {
	*phone
	loss atomic.Int32 // in percent, each way
}

type lossy struct {
	net.Conn
	loss *atomic.Int32
}

func (l lossy) Write(p []byte) (int, error) {
	if rand.Int32N(100) < l.loss.Load() {
		return len(p), nil
	}
	return l.Conn.Write(p)
}

func (l lossy) Read(p []byte) (int, error) {
	for {
		if n, err := l.Conn.Read(p); err != nil || rand.Int32N(100) >= l.loss.Load() {
			return n, err
		}
	}
}

// visit returns how many sockets of each kind one client opened.
func (w *traveller) visit(options client.Options, errand func(*client.Client)) (udp, tcp int32) {
	var udps, tcps atomic.Int32
	options.Holder, options.Memory, options.Timeout = &w.key, &w.memory, rigPatience
	options.Dial = func(ctx context.Context, _ int, address string) (net.Conn, error) {
		tcps.Add(1)
		return transport.DialTCP(ctx, address)
	}
	options.DialUDP = func(ctx context.Context, _ int, address string) (net.Conn, error) {
		udps.Add(1)
		socket, err := transport.DialUDP(ctx, address)
		return lossy{socket, &w.loss}, err
	}
	c := try.Value(client.New(w.net, w.token, options))
	errand(c)
	c.Close()
	return udps.Load(), tcps.Load()
}

var oneOperator = client.Options{Via: []int{2}}

func (w *traveller) awaitOnlyUDP() {
	w.Helper()
	w.await("a visit needs no TCP", func() bool {
		udp, tcp := w.visit(oneOperator, w.poll)
		return udp == 1 && tcp == 0
	})
}

func TestAWalletUsesTCPWhileItsDatagramsAreLostAndSeldomTriesThem(t *testing.T) {
	w := &traveller{phone: newRig(t, oneEach, alone).newPhone()}
	w.awaitOnlyUDP()
	w.loss.Store(100)
	var tries int32
	for range 40 {
		udp, _ := w.visit(oneOperator, w.poll)
		tries += udp
	}
	if tries > 10 {
		t.Errorf("40 visits tried UDP %d times", tries)
	}
	w.loss.Store(0)
	w.awaitOnlyUDP()
}

func TestAWalletThatCarriesMuchMovesToTCP(t *testing.T) {
	r := newRig(t, oneEach, alone)
	w := &traveller{phone: r.newPhone()}
	w.awaitOnlyUDP()
	_, tcp := w.visit(oneOperator, func(c *client.Client) {
		for range 12 {
			w.wantSent(c, client.Saved, 30<<10)
		}
	})
	if tcp == 0 {
		t.Error("all went in datagrams")
	}
}

func (w *traveller) wantSent(c *client.Client, want client.Outcome, size int) client.NoteID {
	w.Helper()
	note := try.Value(client.Seal(w.net, w.key, client.Payment{To: w.key.Address(), Memo: make([]byte, size)}))
	results := make(chan client.Result, 1)
	c.Post([]client.Note{note}, func(_ int, result client.Result) { results <- result })
	if result := <-results; result.Outcome != want {
		w.Fatalf("the note is %v: %v", result.Outcome, result.Err)
	}
	return note.ID
}

func TestNotesArriveOverALineThatLosesMuch(t *testing.T) {
	w := &traveller{phone: newRig(t, oneEach, alone).newPhone()}
	w.loss.Store(15)
	sent := map[client.NoteID]bool{}
	for range 12 {
		w.visit(client.Options{}, func(c *client.Client) { sent[w.wantSent(c, client.Saved, 2000)] = true })
	}
	w.visit(client.Options{}, func(c *client.Client) {
		for note, err := range c.Inbox(t.Context(), w.key) {
			w.ok(err)
			delete(sent, note.ID)
		}
	})
	if len(sent) > 0 {
		t.Errorf("%d notes are missing", len(sent))
	}
}

// Its first packet holds no request, so the lack of an answer leaves nothing in doubt.
func TestAReturningWalletsNoteIsRefusedWhileItsOperatorIsFrozenOrDown(t *testing.T) {
	r := newRig(t, oneEach, alone)
	blocked := func(context.Context, int, string) (net.Conn, error) { return nil, net.ErrClosed }
	var returning []*traveller
	for range 4 {
		w := &traveller{phone: r.newPhone()}
		w.awaitOnlyUDP()
		returning = append(returning, w)
	}
	for _, lose := range []func(){func() { r.Freeze(2) }, func() { r.Stop(2) }} {
		lose()
		for _, options := range []client.Options{{Dial: blocked, DialUDP: dialUDP}, {Dial: dialTCP, DialUDP: blocked}} {
			w := returning[0]
			returning = returning[1:]
			options.Via, options.Holder, options.Memory, options.Timeout = []int{2}, &w.key, &w.memory, 50*time.Millisecond
			c := try.Value(client.New(w.net, w.token, options))
			w.wantSent(c, client.Refused, 10)
			c.Close()
		}
		r.Thaw(2)
	}
}

func dialTCP(ctx context.Context, _ int, address string) (net.Conn, error) {
	return transport.DialTCP(ctx, address)
}

func dialUDP(ctx context.Context, _ int, address string) (net.Conn, error) {
	return transport.DialUDP(ctx, address)
}

// A delegated token has only 16 connections at a node, and a process may exit as soon as Close returns.
func TestCloseHasEndedAVisitInDatagramsWhenItReturns(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p := r.newPhone()
	r.await("a visit goes over UDP", func() bool {
		var first atomic.Pointer[lastWrite]
		options := client.Options{Via: []int{2}, Holder: &p.key, Timeout: rigPatience}
		options.DialUDP = func(ctx context.Context, _ int, address string) (net.Conn, error) {
			socket, err := transport.DialUDP(ctx, address)
			watched := &lastWrite{Conn: socket}
			first.CompareAndSwap(nil, watched)
			return watched, err
		}
		c := try.Value(client.New(p.net, p.token, options))
		p.poll(c)
		c.Close()
		kind := datagram.Kind(first.Load().kind.Load())
		if kind != datagram.End && kind != datagram.Ask {
			t.Fatalf("its last datagram was of kind %d", kind)
		}
		return kind == datagram.End
	})
}

type lastWrite struct {
	net.Conn
	kind atomic.Uint32
}

func (l *lastWrite) Write(p []byte) (int, error) {
	packet, _ := datagram.Parse(p)
	l.kind.Store(uint32(packet.Kind))
	return l.Conn.Write(p)
}

// A catchingUp socket has its door say that it catches up, or that it does not, and counts the knocks.
type catchingUp struct {
	net.Conn
	unready bool
	knocks  *atomic.Int32
}

func (c catchingUp) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if answer, ok := datagram.Parse(p[:n]); ok && answer.Kind == datagram.Ask {
		answer.Unready, answer.Body = c.unready, slices.Clone(answer.Body)
		answer.Append(p[:0])
	}
	return n, err
}

func (c catchingUp) Write(p []byte) (int, error) {
	if packet, _ := datagram.Parse(p); packet.Kind == datagram.Opening && c.unready {
		c.knocks.Add(1)
	}
	return c.Conn.Write(p)
}

func TestAWalletPassesOverDoorsThatCatchUpUnlessAllDo(t *testing.T) {
	w := newRig(t, oneEach, alone).newPhone()
	const none = -1
	for _, ready := range []int{0, 4, none} {
		w.await("a visit has knocked at a door that catches up only if all do", func() bool { // a starved one is passed too
			var knocks atomic.Int32
			options := client.Options{Holder: &w.key, Timeout: rigPatience}
			options.DialUDP = func(ctx context.Context, operator int, address string) (net.Conn, error) {
				socket, err := transport.DialUDP(ctx, address)
				return catchingUp{socket, operator != ready, &knocks}, err
			}
			c := try.Value(client.New(w.net, w.token, options))
			defer c.Close()
			w.poll(c)
			return (knocks.Load() > 0) == (ready == none)
		})
	}
}
