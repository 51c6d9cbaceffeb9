package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/desk"
)

// The dead writer's counter is ahead of the standby's, and the time passes it while the standby claims.
func TestAWriterGetsPastADeadOneWhoseClockWasALittleAhead(t *testing.T) {
	const ahead = 10 * time.Millisecond
	s, n := five(t)
	key := s.NewKey()
	dead := s.desk(key, desk.Config{}, 0)
	dead.Skew = time.Second + ahead
	began := s.Now
	s.paid(dead, "first")
	dead.Kill()
	s.Run(began + time.Second - s.Now)
	each((*sim.Node).Pause, n...)
	standby := s.desk(key, desk.Config{}, 0)
	standby.Do(standby.Core.Claim)
	s.Run(2 * ahead)
	each((*sim.Node).Resume, n...)
	s.paid(standby, "second")
}
