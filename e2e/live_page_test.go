package e2e

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/testnet/try"
)

// liveLink returns operator 0's link for the auditor.
func (n *network) liveLink(flags ...string) string {
	n.Helper()
	access := []string{"--account", filepath.Join(n.dir, "treasury.toml"), "--key", filepath.Join(n.dir, "auditor.key")}
	return objects[struct{ URL string }](n.T, n.client("live", orDefaults(flags, access...)...).exits(0).stdout)[0].URL
}

// phoneAt opens a link on a phone, once its node listens.
func phoneAt(t *testing.T, link string) *browser {
	awaitListener(t, try.Value(url.Parse(link)).Host)
	b := newBrowser(t)
	b.phone()
	b.open(link)
	return b
}

// leave sends notes that wait in a mailbox.
func (n *network) leave(c *client.Client, to client.Address, count int) {
	n.Helper()
	for _, result := range c.SendNotes(n.Context(), sealed(n.T, c, to, count)...) {
		try.OK(n.T, result.Err)
	}
}

// sendThroughAll sends one note through each of the five operators.
func (n *network) sendThroughAll(to client.Address) {
	t := n.T
	note := sealed(t, n.library(), to, 1)
	for operator := range 5 {
		via, err := client.Load(filepath.Join(n.dir, "network.toml"), filepath.Join(n.dir, "token"), client.Options{Timeout: patience, Via: []int{operator}})
		try.OK(t, err)
		try.OK(t, via.SendNotes(t.Context(), note...)[0].Err)
		via.Close()
	}
}

func (n *network) deskAddress(desk int) client.Address {
	n.Helper()
	key, err := client.LoadKey(n.desk(desk))
	try.OK(n.T, err)
	return key.Address()
}

func TestLivePageKeepsWhatItKnewAndMarksItAsOld(t *testing.T) {
	n := newNetwork(t)
	c := n.library()
	for range 20 {
		n.leave(c, client.GenerateKey().Address(), 3)
	}
	n.sendThroughAll(n.deskAddress(1))
	n.settle()
	b := phoneAt(t, n.liveLink())
	b.shows("#mailboxes:not(.stale)", "desk 1\n1")
	b.screenshot("desks")
	eventually(t, "direct notes are counted", func() bool {
		n.leave(c, n.deskAddress(2), 1)
		return b.text("#notes") != "0"
	})

	n.signal(syscall.SIGSTOP, 0)
	b.shows("#source", " s ago")
	equal(t, "the headline is green", b.count("#verdict.good"), 0)
	n.signal(syscall.SIGCONT, 0)
	b.shows("#verdict.good", "5 of 5")

	n.kill(2, 3, 4)
	b.shows("#verdict", "No majority")
	b.shows("#root-error", "As of")
	b.shows("#uncounted", "As of")
	b.shows("#mailboxes.stale", "desk 1\n1")
	b.shows("#account", "3 desks")
	b.screenshot("no-majority")

	// A link that is made in the outage works after it.
	link := n.liveLink("--timeout", "1s")
	n.restart(2, 3, 4)
	phoneAt(t, link).shows("#account", "3 desks")
}

func TestStatusCountsANoteOnceHoweverManyOperatorsTookIt(t *testing.T) {
	n := newNetwork(t)
	n.sendThroughAll(n.deskAddress(1))
	eventually(t, "every operator counts one note", func() bool {
		return strings.Count(n.client("status").exits(0).stdout, `"deepest_mailbox":1,`) == 5
	})
}

func TestLivePageOfAWipedNodeKnowsNoDepths(t *testing.T) {
	n := newNetwork(t)
	n.leave(n.library(), n.deskAddress(0), 10)
	n.kill(0, 1, 2, 3)
	try.OK(t, os.RemoveAll(n.nodes()[0].DataDir))
	n.restart(0) // it cannot catch up from one peer
	b := phoneAt(t, "http://"+n.settings(0).Web.Address+"/#token="+n.token())
	b.shows("#uncounted", "Unknown")
	b.shows("#operators .card:first-child .lag", "unknown")
	equal(t, "the page says that nothing waits", b.text("#drained"), "")
	b.screenshot("wiped")
}

func TestLivePageShowsAFrozenNodeOfAnOperator(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "3", "--nodes-per-operator", "2", "--shards", "16")
	c := n.library()
	for desk := range 3 {
		n.leave(c, n.deskAddress(desk), 2)
	}
	n.settle()
	b := phoneAt(t, n.liveLink())
	listsAll := func() bool { return strings.Count(b.text("#mailboxes"), "desk") == 3 }
	eventually(t, "all desks are listed", listsAll)
	n.signalNode(syscall.SIGSTOP, 0, 1)
	b.shows("#uncounted", "one of its nodes does not answer")
	equal(t, "all desks are still listed", listsAll(), true)
	b.shows("#operators .card:first-child", "not voting")
}

// No test can fill five disks or write 100,000 transitions quickly, so the page is given such a reply.
func TestLivePageWithFullDisksAndLongChains(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	b := phoneAt(t, n.liveLink())
	b.shows("#verdict.good", "5 of 5")
	eval[chromedp.Void](b, `{
		const real = fetch;
		window.fetch = async (...request) => {
			const view = await (await real(...request)).json();
			for (const operator of view.operators) operator.disk_full = true;
			view.shards_without_room = view.shards;
			if (view.root) Object.assign(view.root, { numbers: Array(60).fill(8_888_888), desks: Array(60).fill(view.root.desks[0]) });
			return Response.json(view);
		};
	}`)
	b.shows("#verdict.bad", "New notes are refused")
	b.shows("#partitions", "8,888,888")
	equal(t, "tiles overflow", eval[bool](b, `[...document.querySelectorAll("#partitions li")].some(e => e.scrollWidth > e.clientWidth)`), false)
	b.screenshot("full")
}

func TestALiveLinkOnlyShowsThePageAndEndsWithItsToken(t *testing.T) {
	n := newNetwork(t)
	n.settle()
	issuer, tokenFile := n.nodeConfig(1, 0), filepath.Join(n.home, "viewer")
	id := object[struct{ ID string }](n.run("token", "issue", "--json", "--config", issuer, "--out", tokenFile).exits(0)).ID
	link := n.liveLink("--token", tokenFile)
	ticket := regexp.MustCompile(`token=([^&]*)`).FindStringSubmatch(link)[1]
	site := "http://" + n.settings(3).Web.Address
	answer := func(method, path, bearer string) string {
		status, text := request(t, method, site+path, "Authorization", "Bearer "+bearer)
		return fmt.Sprint(status, " ", text)
	}
	says := func(got, want string) {
		t.Helper()
		if !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	says(answer("GET", "/live.json", ticket), "^200")
	says(answer("POST", "/ticket?for=1h", ticket), "^401 not an access token")
	says(answer("POST", "/ticket?for=9000h", n.token()), "^400")
	says(answer("GET", "/live.json", ticket[:20]+strings.Repeat("A", 10)+ticket[30:]), "^401 .*damaged")
	try.OK(t, os.WriteFile(filepath.Join(n.home, "ticket"), []byte(ticket), 0o600))
	n.client("status", "--token", "ticket").exits(2, "not an access token")

	token, err := client.LoadToken(tokenFile)
	try.OK(t, err)
	brief, err := web.FetchTicket(t.Context(), n.library().Network(), token, time.Nanosecond)
	try.OK(t, err)
	says(answer("GET", "/live.json", brief.String()), "^401 .*expired")

	n.run("token", "revoke", "--config", issuer, "--id", id).exits(0)
	eventually(t, "the link has ended", func() bool { return strings.Contains(answer("GET", "/live.json", ticket), "revoked") })
}
