package datagram

import (
	"cmp"
	"time"
)

const (
	// Span is how many pieces may be written and not yet read by the other end. It bounds each end's memory.
	Span = 32
	// ackDelay is how long an Ack waits for a datagram that would carry it anyway. Most visits end sooner.
	ackDelay = 400 * time.Millisecond

	// WalletQuiet is how long a wallet keeps a visit in which nothing comes. No datagram only keeps one alive.
	WalletQuiet = 8 * time.Second
	// NodeQuiet is the same for a node, which so frees the visit of a wallet whose End was lost.
	NodeQuiet = 12 * time.Second
)

// A Stream is one end of a visit. Its times are of any one clock, and above zero.
//
// After each Write, Read or Take, and at the time that Due returns, send all that Next has.
type Stream struct {
	sender
	receiver
	active time.Duration
}

// NewStream returns an end that begins now. The round trip is 0 if it is not known.
func NewStream(now, roundTrip time.Duration) Stream {
	return Stream{sender: sender{window: firstWindow, threshold: Span, roundTrip: roundTrip}, active: now}
}

// Take takes a datagram of the other end, and does not keep it. Only Opening, Data and Ack mean anything here.
func (s *Stream) Take(p *Packet, now time.Duration) {
	if p.Kind != Opening && p.Kind != Data && p.Kind != Ack {
		return
	}
	s.active = now
	s.acknowledge(p.Next, p.Held, now)
	if p.Kind != Ack {
		s.receive(p, now)
	}
}

// Next returns a datagram to send now, if there is one. It lacks the visit's ID, cookie and direction.
func (s *Stream) Next(now time.Duration) (p Packet, ok bool) {
	idle := s.resendAt == 0
	p, ok = s.nextPiece(now)
	if ok && idle {
		s.active = now
	}
	held := s.heldBits()
	if !ok {
		if s.ackAt == 0 || now < s.ackAt {
			return p, false
		}
		p = Packet{Kind: Ack, Held: held}
	}
	p.Next = s.unread
	if p.Held == held { // a piece cannot tell of those that wait behind a gap
		s.ackAt = 0
	}
	return p, true
}

// Moved follows a change of the wallet's address, which has lost all that was on its way.
func (s *Stream) Moved(now time.Duration) {
	s.loseAll()
	s.owe(now)
}

// Due returns when Next may have more, or else when the visit will have been quiet for this long.
func (s *Stream) Due(quiet time.Duration) time.Duration {
	end := s.active + quiet
	return min(end, cmp.Or(s.ackAt, end), cmp.Or(s.resendAt, end))
}

// Quiet returns how long it is since anything came, or since this end began to wait for that.
func (s *Stream) Quiet(now time.Duration) time.Duration { return now - s.active }
