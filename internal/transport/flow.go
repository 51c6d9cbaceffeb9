//go:build linux

package transport

import (
	"io"
	"time"

	"noterelay.example/noterelay/internal/format/datagram"
)

// A flow is a node's end of a visit in datagrams, as a line's carrier.
type flow struct {
	hatch  *hatch
	line   *line
	id     datagram.ID
	route  route // whose far end is proved
	stream datagram.Stream

	stirred bool // its hatch will flush it
	left    bool // its wallet has
	alarm   *time.Timer
	rings   time.Duration // when that does, or 0 once it has
}

func (f *flow) begin(l *line) error {
	f.line, f.hatch.flows[f.id] = l, f
	f.stir()
	return nil
}

func (f *flow) stir() {
	if !f.stirred {
		f.stirred, f.hatch.stirred = true, append(f.hatch.stirred, f)
	}
}

// watch has little to do, since each datagram has the line visited.
func (f *flow) watch(reads, _ bool) {
	if reads && f.stream.Readable() {
		f.line.visitAgain()
	}
}

// closeWrite has nothing to do, since a wallet of this kind hangs up by itself.
func (*flow) closeWrite() {}

func (f *flow) take(p *datagram.Packet) {
	if p.Kind == datagram.End {
		f.left = true
		f.line.end(io.EOF)
		return
	}
	f.stream.Take(p, f.hatch.now())
	f.stir()
	f.line.readable = true
	f.line.visit()
}

func (f *flow) receive(p []byte) (int, error) {
	n := f.stream.Read(p, f.hatch.now())
	if n == 0 {
		return 0, errNoData
	}
	f.stir()
	return n, nil
}

func (f *flow) send(p []byte) (int, error) {
	f.stir()
	return f.stream.Write(p), nil
}

func (f *flow) sendDue() {
	for {
		p, ok := f.stream.Next(f.hatch.now())
		if !ok {
			return
		}
		p.ID = f.id
		f.hatch.send(&p, &f.route)
	}
}

// flush sends what is due, and sets the alarm for the rest.
func (f *flow) flush() {
	f.stirred = false
	if f.line.ended {
		return
	}
	f.sendDue()
	// An alarm that is too early only has this called again, which is cheaper than to move it each time.
	switch due := f.stream.Due(datagram.NodeQuiet); {
	case f.alarm == nil:
		f.rings, f.alarm = due, time.AfterFunc(due-f.hatch.now(), func() { f.line.worker.Post(f.ring) })
	case f.rings == 0 || due < f.rings:
		f.rings = due
		f.alarm.Reset(due - f.hatch.now())
	}
}

func (f *flow) ring() {
	f.rings = 0
	f.stir()
	if f.stream.Quiet(f.hatch.now()) >= datagram.NodeQuiet {
		f.left = true
		f.line.end(ErrQuiet)
	}
}

func (f *flow) close() {
	delete(f.hatch.flows, f.id)
	if f.alarm != nil {
		f.alarm.Stop()
	}
	if !f.left {
		f.sendDue()
		f.hatch.send(&datagram.Packet{Kind: datagram.End, ID: f.id}, &f.route)
	}
}
