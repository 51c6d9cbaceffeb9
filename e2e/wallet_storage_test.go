package e2e

import (
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"
)

func TestAPaymentOutlivesTheBrowsersDatabase(t *testing.T) {
	n, b := fundedPage(t)
	desk := n.address(n.desk(1))
	n.signalTellers(syscall.SIGSTOP)
	b.pays("#pay", desk, "20", "", "has not answered")
	database := storage.ClearDataForOriginParams{Origin: eval[string](b, "location.origin"), StorageTypes: "indexeddb"}
	b.shows("#doubts", "20.00 USD")
	b.until("it has forgotten the order", func() bool {
		if strings.Contains(eval[string](b, storedText), "in_doubt") { // a repeat that is under way stores it again
			cdpDo(b, storage.ClearDataForOrigin, database)
		}
		return b.text("#doubts") == ""
	})

	// Only the teller can stop this one.
	b.pays("#pay", desk, "20", "", "has not answered")
	n.signalTellers(syscall.SIGCONT)
	b.settles(3)
	b.shows("#balances", "80.00 USD")
	b.hides("#fatal")
	n.holds(n.wallet, 8000)
}

func TestTheBrowsersStoreEndsEveryCallWhileItIsCleared(t *testing.T) {
	_, b := fundedPage(t)
	eval[chromedp.Void](b, `window.rounds = 0;
	import("/wallet/noterelay.js").then(async (relay) => {
		const store = await relay.browserStore("busy");
		const rest = () => new Promise((resume) => setTimeout(resume));
		for (;;) await store.put("a", 1).then(() => store.list("")).then(() => rounds++, rest);
	}); void 0`)
	database := storage.ClearDataForOriginParams{Origin: eval[string](b, "location.origin"), StorageTypes: "indexeddb"}
	for range 10 {
		before := eval[int](b, "rounds")
		b.until("the store works", func() bool { return eval[int](b, "rounds") > before+1 })
		cdpDo(b, storage.ClearDataForOrigin, database)
	}
}

func TestAnErrorAfterAnOrderHasLeftIsNotShownAsARefusal(t *testing.T) {
	n, b := fundedPage(t)
	eval[chromedp.Void](b, `{
		const put = IDBObjectStore.prototype.put;
		IDBObjectStore.prototype.put = function (value, name) {
			if (value?.final) throw new DOMException("", "QuotaExceededError");
			return put.call(this, value, name);
		};
		const notice = document.querySelector("#payment .notice");
		window.notices = [];
		new MutationObserver(() => notices.push(notice.className + ": " + notice.textContent)).observe(notice, { childList: true });
	}`)
	b.enters("#pay", n.address(n.desk(1)), "20", "")
	b.click("#confirm")
	b.shows("#activity", "−20.00 USD")
	b.until("the form is free", func() bool { return b.count("#amount:enabled") == 1 })
	b.screenshot("full-store")
	notices := eval[string](b, `notices.join("\n")`)
	if strings.Contains(notices, "refused") || !strings.Contains(notices, "in_doubt") {
		t.Errorf("the form said:\n%s", notices)
	}
	equal(t, "the amount in the form", eval[string](b, `document.querySelector("#amount").value`), "")
	n.holds(n.wallet, 8000)
}
