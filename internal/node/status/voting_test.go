package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
)

func TestAWaitNamesItsOperatorsAndItsPageOfTheRunbook(t *testing.T) {
	operators := make([]format.Operator, 5)
	for i := range operators {
		operators[i] = format.Operator{Name: fmt.Sprint("op", i), Key: format.GenerateKey().Address()}
	}
	net, err := format.NewNetwork("n", 1, operators)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		wait    catchup.Wait
		awaited []int
		section string
	}{
		"a referee is down":     {catchup.Wait{Kind: wire.Unproven, Referees: 0b00110, Quorum: 2, Silent: 0b11100}, []int{2}, "Reboots"},
		"its referees wait too": {catchup.Wait{Kind: wire.Unproven, Referees: 0b00110, Quorum: 2, Silent: 0b11000}, []int{3, 4}, "Reboots"},
		"a power cut":           {catchup.Wait{Kind: wire.Unproven, Silent: 0b10000}, []int{4}, "Power cut"},
		"a lost disk":           {catchup.Wait{Kind: wire.Bad, Bad: 0b00010, Silent: 0b10000}, []int{4}, "Lost disk"},
		"a copy is withheld":    {catchup.Wait{Kind: wire.Unproven, Withholding: 0b10000}, []int{4}, "A silent node"},
		"three lost disks":      {catchup.Wait{Kind: wire.Bad, Bad: 0b00110}, []int{1, 2, 3, 4}, "Too many old disks"},
	} {
		got := describeWait(net, 0, &c.wait)
		if !slices.Equal(got.For, c.awaited) || !strings.Contains(got.Text, fmt.Sprint("op", c.awaited[0])) || !strings.Contains(got.Advice, c.section) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
