package e2e

import (
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/debugger"
	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheWalletPageLoadsWhileItsOperatorIsDown(t *testing.T) {
	n, b := fundedPage(t)
	eval[chromedp.Void](b, `navigator.serviceWorker.ready.then(() => {})`)
	n.signal(syscall.SIGSTOP, 0)
	b.reloads()
	b.shows("#balances", "100.00 USD")

	n.kill(0)
	b.open("about:blank")
	b.open(n.walletURL(0))
	b.unlocks()
	b.shows("#majority", "4 of 5")
	b.shows("#balances", "100.00 USD")
	b.pays("#pay", n.address(n.desk(0)), "1", "", "Saved")
	n.holds(n.wallet, 9900)
}

func TestATabThatStopsInTheMiddleOfAStoreCallHoldsUpNoOther(t *testing.T) {
	n, b := walletPage(t)
	const opening = `import("/wallet/noterelay.js").then((relay) => relay.browserStore())`
	for _, call := range []string{`put("a", 1)`, `delete("a")`, `get("a")`, `list("")`} {
		tab, stopped := b.newTab(), make(chan struct{}, 1)
		try.OK(t, chromedp.Listen(tab.ctx, func(event any) {
			if _, paused := event.(*debugger.EventPaused); paused {
				stopped <- struct{}{}
			}
		}))
		tab.open(n.walletURL(0) + "../network.json")
		try.Value(chromedp.Call(tab.ctx, debugger.Enable, debugger.EnableParams{}))
		// A browser freezes a tab between two tasks. This one stops at the end of the task that began a transaction.
		eval[chromedp.Void](tab, opening+`.then((store) => {
			const begin = IDBDatabase.prototype.transaction;
			IDBDatabase.prototype.transaction = function (...args) {
				queueMicrotask(() => { debugger });
				return begin.apply(this, args);
			};
			const go = (window.go = new BroadcastChannel("go"));
			go.onmessage = () => (window.ending = store.`+call+`.then(() => "done", String));
		})`)
		eval[chromedp.Void](b, `new BroadcastChannel("go").postMessage(0)`)
		eventually(t, "the tab stops", func() bool { return len(stopped) == 1 })
		equal(t, "beside "+call, eval[int](b, opening+`.then(async (store) => (await store.put("b", 2), store.get("b")))`), 2)
		// After a minute the browser would have let the other tab through, by aborting this one's call.
		cdpDo(tab, debugger.Resume, debugger.ResumeParams{})
		equal(t, call, eval[string](tab, "ending"), "done")
	}
}
