package watch

import (
	"errors"
	"fmt"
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

func TestStatusNamesEachTellersTreasuryIfThereAreSeveral(t *testing.T) {
	first, second := format.Hash{1}, format.Hash{2}
	network := &format.Network{Tellers: map[format.Hash][]format.Address{first: {{3}, {4}}}}
	row := func(number int, teller format.Address) string {
		return fmt.Sprintf("%d\tunknown\t%v\n", number, teller)
	}
	const titles = "\nTELLER\tOLDEST ORDER\tADDRESS\n"
	alone := titles + row(0, format.Address{3}) + row(1, format.Address{4})
	if got := listTellers(outlook.Tellers(network, nil)); got != alone {
		t.Errorf("one treasury's tellers are:\n%s", got)
	}
	network.Tellers[second] = []format.Address{{5}}
	both := fmt.Sprintf("\nTreasury %v:%s\nTreasury %v:%s", first, alone, second, titles+row(0, format.Address{5}))
	if got := listTellers(outlook.Tellers(network, nil)); got != both {
		t.Errorf("two treasuries' tellers are:\n%s", got)
	}
}
