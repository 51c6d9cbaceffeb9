package holder

import (
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
)

func TestOnlyATellerIsToldOfHeldOffersBeforeAndAfterItGivesUp(t *testing.T) {
	for _, holds := range []bool{false, true} {
		done := &client.Reconciled{Needed: true, Unheard: []client.Holder{{Number: 7}}, HoldsOffers: holds}
		for _, text := range []string{whomToAsk(client.Address{}, done), describeReconciled(done, false)} {
			if strings.Contains(text, "keeps the money") != holds {
				t.Errorf("got %q", text)
			}
		}
	}
}
