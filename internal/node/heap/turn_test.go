package heap

import (
	"testing"
	"time"
)

func TestOperatorsTurnsFollowEachOtherAndNeverOverlap(t *testing.T) {
	const operators = 5
	for _, offset := range []time.Duration{0, time.Millisecond, turnLength, 999 * time.Millisecond} {
		now := time.Unix(1_800_000_000, 0).Add(offset)
		for operator := range operators {
			wait := Turn{operator, operators}.until(now)
			inRound := time.Duration(now.Add(wait).Nanosecond())
			if wait <= 0 || wait > operators*turnLength || inRound != time.Duration(operator)*turnLength {
				t.Errorf("at %v, operator %d waits %v", offset, operator, wait)
			}
			if got := (Turn{operator, operators}).isAt(now); got != (operator == int(offset/turnLength)) {
				t.Errorf("at %v, it is the turn of operator %d: %t", offset, operator, got)
			}
		}
	}
}

func TestAHeapIsCollectedInTheLastTurnThatItHasRoomFor(t *testing.T) {
	const room = 600
	for _, c := range []struct {
		garbage, lately int64
		want            bool
	}{
		{garbage: 590, lately: 0, want: false},
		{garbage: 570, lately: 10, want: true},
		{garbage: 320, lately: 160, want: false},
		{garbage: 480, lately: 160, want: true},
		{garbage: 100, lately: 900, want: false},
	} {
		if got := due(c.garbage, room, c.lately); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
