package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func (s stage) firstPage(n *sim.Node, w *sim.Writer) *wire.Page {
	s.t.Helper()
	return scene.Reply[*wire.Page](s.Scene, w.Call(n, &wire.Fetch{}))
}

func TestPagesSayForAWhileThatAnOutputWaitsForRoom(t *testing.T) {
	s := stage{scene.New(t, sim.Config{Quota: quota, Nodes: 2, Shards: 2}), t}
	n, teller, wallet := s.N, s.Writer(), s.Writer()
	for s.Net.ShardOf(wallet.Address) == s.Net.ShardOf(teller.Address) {
		wallet = s.Writer()
	}
	expectAtAll := func(crowded bool, what string) {
		for _, node := range n {
			s.want(s.firstPage(node, wallet).Crowded == crowded, what)
		}
	}
	s.brim(n[0], wallet.Address)
	expectAtAll(false, "no output waits yet")
	s.Commit(n[0], teller, teller.Next(nil, wallet.Address))
	s.Run(2 * time.Minute)
	expectAtAll(true, "each operator's page says that an output waits")

	s.Commit(n[1], wallet, wallet.Next(s.Fetch(n[1], wallet.Client)))
	expectAtAll(true, "so does the page of the emptied mailbox")
	s.Run(2 * time.Minute)
	expectAtAll(false, "the pages have calmed down")
}

func TestAPageTellsOfARecoveryThatItsNodeMissed(t *testing.T) {
	s, n := five(t)
	each(crash, n[3], n[4])
	mark := s.markRecovery(n[1])
	each(crash, n[0], n[1], n[2])
	each(start, n[2], n[3], n[4])
	s.untilVoting(n[2:]...)
	s.want(s.firstPage(n[4], s.Writer()).Recovered == mark, "the page has the mark")
}
