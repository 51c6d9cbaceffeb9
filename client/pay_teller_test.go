package client_test

import (
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format/slip"
)

func TestALoneKeyPaysNoTellerThatItKnows(t *testing.T) {
	w := newWorld(t, withWeb)
	teller, payer := newTreasury(w, 1).tellers[0], w.funded(100)
	w.refuses(payer, usd(teller, 5), slip.PayeeIsTeller)
	if answer := w.newDevice().ask("pay", payer, "tip", usd(teller, 5)); answer.Outcome != "refused" || !strings.Contains(answer.Reason, "a teller's") {
		t.Errorf("TypeScript says %+v", answer)
	}
	w.expectBalance(payer, 100)
}
