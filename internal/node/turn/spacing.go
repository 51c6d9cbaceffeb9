package turn

import "time"

// A round costs an fsync, a signature and a write to each peer, however little
// it holds. So a busy node spaces its rounds out, and a quiet one never waits.
const (
	roundExtra = 1500 * time.Microsecond // that a round gathers for, beyond a tick
	roundBurst = 16                      // rounds that a quiet spell saves up
)

// A spacing says when the next round may close.
type spacing struct{ next time.Duration }

func (s *spacing) due(now time.Duration) bool { return now >= s.next }

func (s *spacing) closed(now, gap time.Duration) {
	s.next = max(s.next, now-roundBurst*gap) + gap
}

func (t *Turns) roundGap() time.Duration { return t.machine.Tick() + roundExtra }
