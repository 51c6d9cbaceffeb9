package datagram

import (
	"cmp"
	"slices"
	"time"
)

// A receiver puts pieces in order. It counts one as acknowledged only once it is read, which holds a fast sender back.
type receiver struct {
	unread uint16        // the number of in[0]
	in     []arrival     // at most Span
	ackAt  time.Duration // or 0 if none is owed
}

type arrival struct {
	rest   []byte // nil until it has come
	prompt bool
}

func (r *receiver) owe(by time.Duration) { r.ackAt = min(by, cmp.Or(r.ackAt, by)) }

func (r *receiver) receive(p *Packet, now time.Duration) {
	i := int(p.Number - r.unread)
	if i >= Span || i < len(r.in) && r.in[i].rest != nil { // a copy, so the Ack may have been lost
		r.owe(now)
		return
	}
	for len(r.in) <= i {
		r.in = append(r.in, arrival{})
	}
	r.in[i] = arrival{slices.Clone(p.Body), p.Prompt}
	r.owe(now + ackDelay)
	if slices.ContainsFunc(r.in, func(a arrival) bool { return a.rest == nil }) { // one may be lost
		r.owe(now)
	}
}

// Readable reports whether Read has anything.
func (r *receiver) Readable() bool { return len(r.in) > 0 && r.in[0].rest != nil }

// Read fills p with as much as has come in order.
func (r *receiver) Read(p []byte, now time.Duration) (n int) {
	for n < len(p) && r.Readable() {
		first := &r.in[0]
		copied := copy(p[n:], first.rest)
		n, first.rest = n+copied, first.rest[copied:]
		if len(first.rest) > 0 {
			break
		}
		r.owe(now + ackDelay)
		if first.prompt {
			r.owe(now)
		}
		r.in, r.unread = slices.Delete(r.in, 0, 1), r.unread+1
	}
	return n
}

func (r *receiver) heldBits() (bits uint32) {
	for i, a := range r.in {
		if a.rest != nil {
			bits |= 1 << i
		}
	}
	return bits
}
