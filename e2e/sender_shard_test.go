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

// A farShop lists two banks, and the shard of one can be taken down without its own.
type farShop struct {
	*network
	key, nearBank, farBank string
	client                 *client.Client
	writer                 *client.Writer
}

func newFarShop(t *testing.T) *farShop {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "2", "--shards", "16")
	s := &farShop{network: n, key: n.keyOn(0), nearBank: n.keyOn(0), farBank: n.keyOn(1)}
	s.client = try.Value(client.Load(n.networkFile(), filepath.Join(n.dir, "token"), client.Options{}))
	t.Cleanup(s.client.Close)
	policy := &client.Policy{Senders: []client.Address{try.Value(client.LoadKey(s.farBank)).Address(), try.Value(client.LoadKey(s.nearBank)).Address()}}
	s.writer = try.Value(s.client.OpenWriter(t.Context(), try.Value(client.LoadKey(s.key)), client.WriterOptions{Credit: policy}))
	t.Cleanup(func() { _ = s.writer.Close() })
	try.OK(t, s.writer.Claim(t.Context()))
	return s
}

func (s *farShop) loseFarShard() {
	for operator := range 3 {
		s.killNode(operator, 1)
	}
}

func (s *farShop) holds(dollars uint64) bool {
	return s.writer.State().Balances.Of("USD").Equals64(dollars)
}

func TestADepositWhoseSendersShardIsDownHoldsUpNoOtherNote(t *testing.T) {
	s := newFarShop(t)
	s.transfer("send", s.farBank, s.key, 100)
	s.transfer("send", s.nearBank, s.key, 1)
	s.loseFarShard()
	eventually(t, "the other deposit is credited", func() bool {
		if s.writer.Receive(t.Context()) == nil {
			t.Fatal("Receive succeeds, and has left a deposit")
		}
		return len(s.inbox(s.key)) == 1 && s.holds(1)
	})
}

func TestManyPagesOfSuchDepositsHoldUpNoOtherNote(t *testing.T) {
	s := newFarShop(t)
	deposit := client.Payment{To: try.Value(client.LoadKey(s.key)).Address(), Asset: "USD", Amount: 100, Memo: make([]byte, 32<<10)}
	for range 64 {
		try.OK(t, s.client.SendNotes(t.Context(), try.Value(client.Seal(s.client.Network(), try.Value(client.LoadKey(s.farBank)), deposit)))[0].Err)
	}
	deposit.Amount = 1
	try.OK(t, s.client.SendNotes(t.Context(), try.Value(client.Seal(s.client.Network(), try.Value(client.LoadKey(s.nearBank)), deposit)))[0].Err)
	s.loseFarShard()
	go func() { _ = s.writer.Follow(t.Context()) }()
	eventually(t, "the last deposit is credited", func() bool { return s.holds(1) })
}
