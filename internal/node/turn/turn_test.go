package turn

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/protocol"
)

// A clock is a Machine that only tells the time.
type clock struct {
	Machine
	now time.Duration
}

func (c *clock) Now() time.Duration { return c.now }
func (*clock) Wake()                {}

func TestSlowTasksLeaveEachTurnTimeForMail(t *testing.T) {
	machine := new(clock)
	turns := New(nil, machine)
	for range 3 {
		turns.Post(func(*protocol.Core) { machine.now += time.Second })
	}
	for turn := range time.Duration(3) {
		if left := turns.takeTasks(); machine.now != (turn+1)*time.Second || left != (turn < 2) {
			t.Fatalf("turn %d ended at %v, and said %v of tasks that are left", turn, machine.now, left)
		}
	}
}
