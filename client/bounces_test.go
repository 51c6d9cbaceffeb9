package client_test

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// payALeavingDesk has two desks hand over to the third. A payment of the first waits for the second, which consumes no more.
func payALeavingDesk(t *testing.T) (tr *treasury, payer, payee, heir client.Key) {
	tr = newTreasury(newWorld(t), 3)
	payer, payee, heir = tr.desks[0], tr.desks[1], tr.desks[2]
	try.OK(t, tr.handOver(payee, heir))
	tr.pay(payer, usd(payee, 100))
	try.OK(t, tr.handOver(payer, heir))
	tr.receive(heir, 2)
	return tr, payer, payee, heir
}

// leaveSecond has a desk leave right after another, which it may only once it has handed over the payment between them.
func (tr *treasury) leaveSecond(desk, heir client.Key) {
	tr.t.Helper()
	if err := tr.leave(desk, heir); !errors.Is(err, client.ErrStranded) {
		tr.t.Fatalf("leaving with the payment unsettled: %v", err)
	}
	try.OK(tr.t, tr.handOver(desk, heir))
	tr.receive(heir, 1)
	try.OK(tr.t, tr.leave(desk, heir))
	tr.expectBalance(heir, 3*deposit)
}

func TestAPayerThatLeavesSecondWaitsForItsBounce(t *testing.T) {
	tr, payer, payee, heir := payALeavingDesk(t)
	try.OK(t, tr.leave(payee, tr.desks...))
	tr.leaveSecond(payer, heir)
}

func TestAPayeeThatLeavesSecondTakesWhatCannotGoBack(t *testing.T) {
	tr, payer, payee, heir := payALeavingDesk(t)
	try.OK(t, tr.leave(payer, tr.desks...))
	tr.leaveSecond(payee, heir)
}

func TestABounceOfAnEarlierReleaseWaitsForTheFolderThatPaid(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	payer, gone := tr.desks[0], tr.desks[2]
	own := client.WriterOptions{State: t.TempDir()}
	writer := tr.open(tr.client, payer, own)
	paid := expect(t, result(writer.Pay(t.Context(), "", usd(gone, 100))), client.Saved)
	try.OK(t, writer.Close())
	other := client.WriterOptions{State: t.TempDir()}
	for _, options := range []client.WriterOptions{own, other} {
		writer := tr.open(tr.client, payer, options)
		try.OK(t, writer.Claim(t.Context()))
		try.OK(t, errors.Join(writer.ForgetTags(paid.Number), writer.Close()))
	}
	tr.abandon(gone)
	tr.inbox(payer, 1)

	tr.sendFrom(tr.bank, usd(payer, 7))
	tr.receiveWith(payer, other, 1)
	tr.expectBalance(payer, deposit-100+7)
	if left := tr.inbox(payer, 1); len(left) != 1 || !strings.Contains(left[0].Discarded, "brings back a payment") {
		t.Fatalf("the mailbox holds %+v", left)
	}
	tr.receiveWith(payer, own, 1)
	tr.expectBalance(payer, deposit+7)
}
