package vectors

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A flowCase has the inputs of any of the decisions.
type flowCase struct {
	Name, Kind string
	Want       any

	Size, WaitMs                                         uint32
	Load, Earlier                                        int
	Reason                                               wire.Reason
	QueuedMs, DelayMs, OtherMs                           wire.Millis
	AgeMs, PatienceMs, UnservedMs, LastedMs              wire.Millis
	Wary, Silent, Busy, Outdone, MayHedge, BusyElsewhere bool
}

var actionNames = map[retry.Action]string{
	retry.Wait: "wait", retry.Hedge: "hedge", retry.Leave: "leave", retry.Hold: "hold", retry.Pause: "pause", retry.Stop: "stop",
}

func (c *flowCase) decide(failure error) any {
	return actionNames[retry.Decide(retry.Situation{
		Kind:    map[string]retry.Kind{"chain": retry.Chain, "read": retry.Read}[c.Kind],
		Failure: failure, Age: c.AgeMs.Duration(), Earlier: c.Earlier,
		Patience: cmp.Or(c.PatienceMs, 25).Duration(), Unserved: c.UnservedMs.Duration(), Timeout: 5 * time.Second,
		Silent: c.Silent, Busy: c.Busy, Outdone: c.Outdone, MayHedge: c.MayHedge,
		Lasted: c.LastedMs.Duration(), BusyElsewhere: c.BusyElsewhere,
	})]
}

var decisions = map[string]func(*flowCase) any{
	"room": func(c *flowCase) any {
		class := map[string]wire.Class{"read": wire.ReadClass}[c.Kind]
		var grant wire.Grant
		grant.Windows[class], grant.Queued[class] = c.Size, c.QueuedMs
		return float64(retry.Room(&grant, class, c.Load, c.Wary))
	},
	"outdone":    func(c *flowCase) any { return retry.Outdone(c.DelayMs.Duration(), c.OtherMs.Duration()) },
	"unanswered": func(c *flowCase) any { return c.decide(nil) },
	"failure": func(c *flowCase) any {
		if c.Reason == 0 {
			return c.decide(errors.New("the connection was lost"))
		}
		return c.decide(&wire.Problem{Reason: c.Reason, WaitMs: c.WaitMs})
	},
}

func TestFlow(t *testing.T) {
	var lists map[string][]flowCase
	must(json.Unmarshal(try.Value(os.ReadFile(filepath.Join("..", "..", "testdata", "vectors", "flow.json"))), &lists))
	for list, decide := range decisions {
		if len(lists[list]) == 0 {
			t.Errorf("there are no cases of %s", list)
		}
		for _, c := range lists[list] {
			if got := decide(&c); got != c.Want {
				t.Errorf("%s: %s: got %v, want %v", list, c.Name, got, c.Want)
			}
		}
	}
}
