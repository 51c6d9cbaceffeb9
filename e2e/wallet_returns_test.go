package e2e

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/output"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheBrowserClientsReturnsGetPastAFullMailbox(t *testing.T) {
	const quota = 64 << 10
	n := newNetwork(t)
	stranger, payer := n.newWallet("stranger.key"), n.newWallet("payer.key")
	n.mint(stranger, 100)
	n.mint(payer, 70)
	n.kill(0, 1, 2, 3, 4)
	for operator := range 5 {
		settings := n.settings(operator)
		settings.MailboxQuota = quota
		try.OK(t, settings.Save(n.nodeConfig(operator, 0)))
	}
	n.restart(0, 1, 2, 3, 4)
	n.awaitVoters(0, 1, 2, 3, 4)

	// One message overfills the mailbox. With any room left, another operator could deliver what waits, and take outputs again.
	n.transfer("pay", n.wallet, stranger, 0, "--memo", strings.Repeat("x", quota))
	eventually(t, "it has arrived", func() bool { return len(n.inbox(stranger)) == 1 })
	for operator := range 5 { // the browser may call any
		n.payUntilRefused(operator, n.wallet, stranger)
	}
	n.run("token", "issue", "--config", n.nodeConfig(0, 0), "--rate", "20", "--out", "slow.token").exits(0)
	slow := readText(t, filepath.Join(n.home, "slow.token"))
	collected := script[string](n, n.openWalletPage(), "crowdReturns", stranger, n.wallet, readText(t, payer), slow, readText(t, n.wallet))
	equal(t, "the collection", collected, "saved")
	n.collects(payer, 70)
}

// payUntilRefused sends messages, until an operator takes no more of the sender's outputs for that mailbox.
func (n *network) payUntilRefused(operator int, from, to string) {
	n.Helper()
	c := try.Value(client.Load(n.networkFile(), filepath.Join(n.dir, "token"), client.Options{Via: []int{operator}}))
	defer c.Close()
	writer := try.Value(c.OpenWriter(n.Context(), try.Value(client.LoadKey(from)), client.WriterOptions{}))
	message := client.Payment{To: try.Value(client.LoadKey(to)).Address(), Memo: make([]byte, 200)}
	eventually(n.T, "the operator refuses the mailbox", func() (full bool) {
		results := make(chan client.Result, output.MaxBlocked)
		for range output.MaxBlocked {
			writer.PayAsync("", message, func(r client.Result) { results <- r })
		}
		for range output.MaxBlocked {
			problem, _ := errors.AsType[*client.Problem]((<-results).Err)
			full = full || problem != nil && problem.Reason == wire.RecipientFull
		}
		return full
	})
	try.OK(n.T, writer.Close())
}
