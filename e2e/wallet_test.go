package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func readText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	try.OK(t, err)
	return strings.TrimSpace(string(text))
}

func (n *network) library() *client.Client {
	n.Helper()
	c, err := client.Load(filepath.Join(n.dir, "network.toml"), filepath.Join(n.dir, "token"), client.Options{Timeout: patience})
	try.OK(n.T, err)
	n.Cleanup(c.Close)
	return c
}

// walletPage opens the wallet page that operator 0 serves.
func walletPage(t *testing.T) (*network, *browser) {
	n := newNetwork(t)
	return n, n.openWalletPage()
}

func (n *network) openWalletPage() *browser {
	b := newBrowser(n.T)
	site := strings.Replace(n.library().Network().Operators[0].Web[0], "ws://", "http://", 1)
	b.open(strings.TrimSuffix(site, "/relay") + "/wallet/")
	return b
}

// payWallet has a desk pay the network's wallet, and returns the id of the teller's advice once that has arrived.
func (n *network) payWallet(desk int, amount uint64) string {
	n.Helper()
	n.fund(n.desk(desk), amount)
	return n.credits(n.desk(desk), n.wallet, amount)
}

// credits pays a wallet's account, and returns the id of the teller's advice once that has arrived.
func (n *network) credits(payer, wallet string, amount uint64, flags ...string) (advice string) {
	n.Helper()
	before := n.inbox(wallet)
	n.transfer("pay", payer, wallet, amount, flags...)
	eventually(n.T, "the advice arrives", func() bool {
		return slices.ContainsFunc(n.inbox(wallet), func(got note) bool {
			advice = got.NoteID
			return got.Amount == fmt.Sprint(amount) && !slices.Contains(before, got)
		})
	})
	return advice
}

// turnsDown has a desk send back the one payment that waits for it.
func (n *network) turnsDown(desk int, words string) {
	n.Helper()
	eventually(n.T, "the payment waits at the desk", func() bool { return len(n.inbox(n.desk(desk))) == 1 })
	options := client.WriterOptions{Accept: func(payment *client.Incoming) bool {
		payment.Discarded = words
		return false
	}}
	writer := try.Value(n.library().OpenWriter(n.Context(), try.Value(client.LoadKey(n.desk(desk))), options))
	try.OK(n.T, writer.Receive(n.Context()))
	try.OK(n.T, writer.Close())
}

// arrives waits until a note is in a key's mailbox, and returns its id.
func (n *network) arrives(key, id string) string {
	n.Helper()
	eventually(n.T, "the note arrives", func() bool {
		return slices.ContainsFunc(n.inbox(key), func(got note) bool { return got.NoteID == id })
	})
	return id
}

// script calls a function of testdata/wallet.js, for a key that pays the owner of another.
func script[T any](n *network, b *browser, function, key, payee string, args ...any) T {
	n.Helper()
	login := map[string]string{"token": readText(n.T, filepath.Join(n.dir, "token")), "secret": readText(n.T, key), "to": n.address(payee)}
	login["from"] = n.sourceOf(key)
	list, err := json.Marshal(append([]any{login}, args...))
	try.OK(n.T, err)
	eval[chromedp.Void](b, readText(n.T, "testdata/tap.js")+readText(n.T, "testdata/wallet.js"))
	return eval[T](b, fmt.Sprintf("scripts.%s(...%s)", function, list))
}

func TestTheBrowserClientSettlesWritesLeftInDoubt(t *testing.T) {
	t.Parallel()
	t.Run("from an account", func(t *testing.T) {
		n, b := walletPage(t)
		n.payWallet(0, 100)
		settlesDoubts(n, b)
	})
	t.Run("from its own balance", func(t *testing.T) {
		n, b := walletPage(t)
		n.client("receive", "--key", n.wallet, "--credit-from", n.address(n.wallet)).exits(0)
		n.transfer("send", n.wallet, n.wallet, 100)
		n.paysFromOwn(n.wallet)
		settlesDoubts(n, b)
	})
}

func settlesDoubts(n *network, b *browser) {
	equal(n.T, "outcomes", script[string](n, b, "doubts", n.wallet, n.desk(0)), `collection lost: in_doubt
answer lost: in_doubt
collected again: saved 100
answer lost: in_doubt
answer lost, again: saved
payment lost: in_doubt
payment lost, again: saved
overtaken: in_doubt
the next: saved
overtaken, again: saved
ignored by one operator: saved
two tabs: saved,saved`)
	n.holds(n.wallet, 100-1-2-4-8-32-16)
}

func TestTheBrowserClientLeavesADesksChainAlone(t *testing.T) {
	n, b := walletPage(t)
	for _, key := range []string{n.desk(0), filepath.Join(n.home, n.newDesk("unjoined"))} {
		n.transfer("send", n.wallet, key, 5)
		equal(t, "outcomes", script[string](n, b, "writeByDefault", key, n.wallet), "refused: this is a desk's key; Rejected: this is a desk's key")
		equal(t, "notes that still wait", len(n.inbox(key)), 1)
	}
}

func TestTheBrowserClientSendsNoMoneyUnderADesksIDs(t *testing.T) {
	n, b := walletPage(t)
	equal(t, "a desk's send", script[string](n, b, "sendUnmarked", n.desk(0), n.wallet), "desk_key")
	equal(t, "a wallet's send", script[string](n, b, "sendUnmarked", n.wallet, n.desk(0)), "saved")
	equal(t, "notes from the desk", len(n.inbox(n.wallet)), 0)
}

// The Go client's chain has what the browser's lacks: changes that are not checkpoints. It also says whom to credit.
func TestTheBrowserClientContinuesTheGoClientsChain(t *testing.T) {
	n, b := walletPage(t)
	c := n.library()
	wallet, err := client.LoadKey(n.wallet)
	try.OK(t, err)
	send := func(count, memo int, asset func(i int) string) {
		var notes []client.Note
		for i := range count {
			note, err := client.Seal(c.Network(), client.GenerateKey(), client.Payment{To: wallet.Address(), Asset: asset(i), Amount: 1, Memo: make([]byte, memo)})
			try.OK(t, err)
			notes = append(notes, note)
		}
		for _, result := range c.SendNotes(t.Context(), notes...) {
			try.OK(t, result.Err)
		}
	}
	send(20, 0, func(i int) string { return fmt.Sprint("A", i) })
	n.client("receive", "--key", n.wallet, "--credit-from", "anyone").exits(0)
	n.receive(n.wallet, n.payWallet(0, 1000))

	n.payWallet(1, 500)
	send(10, client.MaxMemo, func(int) string { return "USD" }) // several pages
	try.OK(t, c.SendNotes(t.Context(), client.Opaque(c.Network(), wallet.Address(), []byte("junk")))[0].Err)

	equal(t, "the browser's account", script[string](n, b, "collectAndPay", n.wallet, n.desk(1)), "saved 12, discarded 1, saved, 21 assets, 1509 USD")
	n.holds(n.wallet, 1509)
}

func TestTheWalletsGuide(t *testing.T) {
	runGuide(t, "docs/wallets.md", "/wallet/")
}

func TestTheTypeScriptGuide(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("the guide's example needs Node.js 20 or later on the PATH")
	}
	runGuide(t, "ts/README.md", "send: saved", "collect: saved 1", "pay: saved", "USD 15", "USD  15")
}

// Each payment is a new device's, so every snapshot is made from the other client's.
func TestTheTwoClientsReadEachOthersSnapshots(t *testing.T) {
	n, b := walletPage(t)
	n.mint(n.wallet, 100)
	c, key, desk := n.library(), try.Value(client.LoadKey(n.wallet)), try.Value(client.LoadKey(n.desk(0)))
	byGo := func(id string) string {
		w := try.Value(c.OpenWriter(t.Context(), key, client.WriterOptions{}))
		defer func() { try.OK(t, w.Close()) }()
		return try.Value(w.Pay(t.Context(), id, client.Payment{To: desk.Address(), Asset: "USD", Amount: 1, From: client.OwnBalance})).NoteID.String()
	}
	byBrowser := func(id string) string {
		return script[map[string]string](n, b, "fresh", n.wallet, n.desk(0), "pay", id, 1)["note_id"]
	}
	notes := map[string]string{}
	for _, pay := range []func(string) string{byGo, byBrowser, byGo} {
		for id, note := range notes {
			equal(t, "the note of a repeat", pay(id), note)
		}
		for range 16 {
			id := client.NewPayID()
			notes[id] = pay(id)
		}
	}
	n.holds(n.wallet, 100-48)
}
