package tracing

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

type outcomeCase struct {
	Name, Want  string
	Kind, Trade string // of a movement
	Unused      bool
	Terms       [2]byte
}

var movementKinds = map[string]movement.Kind{
	"paid": movement.Paid, "refused": movement.Refused, "offered": movement.Offered, "gave": movement.Gave,
	"got": movement.Got, "released": movement.Released, "refunded": movement.Refunded, "received": movement.Received,
}

func (c *outcomeCase) decision() (api.Kind, api.Outcome) {
	m := movement.Movement{Kind: movementKinds[c.Kind]}
	if c.Trade != "" {
		m.Trade = &slip.Trade{Taker: c.Trade == "taker"}
	}
	return decisionIn(&m)
}

var outcomeRules = map[string]func(*outcomeCase) string{
	"verdict": func(c *outcomeCase) string {
		names := map[api.Kind]string{api.KindPlain: "payment", api.KindOffer: "offer", api.KindTake: "take"}
		if kind, outcome := c.decision(); outcome != api.InDoubt {
			return fmt.Sprint(outcome, " ", names[kind])
		}
		return "none"
	},
	"cancel": func(c *outcomeCase) string {
		kind, outcome := c.decision()
		if why := WhyNoOffer(kind, outcome == api.Saved, c.Unused); why != "" {
			return "refused: " + why
		}
		return "saved"
	},
	"terms": func(c *outcomeCase) string {
		full := func(b byte) format.Hash { return format.Hash(slices.Repeat([]byte{b}, len(format.Hash{}))) }
		return fmt.Sprint(keyed.Match(full(c.Terms[0]), full(c.Terms[1])))
	},
}

func TestTheVectorsOfOutcomes(t *testing.T) {
	var lists map[string][]outcomeCase
	try.OK(t, json.Unmarshal(try.Value(os.ReadFile("../../../testdata/vectors/outcomes.json")), &lists))
	for list, decide := range outcomeRules {
		if len(lists[list]) == 0 {
			t.Errorf("there are no cases of %s", list)
		}
		for _, c := range lists[list] {
			if got := decide(&c); got != c.Want {
				t.Errorf("%s: %s: got %q, want %q", list, c.Name, got, c.Want)
			}
		}
	}
}
