package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func (n *network) newWallet(name string) string {
	n.Helper()
	n.run("keygen", "--out", name).exits(0)
	return filepath.Join(n.home, name)
}

// collects receives with the Go client until a key holds an amount.
func (n *network) collects(key string, want uint64, flags ...string) {
	n.Helper()
	eventually(n.T, fmt.Sprint(filepath.Base(key), " holds ", want), func() bool {
		n.client("receive", append(flags, "--key", key)...).exits(0)
		got, _ := n.balance(key)
		return got == want
	})
}

// mint gives a wallet money in its own balance, which no treasury stands behind.
func (n *network) mint(key string, amount uint64) {
	n.Helper()
	n.paysFromOwn(key)
	before, _ := n.balance(key)
	n.transfer("send", key, key, amount)
	n.collects(key, before+amount, "--credit-from", n.address(key))
}

func TestOneIDIsOnePaymentInBothClients(t *testing.T) {
	n, b := walletPage(t)
	n.receive(n.wallet, n.payWallet(0, 1000))
	payee := n.desk(0)
	browser := func(method, id string, amount int) outcome {
		return script[outcome](n, b, "fresh", n.wallet, payee, method, id, amount)
	}
	for _, method := range []string{"send", "pay"} {
		first := browser(method, method+" in the browser", 1)
		equal(t, "outcome", first.Outcome, "saved")
		equal(t, "the same, from a new store", browser(method, method+" in the browser", 1), first)
		equal(t, "the same, from Go", n.transfer(method, n.wallet, payee, 1, "--id", method+" in the browser"), first.NoteID)

		id := n.transfer(method, n.wallet, payee, 10, "--id", method+" in Go")
		equal(t, "the same, from the browser", browser(method, method+" in Go", 10), outcome{"saved", id})
		equal(t, "another amount", browser(method, method+" in Go", 11).Outcome, "id_reused")
	}
	equal(t, "a payment's id for a note", browser("send", "pay in Go", 10).Outcome, "id_reused")
	equal(t, "a note's id for a payment", browser("pay", "send in Go", 10).Outcome, "id_reused")
	n.holds(n.wallet, 1000-11)
	eventually(t, "four notes wait", func() bool { return len(n.inbox(payee)) == 4 })
}

func TestTwoBrowsersTakeTurnsWithOneKey(t *testing.T) {
	n, b := walletPage(t)
	n.receive(n.wallet, n.payWallet(0, 100))
	outcomes := script[[]string](n, b, "race", n.wallet, n.desk(0))
	equal(t, "outcomes", strings.Join(outcomes, " "), strings.TrimSpace(strings.Repeat("saved ", 10)))
	n.holds(n.wallet, 100-9)
}

func TestTwoBrowsersTakeTurnsWithOneChain(t *testing.T) {
	n, b := walletPage(t)
	n.mint(n.wallet, 100)
	outcomes := script[[]string](n, b, "race", n.wallet, n.desk(0))
	equal(t, "outcomes", strings.Join(outcomes, " "), strings.TrimSpace(strings.Repeat("saved ", 10)))
	n.holds(n.wallet, 100-9)
}

func TestTheBrowserClientResumesFromAStoredRegister(t *testing.T) {
	n, b := walletPage(t)
	n.mint(n.wallet, 105)
	equal(t, "the last payment", script[string](n, b, "resume", n.wallet, n.newWallet("friend.key")), "saved 5")
}

func TestTheWalletPageCreditsNoStrangerAndShowsWhatComesBack(t *testing.T) {
	n, b := fundedPage(t)
	stranger := n.newWallet("stranger.key")
	n.mint(stranger, 500)
	n.transfer("send", stranger, n.wallet, 100_000_000, "--memo", "You have won")
	n.arrives(n.wallet, n.transfer("pay", stranger, n.wallet, 500))
	b.shows("#waiting", "2 notes")
	equal(t, "the waiting notes look like money", strings.Contains(b.text("#waiting")+b.text("#inbox"), "+"), false)
	b.click("#collect")
	b.shows("#activity", "Sent back")
	b.shows("#activity", "Message from")
	n.holds(n.wallet, 10_000)
	n.collects(stranger, 500)

	// The wallet's account lacks this much, so the stranger returns both payments. Each client credits the other's.
	n.mint(n.wallet, 50_000)
	b.shows("#balances", "600.00 USD")
	b.paysFrom(1)
	b.pays("#pay", n.address(stranger), "200", "From the page", "Saved")
	n.transfer("pay", n.wallet, stranger, 30_000)
	eventually(t, "both payments have arrived", func() bool { return len(n.inbox(stranger)) == 2 })
	n.collects(stranger, 500)
	b.shows("#waiting", "2 notes waiting: +500.00 USD")
	b.click("#collect")
	b.shows("#balances", "600.00 USD")
	b.shows("#activity", "Came back")
	b.screenshot("returns")

	b.shows("#activity", "−300.00 USD") // or the page learns of that like payment only when this one is confirmed, and asks again
	b.paysFrom(1)
	b.pays("#pay", n.address(stranger), "300", "", "Saved")
	eventually(t, "the payment has arrived", func() bool { return len(n.inbox(stranger)) == 1 })
	n.collects(stranger, 500)
	n.collects(n.wallet, 60_000)
}

// firstRelease uses the wallet as the first release's page did, with that release's client. It leaves a collected
// note, a saved direct note, and three writes in doubt: a payment that got through, one that did not, and a direct note.
const firstRelease = `async (code, token, secret, to) => {
	await new Promise((done) => (indexedDB.deleteDatabase("noterelay").onsuccess = done)); // which the page has made, in a later format
	// Three of today's replies end in one more number. That client's names for a struct and a number are T and $.
	code = code.replace(/((?:welcome|pong|claimed):T\(\s*\{[^}]*)\}/g, "$1,later:$$}");
	const relay = await import(URL.createObjectURL(new Blob([code], { type: "text/javascript" })));
	const [network, store] = [await relay.Network.fetch("/network.json"), await relay.browserStore()];
	await store.put("key", relay.Key.parse(secret).export());
	await store.put("token", token);
	const connect = (url) => { // Nodes refuse version 1, so its hello says 5, and each write gets its last fields.
		const socket = new WebSocket(url), send = socket.send.bind(socket);
		let frames = 0;
		const tagOf = (frame) => frame[0] === 1 && frame[frame[2] === 1 ? 99 : 3]; // of a lone request, after any key
		const lacks = (frame) => ({ 2: [0], 4: [0], 5: [0, 0, 0] })[tagOf(frame)] ?? [];
		socket.send = (frame) => send(frames++ === 0 ? frame.with(0, 5) : Uint8Array.of(...frame, ...lacks(frame)));
		return socket;
	};
	const open = (dial = connect) => new relay.Wallet({ network, token, key: relay.Key.parse(secret), store, timeoutMs: 60_000, dial });
	const cutOff = (delivered) => {
		const wallet = open((url) => {
			const socket = connect(url), send = socket.send;
			socket.send = (frame) => {
				if (frame.length < 600) return send(frame);
				if (!delivered) return wallet.close();
				send(frame);
				socket.onmessage = () => wallet.close();
			};
			return socket;
		});
		return wallet;
	};
	const dollars = (amount) => ({ to, asset: "USD", amount, memo: relay.fromText("-".repeat(600)) });
	const outcomes = [await open().collect(), await open().send("a", dollars(100n)), await cutOff(true).pay("b", dollars(200n))];
	outcomes.push(await cutOff(false).pay("c", dollars(400n)), await cutOff(false).send("d", dollars(800n)));
	return outcomes.map(({ outcome }) => outcome).join(" ");
}`

func TestTheWalletPageOpensWhatTheFirstReleaseStored(t *testing.T) {
	n, b := walletPage(t)
	n.transfer("send", n.wallet, n.wallet, 10_000) // that release credited anyone
	page := eval[string](b, "location.href")
	b.open(strings.Replace(page, "wallet/", "network.json", 1)) // the same origin, with no policy against other code
	args, err := json.Marshal([]string{readText(t, "testdata/first-client.js"), n.token(), readText(t, n.wallet), n.address(n.desk(1))})
	try.OK(t, err)
	equal(t, "outcomes", eval[string](b, fmt.Sprintf("(%s)(...%s)", firstRelease, args)), "saved saved in_doubt in_doubt in_doubt")

	b.open(page)
	b.opens("encrypt", "", "")
	b.shows("#address", n.address(n.wallet))
	for _, amount := range []string{"8.00 USD", "4.00 USD"} { // the one that got through needs no answer
		b.shows("#question", amount)
		b.click("#question-yes")
	}
	eventually(t, "every doubt is settled", func() bool {
		states := b.text("#activity .state")
		return strings.Count(states, "Saved")+strings.Count(states, "Waiting") == 4
	})
	b.hides("#question")
	b.shows("#activity", "+100.00 USD")
	b.shows("#balances", "94.00 USD")
	eventually(t, "each note has arrived once", func() bool { return len(n.inbox(n.desk(1))) == 4 })
	equal(t, "the key is stored in the clear", strings.Contains(eval[string](b, storedText), "nrsecret1."), false)
	b.reloads()
	b.shows("#balances", "94.00 USD")
}

func TestTheWalletPageOffersToSendTheReturnsThatItHolds(t *testing.T) {
	const payments = 12 // two more than one collection may return with this token
	n, b := walletPage(t)
	stranger, slowToken := n.newWallet("stranger.key"), n.slowToken(20)
	n.mint(stranger, payments)
	for range payments {
		n.arrives(n.wallet, n.transfer("pay", stranger, n.wallet, 1))
	}
	b.opens("restore", readText(t, slowToken), n.wallet)
	b.shows("#waiting", "12 notes")
	b.click("#collect")
	b.shows("#waiting", "to send back 2 more payments")
	eventually(t, "just those are not called sent", func() bool { return strings.Count(b.text("#activity"), "Going back") == 2 })
	b.click("#collect")
	eventually(t, "all are sent", func() bool { return strings.Count(b.text("#activity"), "Sent back") == payments })
	n.collects(stranger, payments)
}

func TestReceiveSaysThatItHoldsReturns(t *testing.T) {
	const payments, advice = 12, "have yet to go back"
	n := newNetwork(t)
	stranger, slowToken := n.newWallet("stranger.key"), n.slowToken(10)
	n.mint(stranger, payments)
	for range payments {
		n.arrives(n.wallet, n.transfer("pay", stranger, n.wallet, 1))
	}
	holds := func() bool {
		return strings.Contains(n.client("receive", "--key", n.wallet, "--token", slowToken).exits(0).stderr, advice)
	}
	equal(t, "the first receive says that it holds some", holds(), true)
	eventually(t, "a later one has sent them", func() bool { return !holds() })
	n.collects(stranger, payments)
}

// slowToken returns the file of a new token with this rate.
func (n *network) slowToken(rate int) string {
	file := filepath.Join(n.TempDir(), "token")
	n.run("token", "issue", "--config", n.nodeConfig(0, 0), "--out", file, "--rate", fmt.Sprint(rate)).exits(0)
	return file
}
