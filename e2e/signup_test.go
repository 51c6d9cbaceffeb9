package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheSignUpGuide(t *testing.T) {
	const page = "docs/operators.md"
	text := readText(t, "../"+page)
	founding, signUp := between(t, text, "## 1.", "## 4."), between(t, text, "## 7.", "## 8.")
	got := newUser(t).followPart(page, founding+signUp, "saved", "the access token is revoked", "shut out",
		"Revoked the issuer's tokens for nr", "Revoked the issuer nr")
	equal(t, "a refusal is blamed on silence", strings.Contains(got.stderr, "no operator answered"), false)
	equal(t, "a warning of an unknown issuer", strings.Contains(got.stderr, "does not list"), false)
}

// issue returns the file of a new token of operator 0.
func (n *network) issue(name string, flags ...string) string {
	n.Helper()
	path := filepath.Join(n.home, name)
	n.run(append([]string{"token", "issue", "--config", n.nodeConfig(0, 0), "--out", path}, flags...)...).exits(0)
	return path
}

func TestCommandsKeepToATokensLimits(t *testing.T) {
	n := newNetwork(t)
	bound := n.issue("bound", "--address", n.address(n.wallet))
	n.client("inbox", "--token", bound, "--key", n.wallet).exits(0)
	n.client("inbox", "--token", bound, "--key", n.desk(0)).exits(2, "only with the key")
	n.client("status", "--token", bound).exits(2, "--key")
	n.run("token", "issue", "--config", n.nodeConfig(0, 0), "--out", "none", "--for", "0").exits(2, "--for")

	brief := n.issue("brief", "--for", "1s")
	eventually(t, "the token expires", func() bool {
		return strings.Contains(n.client("inbox", "--token", brief, "--key", n.wallet).stderr, "has expired")
	})

	network := n.library().Network()
	ticketFor := func(file string) (client.Token, *web.Ticket, error) {
		token, err := files.ReadToken(file)
		try.OK(t, err)
		ticket, err := web.FetchTicket(t.Context(), network, token, 24*time.Hour)
		return token, ticket, err
	}
	for _, file := range []string{bound, brief} {
		if _, _, err := ticketFor(file); err == nil {
			t.Errorf("%s got a ticket for the live page", file)
		}
	}
	token, ticket, err := ticketFor(n.issue("hour", "--for", "1h"))
	try.OK(t, err)
	equal(t, "the ticket's end", format.Expiry(ticket.Expires), token.Expires)
}

func TestTheWalletPageSignsUp(t *testing.T) {
	n, b := walletPage(t)
	operator, err := client.LoadKey(n.settings(0).Resolve(n.settings(0).Key))
	try.OK(t, err)
	network, issuer, expires := n.library().Network(), client.GenerateKey(), format.ExpiryAt(time.Now().Add(time.Hour))
	delegation := format.Delegate(network, operator, issuer.Address(), 50, expires)
	tokenFor := func(address string) string {
		holder, err := client.ParseAddress(address)
		try.OK(t, err)
		text, err := delegation.Issue(network, issuer, holder, expires).MarshalText()
		try.OK(t, err)
		return string(text)
	}
	n.receive(n.wallet, n.payWallet(0, 10_000))

	b.phone()
	b.opens("restore", "", n.wallet)
	b.shows("#signup-address", n.address(n.wallet))
	b.screenshot("signup")
	b.fill("#signup-token", tokenFor(n.address(n.desk(0))))
	b.click("#signup-open")
	b.shows("#signup .notice", "another address")
	b.fill("#signup-token", tokenFor(n.address(n.wallet)))
	b.click("#signup-open")
	b.shows("#balances", "100.00 USD")
	b.pays("#pay", n.address(n.desk(0)), "1.25", "", "Saved")
	b.reloads()
	b.shows("#balances", "98.75 USD")
}

func TestAnIssuerStopsOnceItsTokensAreDead(t *testing.T) {
	n := newNetwork(t)
	serve := func(name string, operator int) (command []string, running *process) {
		key := name + ".key"
		n.run("keygen", "--out", key).exits(0)
		n.run("token", "delegate", "--config", n.nodeConfig(operator, 0), "--issuer", n.address(key), "--out", name+".delegation").exits(0)
		command = []string{"token", "serve", "--network", n.networkFile(), "--key", key, "--delegation", name + ".delegation", "--secret", "secret"}
		running = n.start(command...)
		running.line()
		return command, running
	}
	_, revoked := serve("revoked", 0)
	again, replaced := serve("replaced", 4)

	n.run("token", "revoke", "--config", n.nodeConfig(0, 0), "--issuer", n.address("revoked.key")).exits(0)
	revoked.wait().exits(1, "revoked this issuer")
	n.propose("fjord", "4").complete()
	replaced.wait().exits(1, "has been replaced")
	n.run(again...).exits(2, "has been replaced")

	n.run("token", "issue", "--config", filepath.Join("fjord", "node.toml"), "--out", "new.token").exits(0)
	n.run("network", "update", "--network", n.networkFile(), "--token", "new.token").exits(0)
	n.client("inbox", "--key", n.wallet, "--token", "new.token").exits(0)
}
