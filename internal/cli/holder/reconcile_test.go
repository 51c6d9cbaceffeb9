package holder

import (
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
)

func TestOnlyATellerIsWarnedOfOneLegBeforeAndAfterItGivesUp(t *testing.T) {
	for _, risks := range []bool{false, true} {
		done := &client.Reconciled{Needed: true, Unheard: []client.Holder{{Number: 7}}, RisksTrades: risks}
		for _, text := range []string{whomToAsk(client.Address{}, done), describeReconciled(done, false)} {
			if strings.Contains(text, "only one leg") != risks {
				t.Errorf("got %q", text)
			}
		}
	}
}
