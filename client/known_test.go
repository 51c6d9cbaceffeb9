package client_test

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Each of these passes while its bug of docs/known-issues.md is there.

func TestKnownAReplacedKeyDepositsAtAKeyThatCreditsAnyone(t *testing.T) {
	tr, partner := newTreasury(newWorld(t), 1), client.GenerateKey()
	replaced := tr.desks[0]
	try.Value(tr.client.Recover(t.Context(), tr.protect(replaced)))
	tr.sendFrom(replaced, usd(partner, 20))
	if note := tr.receiveWith(partner, client.WriterOptions{Credit: &client.Policy{Anyone: true}}, 1)[0]; note.From != replaced.Address() {
		t.Errorf("the note is %+v", note)
	}
	tr.expectBalance(partner, 20)
}

func TestKnownAnAuditorLearnsABalanceThatOnlyOneDeskHas(t *testing.T) {
	a := newAudited(t, 2)
	a.sendFrom(a.bank, client.Payment{To: a.desks[0].Address(), Asset: "EUR", Amount: 77})
	a.receive(a.desks[0], 1)
	a.closes("2000 = 2000 + 0", client.CloseOptions{}, a.desks...)
	if total := try.Value(a.report.Verify(a.Network)).Totals[0]; fmt.Sprint(total.Held, " ", total.Asset) != "77 EUR" {
		t.Errorf("the auditor sees %v %s, so the known issue may be gone", total.Held, total.Asset)
	}
}
