package client_test

import (
	"errors"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Each run of a command is a new writer, which knows neither whose turn it is nor whose mailbox is full.
func TestOnePayersReturnsHoldUpNoOthersInShortRuns(t *testing.T) {
	const tokenRate, forged = 200, 600
	for name, full := range map[string]bool{"with room": false, "with a full mailbox": true} {
		t.Run(name, func(t *testing.T) {
			tr, wallet := newTreasury(newWorld(t, func(c *node.Config) { c.MailboxQuota = 256 << 10 }), 1), client.GenerateKey()
			payers := []client.Key{client.GenerateKey(), client.GenerateKey()}
			slices.SortFunc(payers, func(a, b client.Key) int { return a.Address().Compare(b.Address()) })
			forger, honest := payers[0], payers[1]
			if full {
				tr.clog(wallet, forger)
			}
			poor := try.Value(client.New(tr.Network, format.IssueToken(tr.Network, tr.Keys[0], tokenRate), patient))
			defer poor.Close()
			sent := false
			noteReturn := func(e *client.Event) {
				sent = sent || slices.ContainsFunc(e.Relayed, func(out client.Outgoing) bool { return out.To == honest.Address() })
			}
			run := func() {
				writer := tr.open(poor, wallet, client.WriterOptions{OnCommit: noteReturn})
				try.OK(t, errors.Join(writer.Receive(t.Context()), writer.Close()))
			}
			tr.forge(forger, slices.Repeat([]forgery{{to: wallet.Address(), amount: 1}}, forged)...)
			tr.inbox(wallet, forged)
			tr.forge(honest, forgery{to: wallet.Address(), amount: 70})
			tr.inbox(wallet, forged+1)
			run()
			run()
			if !sent {
				t.Error("the second payer's return is still held")
			}
		})
	}
}
