package cluster

import (
	"crypto/hkdf"
	"crypto/sha256"
	"log/slog"
	"testing"

	"github.com/hashicorp/memberlist"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestASiblingOfAnEarlierReleaseCannotJoinTheGossip(t *testing.T) {
	key := format.GenerateKey()
	network := try.Value(format.NewNetwork("test", 1, []format.Operator{{Name: "one", Key: key.Address()}}))
	start := func(index uint32, secret []byte) *memberlist.Memberlist {
		cfg := Config{Network: network, Key: key, Gossip: "127.0.0.1:0", Advertise: "127.0.0.1:1", Log: slog.New(slog.DiscardHandler)}
		cfg.Self.Index = index
		config := try.Value(cfg.gossipConfig())
		if secret != nil {
			config.SecretKey = secret
		}
		list := try.Value(memberlist.Create(config))
		t.Cleanup(func() { try.OK(t, list.Shutdown()) })
		return list
	}
	seed, first := key.Seed(), []string{start(0, nil).LocalNode().Address()}
	try.Value(start(1, nil).Join(first))
	released := try.Value(hkdf.Key(sha256.New, seed[:], network.ID[:], "noterelay/1/gossip", 32))
	if _, err := start(2, released).Join(first); err == nil {
		t.Error("it joined")
	}
}
