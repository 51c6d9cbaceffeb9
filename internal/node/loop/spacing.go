package loop

import (
	"time"
)

// A round costs an fsync, a signature and a write to each peer, however little
// it holds. So a busy node spaces its rounds out, and a quiet one never waits.
const (
	roundBurst = 16 // rounds that a quiet spell saves up
)

// A spacing says when the next round may close.
type spacing struct{ next time.Duration }

func (s *spacing) due(now time.Duration) bool { return now >= s.next }

func (s *spacing) closed(now time.Duration) {
	s.next = max(s.next, now-roundBurst*roundSpacing) + roundSpacing
}
