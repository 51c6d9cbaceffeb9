package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"noterelay.example/noterelay/internal/format/datagram"
	"noterelay.example/noterelay/internal/format/door"
)

// ErrQuiet ends a visit in datagrams in which nothing has come for some seconds.
var ErrQuiet = errors.New("nothing has come for too long")

// DialUDP returns a socket for NewDatagrams. It sends nothing.
func DialUDP(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "udp", addr)
}

// Datagrams is a wallet's end of a visit over UDP. Once it has been shown the card it is a stream, as for Knock.
// One goroutine may Write while another Reads, and only a Read takes in the Acks that a long Write waits for.
type Datagrams struct {
	net.Conn
	id    datagram.ID
	began time.Time
	in    [datagram.MaxSize + 1]byte // the reader's
	told  Outlook

	mu      sync.Mutex
	room    sync.Cond
	out     []byte
	cookie  datagram.Cookie
	stream  datagram.Stream
	begun   bool  // it has written, so the node may have a visit to end
	heard   bool  // from the node's stream
	failure error // once it has ended
	alarm   *time.Timer
	rings   time.Duration // when that does, or 0 once it has
}

// NewDatagrams takes over a socket each of whose reads and writes is one datagram.
func NewDatagrams(socket net.Conn) *Datagrams {
	d := &Datagrams{Conn: socket, began: time.Now(), out: make([]byte, 0, datagram.MaxSize)}
	d.room.L = &d.mu
	_, _ = rand.Read(d.id[:]) // documented never to fail
	return d
}

func (d *Datagrams) now() time.Duration { return max(time.Since(d.began), 1) }

// Ask sends the first datagram, which is never repeated. It names the door's key that the wallet knows, if any.
// A full one is as large as any datagram, so its answer shows that the path carries those.
func (d *Datagrams) Ask(known door.ID, full, onlyReads bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	size := datagram.AskSize
	if full {
		size = datagram.MaxSize
	}
	body := make([]byte, size-datagram.HeadSize)
	if n := copy(body, known[:]); onlyReads {
		body[n] = datagram.OnlyReads
	}
	return d.send(&datagram.Packet{Kind: datagram.Ask, Body: body})
}

// Shown waits for the answer to Ask.
func (d *Datagrams) Shown() (*door.Shown, error) {
	for {
		p, err := d.receive()
		if err != nil {
			return nil, err
		}
		if p.Kind != datagram.Ask {
			continue
		}
		d.mu.Lock()
		d.cookie, d.stream = p.Cookie, datagram.NewStream(d.now(), d.now())
		d.mu.Unlock()
		d.told = Outlook{time.Duration(p.Usual) * time.Millisecond, p.Unready}
		shown, err := door.ReadShown(p.Body)
		if shown == nil && err == nil {
			err = door.ErrMalformed
		}
		return shown, err
	}
}

// An Outlook is what a node tells a wallet before its visit. Nothing proves it.
type Outlook struct {
	Usual   time.Duration // that its requests have lately taken, so that the wallet waits as long
	Unready bool          // it is catching up, so another operator would serve sooner
}

// Outlook returns what came with the answer to Ask.
func (d *Datagrams) Outlook() Outlook { return d.told }

// receive waits for a datagram of this visit.
func (d *Datagrams) receive() (datagram.Packet, error) {
	for {
		n, err := d.Conn.Read(d.in[:])
		if errors.Is(err, syscall.EMSGSIZE) { // the path is narrow, and the system will cut the next try into fragments
			continue
		}
		if p, ok := datagram.Parse(d.in[:n]); err != nil || ok && p.FromNode && p.ID == d.id {
			return p, err
		}
	}
}

func (d *Datagrams) send(p *datagram.Packet) error {
	p.ID, p.Cookie = d.id, d.cookie
	if p.Kind == datagram.Data && !d.heard {
		p.Kind = datagram.Opening
	}
	_, err := d.Conn.Write(p.Append(d.out))
	return err
}

func (d *Datagrams) Read(p []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for {
		n := d.stream.Read(p, d.now())
		d.flush()
		if n > 0 {
			return n, nil
		}
		if d.failure != nil {
			return 0, d.failure
		}
		d.mu.Unlock()
		packet, err := d.receive()
		d.mu.Lock()
		d.take(&packet, err)
	}
}

func (d *Datagrams) take(p *datagram.Packet, err error) {
	switch {
	case err != nil:
		d.end(err)
	case p.Kind == datagram.End:
		d.begun = false
		d.end(io.EOF)
	case p.Kind == datagram.Moved && p.Cookie != d.cookie:
		d.cookie = p.Cookie
		d.stream.Moved(d.now())
	case p.Kind == datagram.Data || p.Kind == datagram.Ack:
		d.heard = true
		d.stream.Take(p, d.now())
		d.room.Signal()
	}
}

func (d *Datagrams) Write(p []byte) (n int, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.failure == nil {
		d.begun = true
		n += d.stream.Write(p[n:])
		d.flush()
		if n == len(p) {
			return n, nil
		}
		d.room.Wait()
	}
	return n, d.failure
}

// flush sends what is due, and sets the alarm for the rest.
func (d *Datagrams) flush() {
	if d.failure != nil {
		return
	}
	now := d.now()
	for p, ok := d.stream.Next(now); ok; p, ok = d.stream.Next(now) {
		if err := d.send(&p); errors.Is(err, syscall.ECONNREFUSED) { // which the reader will now not be told
			d.end(err)
			return
		}
	}
	switch due := d.stream.Due(datagram.WalletQuiet); {
	case d.alarm == nil:
		d.rings, d.alarm = due, time.AfterFunc(due-now, d.ring)
	case d.rings == 0 || due < d.rings:
		d.rings = due
		d.alarm.Reset(due - now)
	}
}

func (d *Datagrams) ring() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rings = 0
	if d.stream.Quiet(d.now()) >= datagram.WalletQuiet {
		d.end(ErrQuiet)
	}
	d.flush()
}

func (d *Datagrams) end(cause error) {
	if d.failure != nil {
		return
	}
	d.failure = cause
	if d.begun {
		_ = d.send(&datagram.Packet{Kind: datagram.End}) // if that is lost, the node waits for NodeQuiet
	}
	if d.alarm != nil {
		d.alarm.Stop()
	}
	_ = d.Conn.Close()
	d.room.Broadcast()
}

// Close tells the node, and does not wait.
func (d *Datagrams) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.end(net.ErrClosed)
	return nil
}

// SyscallConn returns that of its socket.
func (d *Datagrams) SyscallConn() (syscall.RawConn, error) {
	if socket, direct := d.Conn.(syscall.Conn); direct {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
