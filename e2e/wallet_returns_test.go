package e2e

import (
	"errors"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/output"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheBrowserClientsReturnsGetPastAFullMailbox(t *testing.T) {
	n := newNetwork(t)
	stranger, payer := n.newWallet("stranger.key"), n.newWallet("payer.key")
	n.mint(stranger, 100)
	n.mint(payer, 70)
	n.kill(0, 1, 2, 3, 4)
	for operator := range 5 {
		settings := n.settings(operator)
		settings.MailboxQuota = 64 << 10
		try.OK(t, settings.Save(n.nodeConfig(operator, 0)))
	}
	n.restart(0, 1, 2, 3, 4)
	n.awaitVoters(0, 1, 2, 3, 4)

	// The wallet sends the stranger messages, until the operators take no more of its outputs for that mailbox.
	c := try.Value(client.Load(n.networkFile(), filepath.Join(n.dir, "token"), client.Options{}))
	defer c.Close()
	writer := try.Value(c.OpenWriter(t.Context(), try.Value(client.LoadKey(n.wallet)), client.WriterOptions{}))
	message := client.Payment{To: try.Value(client.LoadKey(stranger)).Address(), Memo: make([]byte, 200)}
	eventually(t, "the operators refuse the mailbox", func() (full bool) {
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
	try.OK(t, writer.Close())
	n.run("token", "issue", "--config", n.nodeConfig(0, 0), "--rate", "20", "--out", "slow.token").exits(0)
	slow := readText(t, filepath.Join(n.home, "slow.token"))
	collected := script[string](n, n.openWalletPage(), "crowdReturns", stranger, n.wallet, readText(t, payer), slow, readText(t, n.wallet))
	equal(t, "the collection", collected, "saved")
	n.collects(payer, 70)
}
