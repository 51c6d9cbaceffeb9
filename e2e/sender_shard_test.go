package e2e

import (
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/testnet/try"
)

// keyOn returns the file of a new key whose shard was founded on one of an operator's two nodes.
func (n *network) keyOn(node uint32) string {
	net := n.library().Network()
	for homes := placement.First(net.Shards, 2); ; {
		file := filepath.Join(n.TempDir(), "key")
		n.run("keygen", "--out", file).exits(0)
		if homes[net.ShardOf(try.Value(client.LoadKey(file)).Address())].Node == node {
			return file
		}
	}
}

func TestADepositWhoseSendersShardIsDownHoldsUpNoOtherNote(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "2", "--shards", "16")
	shop, nearBank, farBank := n.keyOn(0), n.keyOn(0), n.keyOn(1)
	n.transfer("send", farBank, shop, 100)
	n.transfer("send", nearBank, shop, 1)
	c := try.Value(client.Load(n.networkFile(), filepath.Join(n.dir, "token"), client.Options{}))
	defer c.Close()
	policy := &client.Policy{Senders: []client.Address{try.Value(client.LoadKey(farBank)).Address(), try.Value(client.LoadKey(nearBank)).Address()}}
	writer := try.Value(c.OpenWriter(t.Context(), try.Value(client.LoadKey(shop)), client.WriterOptions{Credit: policy}))
	defer func() { _ = writer.Close() }()
	try.OK(t, writer.Claim(t.Context()))
	for operator := range 3 {
		n.killNode(operator, 1)
	}
	eventually(t, "the other deposit is credited", func() bool { return writer.Receive(t.Context()) == nil && len(n.inbox(shop)) == 1 })
	equal(t, "the balance", writer.State().Balances.Of("USD").Equals64(1), true)
}
