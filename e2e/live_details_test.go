package e2e

import (
	"testing"

	"github.com/chromedp/chromedp"
)

func TestLivePageTakesAPastedLinkAndShowsADeskThatHasYetToJoin(t *testing.T) {
	n := newNetwork(t)
	n.run("account", "card", "--role", "desk", "--name", "new", "--key", "new.key", "--out", "new.card").exits(0)
	n.change("add", []string{n.desk(0), n.desk(1), n.desk(2)}, "--add", "new.card", "--threshold", "2")
	n.settle()
	b := phoneAt(t, "http://"+n.settings(0).Web.Address)
	b.shows("#verdict", "Needs a token")
	b.fill("#token", n.liveLink())
	b.click("#entry button")
	b.shows("#account", "and 1 yet to join")
	b.shows("#partitions li:last-child small", "3") // the fourth desk, though tellers come before it
	equal(t, "tiles", b.count("#partitions li"), 4+len(n.tellerKeys()))
}

func TestLivePageWarnsOfALowDiskAndCutsNoName(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	b := phoneAt(t, n.liveLink())
	b.shows("#verdict.good", "5 of 5")
	b.shows("#operators .room", "iB")
	b.shows("#operators .days", "too early")
	b.shows("#account", "under one root")
	equal(t, "a long name or the hash is cut", eval[bool](b, `{
		document.querySelector("#partitions").classList.add("named");
		document.querySelector("#partitions small").textContent = "Harbour Street branch, north counter";
		[...document.querySelectorAll("#partitions small, #hash")].some(e => e.scrollWidth > e.clientWidth);
	}`), false)
	eval[chromedp.Void](b, `{
		const real = fetch;
		window.fetch = async (...request) => {
			if (request[0] !== "live.json") return real(...request);
			const view = await (await real(...request)).json();
			view.operators[1].disk_spare_bytes = 5 << 20;
			Object.assign(view.operators[2], { disk_spare_bytes: 2 ** 36, disk_days_left: 3 });
			view.operators[3].disk_too_early_to_tell = false;
			return Response.json(view);
		};
	}`)
	b.shows("#operators .card.warn", "its disk is nearly full")
	b.shows("#operators .card.warn .room", "5.0 MiB")
	b.shows("#operators .card.warn", "its disk fills within a week")
	b.shows("#operators .days", "not filling")
	b.shows("#verdict.warn", "5 of 5")
	b.screenshot("disks")
}
