package client_test

import (
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format/slip"
)

func TestALoneKeyPaysNoTellerThatItKnows(t *testing.T) {
	w := newWorld(t, withWeb)
	teller, payer := newTreasury(w, 1).tellers[0], w.funded(100)
	w.refuses(payer, ownUSD(teller, 5), slip.PayeeIsTeller)
	if answer := w.newDevice().ask("pay", payer, "tip", ownUSD(teller, 5)); answer.Outcome != "refused" || !strings.Contains(answer.Reason, "a teller's") {
		t.Errorf("TypeScript says %+v", answer)
	}
	w.expectBalance(payer, 100)
}

func TestALoneKeyPaysNoTellerThatItsNetworkFileLacks(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 1)
	w, teller, payer := tr.distrustful(), tr.tellers[0], tr.funded(100)
	w.refuses(payer, usd(teller, 5), slip.PayeeIsTeller)
	answer := w.newDevice().ask("pay", payer, "tip", usd(teller, 5))
	if answer.Outcome != "refused" || !strings.Contains(answer.Reason, "a teller's") {
		t.Errorf("TypeScript says %+v", answer)
	}
	w.pay(payer, usd(tr.desks[0], 5))
	w.expectBalance(payer, 95)
}
