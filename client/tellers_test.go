package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestATellerJoinsAndNeitherLeavesNorInherits(t *testing.T) {
	tr, teller := newBareTreasury(newWorld(t), 1), client.GenerateKey()
	desk := tr.desks[0]
	amend := func(account *client.Account, change func(*client.Roster)) (*client.Account, error) {
		p := account.Propose()
		change(&p.Roster)
		return tr.client.AmendAndAbandon(t.Context(), desk, p, []client.Approval{p.Sign(tr.Network, desk)})
	}
	account := try.Value(amend(tr.account, func(r *client.Roster) { r.AddTellers(teller.Address()) }))
	try.OK(t, tr.writer(tr.client, teller, client.WriterOptions{Account: account}).Claim(t.Context()))

	_, removal := amend(account, func(r *client.Roster) { r.Left = []client.Address{teller.Address()} })
	handOver := tr.writer(tr.client, desk, client.WriterOptions{Account: account}).HandOver(t.Context(), teller.Address())
	for _, err := range []error{removal, handOver} {
		if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "teller") {
			t.Errorf("got %v", err)
		}
	}
}

func orderNote(net *client.Network, wallet, home client.Key, p client.Payment) (client.Note, client.Ref) {
	now := time.Now()
	order := &slip.Order{Ref: keyed.NewSource(client.Hash{}, now).Ref, Deadline: slip.At(now.Add(time.Hour)), Payee: p.To, Asset: p.Asset, Amount: p.Amount}
	order.Enclosure = try.Value(seal.NewSealer(net, wallet).Enclose(order.Payment(wallet.Address()), p.Memo))
	note := format.NewNote(home.Address(), now, nil)
	return *try.Value(&note, seal.NewSealer(net, wallet).Direct(&note, order)), order.Ref
}

// order sends a wallet's order to its home, and does not wait for the verdict.
func (tr *treasury) order(wallet client.Key, p client.Payment) client.Ref {
	tr.t.Helper()
	note, ref := orderNote(tr.Network, wallet, tr.home(wallet), p)
	expect(tr.t, tr.client.SendNotes(tr.t.Context(), note)[0], client.Saved)
	return ref
}

// advised consumes a wallet's one advice, which must tell of this event and leave so many USD.
func (tr *treasury) advised(wallet client.Key, event slip.Event, left uint64) client.Incoming {
	tr.t.Helper()
	note := tr.receive(wallet, 1)[0]
	if a := note.Advice; a == nil || a.Event != event || !a.Balances.Of("USD").Equals64(left) {
		tr.t.Fatalf("got %+v with the advice %+v, want %q and %d left", note, a, event, left)
	}
	return note
}

func withMemo(p client.Payment, memo string) client.Payment {
	p.Memo = []byte(memo)
	return p
}

func TestMoneyGoesFromADeskThroughAWalletToAShop(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 2), client.GenerateKey()
	payroll, shop, id := tr.desks[0], tr.desks[1], tr.account.ID(tr.Network)
	tr.pay(payroll, withMemo(usd(wallet, 100), "wages"))
	if wages := tr.advised(wallet, slip.Credited, 100); wages.Payer() != payroll.Address() || string(wages.Memo) != "wages" || wages.Discarded != "" {
		t.Errorf("the wallet saw %+v", wages)
	}

	ref := tr.order(wallet, withMemo(usd(shop, 30), "one lamp"))
	if verdict := tr.advised(wallet, slip.Paid, 70); verdict.Ref != ref || string(verdict.Memo) != "one lamp" || verdict.Discarded == "" {
		t.Errorf("the wallet saw %+v", verdict)
	}
	sale := tr.receive(shop, 1)[0]
	if sale.Payer(id) != wallet.Address() || sale.Ref != ref || string(sale.Memo) != "one lamp" || sale.MemoUnproved || sale.Discarded != "" {
		t.Errorf("the shop saw %+v", sale)
	}

	ref = tr.order(wallet, usd(shop, 20))
	tr.advised(wallet, slip.Paid, 50)
	tr.receiveWith(shop, client.WriterOptions{Accept: func(n *client.Incoming) bool { n.Discarded = "sold out"; return false }}, 1)
	if back := tr.advised(wallet, slip.Returned, 70); back.Ref != ref || string(back.Memo) != "sold out" || back.Payer() != shop.Address() {
		t.Errorf("the wallet saw %+v", back)
	}
	tr.expectBalance(shop, deposit+30)
	tr.expectBalance(tr.home(wallet), 70)
	tr.expectBalance(wallet, 70)

	var history []string
	for _, key := range []client.Key{wallet, payroll, shop, tr.home(wallet)} {
		for _, posting := range try.All(tr.client.Postings(t.Context(), key, 0, 0)) {
			if posting.Incomplete || len(posting.Adjusted) > 0 {
				t.Errorf("the movements do not explain %+v", posting)
			}
			for _, m := range posting.Movements {
				if m.Treasury == id {
					history = append(history, fmt.Sprint(m.Kind.Sign()*int(m.Amount), " ", m.Memo))
				}
			}
		}
	}
	if want := []string{"100 wages", "-30 one lamp", "-20 ", "20 sold out"}; !slices.Equal(history, want) {
		t.Errorf("the wallet's chain says %q", history)
	}
}
