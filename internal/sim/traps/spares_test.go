package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim"
)

// atEase returns a wallet that has written through a node, long enough ago to be out of memory.
func (s stage) atEase(owner *sim.Node) *sim.Writer {
	w := s.Writer()
	s.Commit(owner, w, w.Next(nil))
	s.Run(atRest)
	s.noRepair()
	s.Save(owner, s.Writer().Address) // all have then just answered, so it can choose among them
	return w
}

func TestOnlyAMajorityVotesForAWalletsWriteAndAllHaveIt(t *testing.T) {
	s, n := five(t)
	w, payee := s.atEase(n[0]), s.Writer()
	note := s.Save(n[0], w.Address)
	next := w.Next(s.Fetch(n[0], w.Client), payee.Address)
	w.Claim.Counter++
	clear(s.Counts)
	s.Commit(n[0], w, next)
	s.Run(40 * time.Millisecond) // less than it takes to sweep
	for _, node := range n {
		chain := node.Durable.Chain(w.Address)
		s.want(chain == n[0].Durable.Chain(w.Address) && chain.Committed == 2, "every replica stands where the owner does")
		s.want(!node.Durable.Holds(note.ID), "the consumed note is gone")
		s.want(node.Durable.Keys(host.TableOutputs, s.Net.ShardOf(w.Address)) == 0, "no delivered output is kept")
	}
	s.want(s.Counts["Vote"] == 2 && s.Counts["Commit"] == 4, "two peers vote, and each is told once")
	s.want(s.Counts["AskChain"]+s.Counts["Delivered"] == 0, "one message tells a spare all")
}

func TestTheSparesVoteWhenTheVotersAreSlow(t *testing.T) {
	for name, request := range map[string]func(sim.Packet) bool{"to promise": sim.Is[*wire.Prepare], "to vote": sim.Is[*wire.Accept]} {
		t.Run(name, func(t *testing.T) {
			s, n := five(t)
			s.atEase(n[0])
			voters := map[*sim.Node]bool{}
			s.Hold(request, func(p sim.Packet) bool {
				if len(voters) < 2 {
					voters[p.To] = true
				}
				return voters[p.To]
			})
			w := s.Writer()
			w.Submit(n[0], w.Next(nil))
			s.Run(200 * time.Millisecond) // less than an owner waits before it repeats itself
			s.want(n[0].Durable.Chain(w.Address).Committed == 1, "the spares stand in at once")
		})
	}
}

func TestTheSparesVoteAtOnceWhenTheVotersAreBehind(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.noRepair()
	s.Hold(sim.Is[*wire.Commit], sim.To(n[1], n[2]))
	missed := s.Hold(sim.Is[*wire.Accept], sim.To(n[1], n[2]))
	s.Commit(n[0], w, w.Next(nil))
	s.Run(atRest)
	missed.Stop()
	s.Save(n[0], s.Writer().Address) // so that all have just answered
	clear(s.Counts)
	w.Submit(n[0], w.Next(nil))
	s.Run(40 * time.Millisecond) // less than a tick
	s.want(s.Counts["Tip"] > 0, "a voter is behind")
	s.want(n[0].Durable.Chain(w.Address).Committed == 2, "the spares stand in at once")
}

func TestASpareKeepsTheOutputsThatAreNotDelivered(t *testing.T) {
	s, n := five(t)
	w, payee := s.atEase(n[0]), s.Writer()
	s.Hold(sim.Is[*wire.Append])
	s.Commit(n[0], w, w.Next(nil, payee.Address))
	s.Run(200 * time.Millisecond)
	for _, node := range n {
		s.want(node.Durable.Keys(host.TableOutputs, s.Net.ShardOf(w.Address)) == 1, "every replica could deliver them")
	}
}

func TestARecordAtRestLeavesWithItsShard(t *testing.T) {
	s, n, spare := pairs(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	s.Run(atRest)
	replace(spare[0])
	s.untilVoting(spare[0])
	n[0].Outrank(0, spare[0].Replica(0).Mine())
	s.Until("the old node stops", func() bool { return !votes(n[0]) })
	n[0].Erase(0)
	s.Run(moment)
	spare[0].Crash()
	n[0].Place(0, catchup.Order{Hold: true}) // the same process, with a new replica
	s.untilVoting(n[0])
	s.want(n[0].Durable.Chain(w.Address).Committed == 1, "the new replica has the chain")
}
