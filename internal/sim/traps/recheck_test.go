package traps

import (
	"io"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// askGuard returns what repeats a question that is first asked now: whether a node has all that was saved.
func (s stage) askGuard(n *sim.Node) (counts func() bool) {
	asked := s.Now
	return func() (whole bool) {
		n.Steer(func(core *protocol.Core) { whole = core.HasAll() && core.Uncompared(s.Now-asked).Len() == 0 })
		s.Run(10 * time.Millisecond)
		return whole
	}
}

func (s stage) says(counts func() bool, within time.Duration) bool {
	for end := s.Now + within; s.Now < end; {
		if counts() {
			return true
		}
	}
	return false
}

func TestANodeThatNoticedNoCutCountsOnlyWithWhatItMissed(t *testing.T) {
	cuts := map[string]func(s stage, n []*sim.Node){
		"short":           func(s stage, n []*sim.Node) { s.Isolate(n[4]) },
		"from the writer": func(s stage, n []*sim.Node) { s.Cut(n[0], n[4]) },
	}
	for name, cut := range cuts {
		for missed, pages := range map[string]sim.Match{"a note": sim.Is[*wire.Runs], "a transition": sim.Is[*wire.ChainState]} {
			t.Run(name+"/"+missed, func(t *testing.T) {
				s, n := five(t)
				w := s.Writer()
				s.Run(time.Second)
				s.want(s.says(s.askGuard(n[4]), time.Second), "it counts at first")
				slow := s.Hold(pages, sim.To(n[4]))
				cut(s, n)
				note := s.Save(n[0], s.NewKey().Address())
				s.Commit(n[0], w, w.Next(nil))
				s.Run(100 * time.Millisecond)
				if name == "short" {
					s.Heal()
				}
				counts := s.askGuard(n[4])
				s.want(!s.says(counts, 5*time.Second), "no guard counts on it yet")
				s.want(n[4].Core.HasAll() && !s.shaky(n[4]), "only the guard waits")
				slow.Release()
				s.want(s.says(counts, 15*time.Second), "it counts again")
				s.want(n[4].Durable.Holds(note.ID) && n[4].Core.Certificate(w.Address).Number == 1, "it has what it missed")
			})
		}
	}
}

func TestAPageFromBeforeTheQuestionVouchesForNothing(t *testing.T) {
	s, n := five(t)
	s.Run(time.Second)
	old, w := s.Hold(sim.Is[*wire.Feed], sim.To(n[4])), s.Writer()
	s.Commit(n[1], w, w.Next(nil))
	s.Run(ages)
	s.want(len(old.Held) >= 4, "the peers' last pages are on their way")
	old.Stop()
	later := s.Hold(sim.Is[*wire.Feed], sim.To(n[4]))
	counts := s.askGuard(n[4])
	counts()
	old.Release()
	s.want(!s.says(counts, time.Second), "no guard counts on it yet")
	later.Stop()
	s.want(s.says(counts, 5*time.Second), "it counts with new pages")
}

func TestAGuardHearsYesUnderLoadWithTwoOperatorsDown(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Run(time.Second)
	each(crash, n[1], n[2])
	for range 5 {
		counts := s.askGuard(n[4])
		s.want(s.says(func() bool {
			s.Commit(n[0], w, w.Next(nil))
			s.Offer(n[3], s.NewNote(s.NewKey().Address(), 0))
			return counts()
		}, 5*time.Second), "it counts, though the writes never rest")
	}
}

// progress repeats a question, and returns how many shards are left, and whether the node is getting on with them.
func (s stage) progress(n *sim.Node, asked time.Duration) (left int, advancing bool) {
	n.Steer(func(core *protocol.Core) {
		left, advancing = core.Uncompared(s.Now-asked).Len(), core.Advancing(s.Now-asked)
	})
	return left, advancing
}

func TestASlowComparisonKeepsWhatItHasCompared(t *testing.T) {
	const shards = 64
	s := stage{scene.New(t, sim.Config{Shards: shards, Trace: io.Discard}), t}
	s.Trace = nil
	n := s.N[4]
	s.Run(time.Second)
	passing := 0
	s.Hold(sim.Is[*wire.Feed], sim.To(n), func(p sim.Packet) bool { return int(p.Shard) >= passing })
	asked := s.Now
	for before := shards; before > 0; passing += shards / 16 {
		s.Run(4 * time.Second)
		left, advancing := s.progress(n, asked)
		s.want(left <= before && advancing, "it gets on, and loses nothing")
		s.want(s.Now-asked < 3*time.Minute, "it ends")
		before = left
	}
	s.want(s.Now-asked > time.Minute, "it was slow")
}

func TestAStalledComparisonSaysSoThoughOthersGoOnAsking(t *testing.T) {
	s := stage{scene.New(t, sim.Config{Shards: 2}), t}
	n := s.N[4]
	s.Run(time.Second)
	s.Hold(sim.Is[*wire.Feed], sim.To(n), func(p sim.Packet) bool { return p.Shard == 1 })
	asked := s.Now
	for range 40 {
		s.progress(n, s.Now)
		s.Run(time.Second)
		left, advancing := s.progress(n, asked)
		s.want(left == 1, "one shard is never compared")
		s.want(!advancing || s.Now-asked < ages, "nobody is kept waiting for it")
	}
}
