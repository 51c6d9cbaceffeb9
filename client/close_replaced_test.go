package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAReplacedKeyCannotStopAClose(t *testing.T) {
	a := newAudited(t, 2)
	stolen := a.desks[0]
	present := try.Value(a.client.Recover(t.Context(), a.protect(stolen)))
	link := try.Value(books.NewLink(a.Network, stolen, a.account.ID(a.Network), a.auditor.Address(), stolen.Address()))
	for _, chain := range []client.Key{link.Calls, link.Answers, link.Notices} {
		try.OK(t, a.open(a.client, chain, client.WriterOptions{}).Claim(t.Context()))
	}
	a.closes("2000 = 2000 + 0", client.CloseOptions{}, present, a.desks[1])
}

func TestACloseSendsASilentTellerTheNoteThatWakesItsStandby(t *testing.T) {
	a := newAudited(t, 2)
	a.closes("2000 = 2000 + 0", client.CloseOptions{}, a.desks...)
	try.OK(t, a.tellerWriters[0].Close())
	a.eventually("a note waits for the teller", func() bool {
		a.try(client.CloseOptions{Wait: 3 * time.Second})
		return try.Value(a.client.HasMail(t.Context(), a.tellers[0]))
	})
}

// removalOf has a desk pay out all that it has, and all sign its removal.
func (a *audited) removalOf(leaver client.Key) (p *client.Proposal, approvals []client.Approval) {
	a.pay(leaver, usd(a.desks[0], deposit))
	a.receive(a.desks[0], 1)
	p = try.Value(a.client.Latest(a.t.Context(), leaver, a.account)).Propose()
	p.Roster.Left, p.Roster.Threshold = []client.Address{leaver.Address()}, 1
	for _, desk := range a.desks {
		approvals = append(approvals, p.Sign(a.Network, desk))
	}
	return p, approvals
}

func TestADeskDoesNotStandStillForAReplacedKeysSignature(t *testing.T) {
	a := newAudited(t, 3)
	leaver, recovery := a.desks[2], a.protect(a.desks[1])
	p, approvals := a.removalOf(leaver)
	try.Value(a.client.Recover(t.Context(), recovery))
	if _, err := a.client.Amend(t.Context(), leaver, p, approvals); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("the change ends with %v", err)
	}
	a.pay(a.desks[0], usd(leaver, 10))
	a.settleUntil(10, leaver)
}

func TestFullDisksDoNotKeepAnAuditedDeskFromLeaving(t *testing.T) {
	var disks testnet.FillingDisks
	a := &audited{treasury: newTreasury(newWorld(t, disks.Fit), 2)}
	a.amend(func(r *client.Roster) { r.Auditors = []client.Address{client.GenerateKey().Address()} }, a.desks...)
	p, approvals := a.removalOf(a.desks[1])
	try.OK(t, a.handOver(a.desks[1], a.desks[0]))
	a.receive(a.desks[0], 1)
	disks.Fill(t.Context(), a.client)
	if account := try.Value(a.client.Amend(t.Context(), a.desks[1], p, approvals)); !account.HasLeft(a.desks[1].Address()) {
		t.Error("it has not left")
	}
}

func TestStrangersDoNotShowAReplacedKeysNoteAsTheDesks(t *testing.T) {
	w := newWorld(t)
	tr, abroad, wallet := newTreasury(w, 1), newBareTreasury(w, 1), client.GenerateKey()
	try.Value(tr.client.Recover(t.Context(), tr.protect(tr.desks[0])))
	tr.sendFrom(tr.desks[0], withMemo(usd(wallet, 1), "our address has changed"))
	tr.sendFrom(tr.desks[0], withMemo(usd(abroad.desks[0], 0), "our address has changed"))
	anyone := client.WriterOptions{Credit: &client.Policy{Anyone: true}}
	for _, note := range slices.Concat(tr.receiveWith(wallet, anyone, 1), abroad.receive(abroad.desks[0], 1)) {
		if !strings.Contains(note.Discarded, "replaced its key") {
			t.Errorf("the thief's note is %+v", note)
		}
	}
}

func TestADeskThatHasHandedOverAnswersForThePaymentsThatItLeavesWaiting(t *testing.T) {
	a := newAudited(t, 2)
	try.OK(t, a.device(a.desks[1]).HandOver(t.Context(), a.desks[0].Address()))
	a.pay(a.desks[0], usd(a.desks[1], 7))
	a.closes("2000 = 2000 + 0", client.CloseOptions{}, a.desks...)
}

func TestKnownARemovalStaysInDoubtOnceASignersKeyIsReplaced(t *testing.T) {
	a := newAudited(t, 3)
	leaver, recovery := a.desks[2], a.protect(a.desks[1])
	p, approvals := a.removalOf(leaver)
	try.Value(a.client.TakeLeave(t.Context(), leaver, p))
	present := try.Value(a.client.Recover(t.Context(), recovery))
	if _, err := a.client.Amend(t.Context(), leaver, p, approvals); !errors.Is(err, client.ErrInDoubt) {
		t.Fatalf("the repeat ends with %v", err)
	}
	approvals[1] = p.Sign(a.Network, present)
	if account := try.Value(a.client.Amend(t.Context(), leaver, p, approvals)); !account.HasLeft(leaver.Address()) {
		t.Error("a new signature does not end it")
	}
}
