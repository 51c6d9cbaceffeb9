package wire

import (
	"strings"
	"testing"
)

func TestEveryEarlierNodesRefusalSaysOnceWhoMustUpgrade(t *testing.T) {
	for _, said := range []string{
		"this node speaks version 1 of the protocol, not 3",
		"this node speaks versions 1 to 2 of the clients' protocol, not 3: its operator must upgrade it",
	} {
		refusal, _, err := ReadDismissal(Dismissal(Problemf(Invalid, "%s", said), nil))
		if err != nil || strings.Count(refusal.Detail, "must upgrade it") != 1 {
			t.Errorf("got %v, %v", refusal, err)
		}
	}
}
