package e2e

import (
	"os"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestLivePageOfAnOperatorThatLostItsDiskGivesOnlyTrueDepthsUnmarked(t *testing.T) {
	n := newNetwork(t)
	n.leave(n.library(), client.GenerateKey().Address(), 10)
	b := n.livePage(0)
	counts := func() bool { return b.text("#mailboxes:not(.stale)") == "a mailbox\n10" }
	b.until("it counts", counts)
	eval[chromedp.Void](b, `{
		const wait = setTimeout;
		window.setTimeout = (then, ms) => wait(then, ms / 20); // so that it asks at every stage of the catching up
		window.unmarked = [];
		setInterval(() => document.querySelector("#uncounted").textContent || unmarked.push(document.querySelector("#mailboxes").textContent), 10);
	}`)
	for range 3 {
		n.kill(0)
		b.shows("#verdict", "does not answer")
		try.OK(t, os.RemoveAll(n.nodes()[0].DataDir))
		n.restart(0)
		b.shows("#verdict", "5 of 5")
		b.until("it counts again", counts)
	}
	shown := slices.Compact(eval[[]string](b, "unmarked"))
	equal(t, "what it showed as the network's", slices.Equal(shown, []string{"a mailbox10"}), true)
}
