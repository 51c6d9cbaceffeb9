package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Neither of the desks that paid the wallet runs, and it has never received.
func TestAWalletSpendsWhatOfflineDesksPaidIt(t *testing.T) {
	n := newNetwork(t)
	shop := n.newWallet("shop.key")
	n.payWallet(0, 1000)
	n.payWallet(1, 500)
	for i, flags := range [][]string{{}, {"--id", "basket"}, {"--id", "basket", "--state", "phone"}} {
		paid := object[map[string]any](n.startTransfer("pay", n.wallet, shop, 700, append(flags, "--memo", "a basket")...).wait().exits(0))
		n.holds(n.wallet, uint64(800-700*min(i, 1)))
		eventually(t, "the shop has it", func() bool {
			for _, got := range objects[map[string]any](t, n.client("inbox", "--key", shop).exits(0).stdout) {
				if got["ref"] == paid["ref"] {
					equal(t, "the sale", [3]any{got["from"], got["memo"], got["for_note_id"]}, [3]any{n.address(n.wallet), "a basket", paid["note_id"]})
					return true
				}
			}
			return false
		})
	}
	n.startTransfer("pay", n.wallet, shop, 101).wait().exits(3, "the balance is too low")
	_, transitions := n.balance(n.wallet)
	equal(t, "the wallet's transitions", transitions, 0)

	received := n.client("receive", "--key", n.wallet).exits(0, "Paid 700 USD", "Did not pay 101 USD")
	equal(t, "what a script counts", len(objects[note](t, received.stdout)), 2)
	var history []string
	for _, row := range n.statement(n.wallet, "--state", "new") {
		if row.Kind == "paid" {
			history = append(history, row.Counterparty, row.Memo)
		}
	}
	equal(t, "a new device's statement", fmt.Sprint(history), fmt.Sprint([]string{n.address(shop), "a basket", n.address(shop), "a basket"}))
}

func TestAnOrderInDoubtIsPaidOnceWhenItsTellerIsBack(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 100)
	n.killTellers()
	pay := func(flags ...string) result { return n.startTransfer("pay", n.wallet, n.desk(1), 30, flags...).wait() }
	var first map[string]string
	eventually(t, "a hasty run gets its order out", func() bool {
		first = object[map[string]string](pay("--timeout", "1s"))
		return first["outcome"] != "refused"
	})
	id := first["id"]
	equal(t, "outcome", first["outcome"], "in_doubt")
	equal(t, "the id names its source", strings.HasPrefix(id, "nrpay2."), true)
	pay().exits(2, id)
	equal(t, "fate", n.fate(n.wallet, id), "unknown")
	n.client("balance", "--key", n.wallet).exits(0, "not open yet")

	n.startTellers()
	pay("--id", id, "--state", "phone").exits(0)
	pay("--id", id).exits(0)
	n.holds(n.wallet, 70)
	pay().exits(0)
	n.holds(n.wallet, 40)
}

// leavesUnclaimed waits for a payment without the payee's key, any use of which would claim it.
func (n *network) leavesUnclaimed(payer, payee string, amount uint64, id string) {
	n.Helper()
	n.startTransfer("pay", payer, payee, amount, "--id", id).wait().exits(0)
	n.awaitFate(payer, id, "unclaimed")
}

func TestRecallSaysWhyNothingMoves(t *testing.T) {
	n := newNetwork(t)
	desk, friend := n.desk(0), n.newWallet("friend.key")
	n.payWallet(0, 10)
	n.fund(desk, 10)
	recall := func(key, id string) result { return n.client("recall", "--key", key, "--id", id) }
	for _, payer := range []string{n.wallet, desk} {
		n.leavesUnclaimed(payer, friend, 5, "gift")
		recall(payer, "gift").exits(3, "has not passed")
		recall(payer, "gfit").exits(2, "no saved payment")
	}
	n.startDesk(desk)
	recall(desk, "gift").exits(3, "has not passed")
	recall(desk, "gfit").exits(2, "no saved payment")
	n.awaitBalance(friend, 10)
	for _, payer := range []string{n.wallet, desk} {
		n.awaitFate(payer, "gift", "arrived")
		recall(payer, "gift").exits(3, "is final", "a wallet that has been used")
	}
	n.transfer("pay", desk, n.desk(1), 1, "--id", "trade")
	n.awaitFate(desk, "trade", "waiting")
	recall(desk, "trade").exits(3, "is final: its payee is a desk")
}

func TestReceiveDoesNotTellOfARepeatAsASecondPayment(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 100)
	for _, state := range []string{"phone", "laptop"} {
		n.transfer("pay", n.wallet, n.desk(1), 7, "--id", "lamp", "--state", state)
	}
	c, key := n.library(), try.Value(client.LoadKey(n.wallet))
	eventually(t, "the repeat's own answer arrives", func() bool { // the laptop has gone by the phone's
		isRepeat := func(note client.Incoming) bool { return note.Advice != nil && note.Advice.Repeat }
		return slices.ContainsFunc(try.All(c.Inbox(t.Context(), key)), isRepeat)
	})
	told := "\n" + n.client("receive", "--key", n.wallet).exits(0, "A repeat changed nothing").stderr
	equal(t, "payments told of", strings.Count(told, "\nPaid 7 USD"), 1)
}

func TestPayLeavesACreditForTheNextCollect(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 1000)
	n.transfer("pay", n.desk(0), n.wallet, 100, "--memo", "invoice")
	eventually(t, "the credit waits", func() bool { return len(n.inbox(n.wallet)) == 1 })
	folder := t.TempDir()
	n.transfer("pay", n.wallet, n.desk(1), 1, "--state", folder)
	key := try.Value(client.LoadKey(n.wallet))
	app := try.Value(n.library().OpenWriter(t.Context(), key, client.WriterOptions{State: folder}))
	defer func() { try.OK(t, app.Close()) }()
	var memos []string
	for _, advice := range try.Value(app.Collect(t.Context())).Advices {
		memos = append(memos, string(advice.Memo))
	}
	equal(t, "what is new", fmt.Sprint(memos), "[invoice]")
}
