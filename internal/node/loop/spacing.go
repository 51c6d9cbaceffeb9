package loop

import (
	"time"
)

// A round costs an fsync, a signature and a write to each peer, however little
// it holds. So a busy node spaces its rounds out, and a quiet one never waits.
const (
	roundSpacing  = 2500 * time.Microsecond
	widestSpacing = 10 * time.Millisecond
	roundBurst    = 16 // rounds that a quiet spell saves up
)

// A spacing says when the next round may close.
type spacing struct{ next, every time.Duration }

func (s *spacing) due(now time.Duration) bool { return now >= s.next }

// closed takes the time of a round, and how long the peers' answers spend in queues. While they
// do, a longer wait for the next round adds little, and the CPU that it saves shortens those queues.
func (s *spacing) closed(now, backlog time.Duration) {
	s.every = min(max(roundSpacing, backlog/4), widestSpacing)
	s.next = max(s.next, now-roundBurst*roundSpacing) + s.every
}

// ahead is how long writes gather before they are sent ahead of their round, since each sending costs a write to every peer.
func (s *spacing) ahead() time.Duration { return max(s.every, roundSpacing) / 2 }
