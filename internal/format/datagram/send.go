package datagram

import (
	"slices"
	"time"
)

const (
	// firstWindow is how many pieces may be on their way at first, as in RFC 6928.
	firstWindow = 10
	// promptEvery is how many pieces share an Ack, while the window holds their sender back.
	promptEvery = 8

	// These bound the wait for an Ack, besides the ackDelay of one that is not prompt.
	firstTimeout   = 200 * time.Millisecond // while no round trip is known
	leastTimeout   = 30 * time.Millisecond
	longestTimeout = 4 * time.Second
)

// A sender repeats pieces until they are read. Its window grows and shrinks as TCP Reno's does.
type sender struct {
	oldest uint16  // the number of out[0]
	out    []piece // at most Span

	window, threshold, growth int
	sends                     uint64 // counts them, and so orders them
	arrived                   uint64 // the latest send that surely has
	shrunk                    uint64 // the latest send when the window last did

	roundTrip time.Duration // smoothed, or 0
	timeouts  int           // since a piece last arrived at its first try
	resendAt  time.Duration // or 0 if nothing awaits an Ack
}

type state uint8

const (
	due    state = iota // to be sent, or sent again
	flying              // on its way
	held                // by the other end, which has not read it
)

type piece struct {
	body        []byte
	state       state
	prompt      bool
	first, last uint64        // of its sends; 0 until then
	sent        time.Duration // last
}

// Write takes as much of p as there is room for.
func (s *sender) Write(p []byte) (n int) {
	for n < len(p) && s.Writable() {
		if !s.lastHasRoom() {
			s.out = append(s.out, piece{})
		}
		last := &s.out[len(s.out)-1]
		part := min(len(p)-n, MaxPiece-len(last.body))
		last.body, n = append(last.body, p[n:n+part]...), n+part
	}
	return n
}

// Writable reports whether Write takes anything.
func (s *sender) Writable() bool { return len(s.out) < Span || s.lastHasRoom() }

func (s *sender) lastHasRoom() bool {
	last := len(s.out) - 1
	return last >= 0 && s.out[last].first == 0 && len(s.out[last].body) < MaxPiece
}

func (s *sender) loseAll() {
	for i := range s.out {
		if s.out[i].state == flying {
			s.out[i].state = due
		}
	}
}

func (s *sender) nextPiece(now time.Duration) (_ Packet, ok bool) {
	if s.resendAt != 0 && now >= s.resendAt {
		s.shrink()
		s.loseAll()
		s.out[0].state = due // even if it is held, since the Ack that says it was read may be lost
		s.window, s.timeouts, s.resendAt = 1, s.timeouts+1, now+longestTimeout
	}
	var count [held + 1]int
	for i := range s.out {
		count[s.out[i].state]++
	}
	sendable := min(count[due], s.window-count[flying])
	if sendable <= 0 {
		return Packet{}, false
	}
	i := slices.IndexFunc(s.out, func(p piece) bool { return p.state == due })
	p := &s.out[i]
	s.sends++
	p.prompt = p.first != 0 || len(s.out) >= s.window && (sendable == 1 || s.sends%promptEvery == 0)
	if p.first == 0 {
		p.first = s.sends
	}
	p.state, p.last, p.sent = flying, s.sends, now
	if at := now + s.timeout(p.prompt); s.resendAt == 0 || at < s.resendAt {
		s.resendAt = at
	}
	return Packet{Kind: Data, Prompt: p.prompt, Number: s.oldest + uint16(i), Body: p.body}, true
}

func (s *sender) timeout(prompt bool) time.Duration {
	wait := firstTimeout
	if s.roundTrip != 0 {
		wait = max(3*s.roundTrip, leastTimeout)
	}
	if s.timeouts > 0 {
		wait = max(wait, firstTimeout) << min(s.timeouts, 8)
	}
	if !prompt {
		wait += ackDelay
	}
	return min(wait, longestTimeout)
}

// acknowledge takes the other end's word on what it has read, and on what else it holds.
func (s *sender) acknowledge(next uint16, holds uint32, now time.Duration) {
	read := int(next - s.oldest)
	if read > len(s.out) || read > 0 && s.out[read-1].first == 0 { // it is out of date, or false
		return
	}
	progress := read > 0
	for i := range s.out {
		if p := &s.out[i]; p.state != held && p.first != 0 && (i < read || holds>>(i-read)&1 == 1) {
			s.confirm(p, now)
			progress = true
		}
	}
	if !progress {
		return
	}
	s.out, s.oldest = slices.Delete(s.out, 0, read), next
	prompt := false
	for i := range s.out {
		p := &s.out[i]
		if p.state == flying && p.last < s.arrived { // a later one has overtaken it
			p.state = due
			if p.last > s.shrunk {
				s.shrink()
			}
		}
		prompt = prompt || p.state == flying && p.prompt
	}
	s.resendAt = 0
	if len(s.out) > 0 && s.out[0].first != 0 {
		s.resendAt = now + s.timeout(prompt)
	}
}

// confirm follows the news that a piece has arrived. If it was repeated, nobody knows which of its sends did.
func (s *sender) confirm(p *piece, now time.Duration) {
	p.state, s.arrived = held, max(s.arrived, p.first)
	if p.first == p.last {
		s.timeouts = 0
		if took := max(now-p.sent, 1); p.prompt && s.roundTrip == 0 {
			s.roundTrip = took
		} else if p.prompt {
			s.roundTrip += (took - s.roundTrip) / 4
		}
	}
	s.growth++
	if s.window < s.threshold || s.growth >= s.window {
		s.window, s.growth = min(s.window+1, Span), 0
	}
}

func (s *sender) shrink() {
	s.threshold = max(s.window/2, 2)
	s.window, s.growth, s.shrunk = s.threshold, 0, s.sends
}
