package retry

import (
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

const ms = time.Millisecond

func problem(reason wire.Reason) error {
	return fmt.Errorf("wrapped: %w", &wire.Problem{Reason: reason})
}

// These are the cases that only the Go client meets. The rest are in testdata/vectors/flow.json.
func TestDecide(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		Situation
		want Action
	}{
		"a resend that was asked for": {Situation{Age: 10 * ms, ResendEvery: 10 * ms}, Resend},
		"none at a busy operator":     {Situation{Age: 2 * second, Busy: true, ResendEvery: ms}, Wait},
		"silence, under a long poll":  {Situation{Kind: LongPoll, Age: 500 * ms, Silent: true}, Leave},
		"a late page of history":      {Situation{Kind: History, Age: RaceAfter}, Race},
		"a long poll that waits":      {Situation{Kind: LongPoll, Age: wire.FetchWait, Unserved: wire.FetchWait}, Wait},
		"a long poll that is overdue": {Situation{Kind: LongPoll, Age: wire.FetchWait + second, Unserved: wire.FetchWait}, Leave},
		"a long poll, when outdone":   {Situation{Kind: LongPoll, Age: second, Outdone: true}, Wait},
		"a problem that is wrapped":   {Situation{Failure: problem(wire.MailboxFull)}, Pause},
	} {
		c.Patience, c.Timeout = max(c.Patience, 25*ms), 5*second
		if got := Decide(c.Situation); got != c.want {
			t.Errorf("%s: got action %d, want %d", name, got, c.want)
		}
	}
}

func TestPagesFitTheLine(t *testing.T) {
	for bytesPerSecond, want := range map[int]int{1 << 10: SmallestPage, 125_000: 125_000, 1 << 30: wire.MaxPageBytes} {
		var size PageSize
		for range 4 {
			size.Observe(size.Bytes(), time.Duration(size.Bytes())*time.Second/time.Duration(bytesPerSecond))
		}
		if size.Bytes() != want {
			t.Errorf("at %d bytes a second it asks for %d, not %d", bytesPerSecond, size.Bytes(), want)
		}
	}
}

func TestALeisurelyPageGrowsWithTheDistanceAndNotWithAQueue(t *testing.T) {
	for quickest, want := range map[time.Duration]int{ms: 512 << 10, 45 * ms: 2 << 20, 200 * ms: wire.MaxPageBytes} {
		var size PageSize
		size.Observe(size.Bytes(), quickest)
		for range 4 {
			size.Observe(size.Bytes(), 200*ms)
		}
		if size.Leisurely() != want {
			t.Errorf("%v away it asks for %d bytes, not %d", quickest, size.Leisurely(), want)
		}
	}
}

func TestABacklogRestsOnlyForAQueue(t *testing.T) {
	for waits, want := range map[time.Duration]time.Duration{10 * ms: 0, 100 * ms: 200 * ms, time.Minute: 500 * ms} {
		if got := RestBeforePage(waits); got != want {
			t.Errorf("where work waits %v it rests %v, not %v", waits, got, want)
		}
	}
}
