package access_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim/disk"
	"noterelay.example/noterelay/internal/testnet/try"
)

// earlierFile returns the file `revoked` as every earlier release wrote it.
func earlierFile(net *format.Network, entries ...access.Revocation) []byte {
	list := func(c *codec.Coder) { codec.List(c, &entries, len(entries)) }
	var c codec.Coder
	list(&c)
	checksum := net.Digest("revocations", list)
	return append(c.Encoded(), checksum[:]...)
}

func TestTheFilesOfAnEarlierReleaseVoteOnlyIfTheyAreProvedWhole(t *testing.T) {
	key := format.GenerateKey()
	net := try.Value(format.NewNetwork("test", 1, []format.Operator{{Key: key.Address()}, {Key: format.GenerateKey().Address()}}))
	first, second := access.Sign(net, key, access.Name{ID: format.TokenID{1}}), access.Sign(net, key, access.Name{ID: format.TokenID{2}})
	whole, two := earlierFile(net, first, second), &host.FileCounts{Revocations: 2}
	damaged := earlierFile(net, first, second)
	damaged[5] ^= 1
	for name, test := range map[string]struct {
		counts *host.FileCounts
		file   []byte
		err    error
		barred int
		votes  bool
	}{
		"whole":              {counts: two, file: whole, barred: 2, votes: true},
		"none ever":          {counts: &host.FileCounts{}, votes: true},
		"missing":            {counts: two},
		"old":                {counts: two, file: earlierFile(net, first), barred: 1},
		"damaged":            {counts: &host.FileCounts{}, file: damaged},
		"unreadable":         {counts: &host.FileCounts{}, err: errors.New("input/output error")},
		"in doubt":           {counts: &host.FileCounts{Revocations: 2, Doubted: true}, file: whole, barred: 2},
		"a handover lost":    {counts: &host.FileCounts{Revocations: 2, Handovers: 1}, file: whole, barred: 2},
		"never counted":      {file: whole, barred: 2},
		"uncounted, or none": {},
	} {
		t.Run(name, func(t *testing.T) {
			var store disk.Disk
			cfg := protocol.Config{Network: net, Key: key, Disk: &store, Rand: rand.New(rand.NewPCG(1, 1))}
			cfg.WriteCounter = new(try.Value(protocol.Found(cfg, []format.Shard{0})).Stamp)
			store.Delete(new(host.HandoversKey()).Bytes())
			if test.counts != nil {
				store.Put([]byte{'A', 0, 6}, codec.Encode(test.counts))
			}
			cfg.RevokedFile = func() ([]byte, error) { return test.file, test.err }
			for range 2 { // a second start neither needs the file nor ends the doubt
				core := try.Value(protocol.Start(cfg))
				if votes := core.Shard(0).Kind() == wire.Current; votes != test.votes || core.Access().Len() != test.barred {
					t.Errorf("votes: %v; revocations: %d", votes, core.Access().Len())
				}
				cfg.WriteCounter, cfg.RevokedFile = new(core.Close().Stamp), nil
			}
		})
	}
}
