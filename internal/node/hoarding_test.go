package node_test

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/transport"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestASavedNoteDoesNotKeepTheRestOfItsFrame(t *testing.T) {
	const frames, padding = 32, 16
	r, key := newSoleRig(t, oneEach, alone), format.GenerateKey()
	l, bulk := r.first(0).open(), r.note(key, 256<<10)
	bulk.ID = format.NoteID{} // so that it is declined
	declined, before := &wire.Send{Notes: slices.Repeat([]format.Note{bulk}, padding)}, liveHeap()
	most := int64(0)
	for i := range frames {
		l.claim(key) // notes stay in memory while their owner is at work
		l.write(&wire.Requests{l.request(nil, &wire.Send{Notes: []format.Note{r.note(key, 8)}}), l.request(nil, declined)})
		l.next()
		l.next()
		if i%8 == 7 {
			most = max(most, liveHeap()-before)
		}
	}
	if most > frames*padding*int64(bulk.Size())/2 {
		t.Errorf("%d small notes keep %d MiB", frames, most>>20)
	}
}

func TestDeclinedBytesAreReadOnlyAtTheirTokensPace(t *testing.T) {
	const frames, allowed, credit = 10, 8 << 20, 2 * time.Second // bytes a second, for the poorest token
	r := newSoleRig(t, oneEach, alone)
	l, bulk := r.first(0).openWith(r.token(1)), r.note(format.GenerateKey(), 256<<10)
	bulk.ID = format.NoteID{} // so that it is declined
	declined, began := &wire.Send{Notes: slices.Repeat([]format.Note{bulk}, 16)}, time.Now()
	for range frames {
		_ = as[*wire.Problem](r, l.call(nil, declined)) // for whichever reason
	}
	beforeLast := float64((frames - 1) * format.SizeOf(declined.Notes))
	if took := time.Since(began); beforeLast > 1.05*allowed*(took+credit).Seconds() {
		t.Errorf("the node read %.0f MiB in %v", beforeLast/(1<<20), took)
	}
}

// openNarrow is openWith over a socket whose buffers hold little of a reply.
func (m *machine) openNarrow(token *format.Token) *line {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		failed := raw.Control(func(fd uintptr) {
			err = errors.Join(
				syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10),
				syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400))
		})
		return errors.Join(failed, err)
	}}
	r, server := m.rig, m.Key.Address()
	socket, err := dialer.DialContext(r.Context(), "tcp", m.door())
	r.ok(err)
	conn, err := transport.DialWith(r.Context(), func(context.Context) (net.Conn, error) { return socket, nil }, m.door(), server[:], nil)
	r.ok(err)
	l := r.lineOver(conn)
	l.write(new(r.hello(token, nil)))
	l.challenge = as[*wire.Welcome](r, l.next()).Challenge
	return l
}

func TestClientsThatDoNotReadAreDroppedAndOthersAreNot(t *testing.T) {
	const memory, readers = 320 << 20, 48 // a tenth of that is for unread replies
	r, key := newSoleRig(t, oneEach, alone, func(c *node.Config) { c.Memory = memory }), format.GenerateKey()
	m, token := r.first(0), r.token(50_000)
	honest := m.open()
	for range 16 {
		as[*wire.Receipts](r, honest.send(r.note(key, 250<<10)))
	}
	var stalled []*line
	for range readers {
		l := m.openNarrow(token)
		l.write(&wire.Requests{l.request(l.login(key), &wire.Fetch{})})
		stalled = append(stalled, l)
		as[*wire.Page](r, honest.insist(honest.login(key), &wire.Fetch{}))
	}
	kept := 0
	for _, l := range stalled {
		l.deadline.Reset(rigPatience)
		if frame, err := l.conn.Read(); err == nil && len(frame) > 1<<20 {
			kept++
		}
	}
	if kept > readers/2 {
		t.Errorf("the node kept %d unread pages of 4 MiB", kept)
	}
}

func TestSilentStrangersDoNotTakeThePeersPlaces(t *testing.T) {
	r := newRig(t, oneEach, alone, func(c *node.Config) { c.Files, c.Loops = 512, 1 })
	for range 128 { // far more than there are places
		_, err := r.first(0).dial(tlsKey(format.GenerateKey()))
		r.ok(err)
	}
}
