package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
)

func TestBrokenConnectionsToLivePeersAreNotCalledNoMajority(t *testing.T) {
	s, n := slowPeers(t)
	s.Offer(n[0], s.NewNote(s.Writer().Address, 0)) // which occupies them
	s.Run(2 * moment)
	call := s.Offer(n[0], s.NewNote(s.Writer().Address, 0))
	for range 2 * wire.DeclineAfter / time.Millisecond {
		for _, peer := range n[1:] {
			n[0].Steer(func(core *protocol.Core) { core.Lose(peer.ID) })
		}
		s.Run(time.Millisecond)
	}
	s.fails(call, wire.NotReady)
}

func TestPeersThatHadNoTimeToAnswerAreNotCalledNoMajority(t *testing.T) {
	s, n := five(t)
	s.Run(ages)
	s.Weather.Link.Least = 150 * time.Millisecond
	fetch := s.Writer().Call(n[0], &wire.Fetch{})
	s.Run(160 * time.Millisecond)
	for replica := range n[0].Core.Shards {
		n[0].Outrank(replica.ID, replica.Mine()+1<<32) // as when the shard moves to another node
	}
	s.fails(fetch, wire.NotReady)
}
