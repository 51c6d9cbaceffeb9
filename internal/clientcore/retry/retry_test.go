package retry

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

const ms = time.Millisecond

func problem(reason wire.Reason) error {
	return fmt.Errorf("wrapped: %w", &wire.Problem{Reason: reason})
}

func TestDecide(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		Situation
		want Action
	}{
		"a note in good time":            {Situation{Age: 24 * ms, MayHedge: true}, Wait},
		"a late note":                    {Situation{Age: 25 * ms, MayHedge: true}, Hedge},
		"a late note, with no budget":    {Situation{Age: 900 * ms}, Wait},
		"a late hedge waits twice":       {Situation{Age: 49 * ms, Earlier: 1, MayHedge: true}, Wait},
		"a late note at a busy operator": {Situation{Age: 2 * second, Busy: true, MayHedge: true, ResendEvery: ms, Unserved: 2 * second}, Wait},
		"a resend that was asked for":    {Situation{Age: 10 * ms, ResendEvery: 10 * ms}, Resend},

		"silence":                        {Situation{Age: 30 * ms, Silent: true}, Leave},
		"silence, under a transition":    {Situation{Kind: Chain, Age: 30 * ms, Silent: true}, Leave},
		"silence, under a long poll":     {Situation{Kind: LongPoll, Age: 500 * ms, Silent: true}, Leave},
		"silence at the third operator":  {Situation{Age: 150 * ms, Earlier: 2, Silent: true}, Wait},
		"a stalled operator":             {Situation{Age: second, Unserved: second}, Leave},
		"a slow one that serves others":  {Situation{Age: 2 * second, Unserved: 100 * ms}, Wait},
		"a slow one stalls":              {Situation{Age: 1250 * ms, Unserved: second, Patience: second}, Leave},
		"a late transition":              {Situation{Kind: Chain, Age: 3 * second, Unserved: 3 * second, MayHedge: true}, Wait},
		"an answer that will never come": {Situation{Kind: Chain, Age: 3100 * ms, Busy: true}, Leave},
		"a late read":                    {Situation{Kind: Read, Age: 900 * ms, MayHedge: true}, Wait},
		"a late page of history":         {Situation{Kind: History, Age: RaceAfter}, Race},
		"a long poll that waits":         {Situation{Kind: LongPoll, Age: wire.FetchWait, Unserved: wire.FetchWait}, Wait},
		"a long poll that is overdue":    {Situation{Kind: LongPoll, Age: wire.FetchWait + second, Unserved: wire.FetchWait}, Leave},

		"a lost connection":        {Situation{Failure: errors.New("lost")}, Leave},
		"no majority":              {Situation{Failure: problem(wire.NoMajority)}, Leave},
		"in doubt":                 {Situation{Failure: problem(wire.InDoubt)}, Leave},
		"busy":                     {Situation{Failure: wire.Busy(second, "")}, Hold},
		"over the token's rate":    {Situation{Failure: problem(wire.RateLimited)}, Hold},
		"busy, and serves nothing": {Situation{Failure: wire.Busy(second, ""), Unserved: second}, Leave},
		"busy for a minute":        {Situation{Failure: wire.Busy(time.Minute, "")}, Leave},
		"a full mailbox":           {Situation{Failure: problem(wire.MailboxFull)}, Pause},
		"a gap":                    {Situation{Kind: Chain, Failure: problem(wire.Gap)}, Pause},
		"denied":                   {Situation{Failure: problem(wire.Denied)}, Stop},
		"fenced":                   {Situation{Kind: Chain, Failure: problem(wire.Fenced)}, Stop},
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
