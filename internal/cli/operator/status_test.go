package operator

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestStatusTellsNobodyToStartANodeThatRuns(t *testing.T) {
	var cards []format.Operator
	for _, name := range []string{"waiting", "old", "down"} {
		cards = append(cards, format.Operator{Name: name, Key: client.GenerateKey().Address()})
	}
	report := networkReport{network: try.Value(format.NewNetwork("test", 1, cards)), Refusals: outlook.Refusals{NoMajority: 1}}
	for i, err := range []error{nil, wire.CheckClientVersion(wire.ClientVersion + 1), errors.New("connection refused")} {
		report.operators = append(report.operators, reportOf(report.network, client.OperatorStatus{Operator: i, Err: err}))
	}
	text := report.describe("")
	for _, want := range []string{"start their nodes: down.", "until they are upgraded: old."} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func TestStatusSaysWhenOnlyAFewOperatorsCountSoManyNotes(t *testing.T) {
	var cards []format.Operator
	for _, name := range []string{"first", "stale", "last"} {
		cards = append(cards, format.Operator{Name: name, Key: client.GenerateKey().Address()})
	}
	for want, depths := range map[string][]uint64{"9 waiting at stale, and fewer at most operators\n": {0, 9, 0}, "9 waiting\n": {9, 9, 0}} {
		report := networkReport{network: try.Value(format.NewNetwork("test", 1, cards))}
		for i, depth := range depths {
			report.operators = append(report.operators, operatorReport{Operator: i, Name: cards[i].Name, Voting: true, Deepest: depth})
		}
		if text := report.describe(""); !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}
