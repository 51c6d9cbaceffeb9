package traps

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// replaceKey commits a desk's key of a generation, and returns its writer.
func replaceKey(s *scene.Scene, desk *sim.Writer, recovery format.RecoveryKey, generation uint16) *sim.Writer {
	owner := heir(s, desk, recovery, generation)
	s.Claim(s.N[0], owner)
	s.Commit(s.N[0], owner, owner.Next(nil))
	return owner
}

// inEachLayout runs a test with one node for each operator, and with a desk on another node than its account.
func inEachLayout(t *testing.T, test func(s *scene.Scene, desk, colleague *sim.Writer)) {
	for nodes := 1; nodes <= 2; nodes++ {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			s := scene.New(t, sim.Config{Nodes: nodes})
			desks := s.Desks(2)
			for s.Net.ShardOf(desks[0].Address) == s.Net.ShardOf(desks[0].Account.ID(s.Net)) {
				desks[0].Account.Name += "'"
			}
			for _, desk := range desks {
				s.Commit(s.N[0], desk, desk.Next(nil))
			}
			test(s, desks[0], desks[1])
		})
	}
}

func TestAnOperatorThatMissedARecoveryKnowsWhichSignerIsInUse(t *testing.T) {
	inEachLayout(t, func(s *scene.Scene, thief, colleague *sim.Writer) {
		recovery := protect(s, thief)
		second := replaceKey(s, thief, recovery, 1)
		s.Converge()
		unheard := s.Hold(func(p sim.Packet) bool { return p.To.ID.Operator == 4 && p.From.ID.Operator != 4 })
		owner := replaceKey(s, second, recovery, 2)
		madeUp := format.RecoveryKey{Desk: thief.Key, Secret: s.NewKey()}.Replacement(s.Net, 2)
		keys := []format.Key{second.Key, thief.Key, madeUp, owner.Key}
		var calls []*sim.Call
		for _, key := range keys {
			calls = append(calls, colleague.Call(s.N[4], &wire.Lookup{Mailbox: thief.Address, Note: wire.SignerInUse(key.Custody().Signer)}))
		}
		s.Run(moment)
		unheard.Stop()
		for i, call := range calls {
			if out := scene.Reply[*wire.Fate](s, call).Consumed; out != (i < len(keys)-1) {
				t.Errorf("key %d is out of use: %t", i, out)
			}
		}
	})
}

func TestAReplacedKeyReadsNothingOfItsAccount(t *testing.T) {
	inEachLayout(t, func(s *scene.Scene, thief, colleague *sim.Writer) {
		recovery := protect(s, thief)
		amend(s, thief.Account, func(*format.Roster) {}, thief, colleague)
		reads := []func(*sim.Writer, *sim.Node) *sim.Call{
			func(w *sim.Writer, n *sim.Node) *sim.Call { return w.Call(n, &wire.ReadRoot{Account: *w.Account}) },
			func(w *sim.Writer, n *sim.Node) *sim.Call {
				return w.Call(n, &wire.ReadChain{Partition: colleague.Address})
			},
			func(w *sim.Writer, n *sim.Node) *sim.Call {
				return w.Call(n, &wire.ReadChain{Partition: format.Address(w.Account.ID(s.Net)), Changes: true})
			},
		}
		unheard := s.Hold(sim.To(s.Node(4, 0), s.Node(4, s.Nodes-1)))
		second := replaceKey(s, thief, recovery, 1)
		owner := replaceKey(s, second, recovery, 2)
		unheard.Stop()
		usurper := heir(s, thief, format.RecoveryKey{Desk: thief.Key, Secret: s.NewKey()}, 9)
		for _, read := range reads {
			for _, ousted := range []*sim.Writer{thief, second, usurper} {
				_ = s.Fails(read(ousted, s.N[4]), wire.Denied)
			}
		}
		_ = s.Fails(thief.Call(s.N[0], &wire.Fetch{}), wire.Denied) // though its mailbox is empty
		s.Root(s.N[4], owner)
		scene.Reply[*wire.History](s, reads[1](owner, s.N[4]))
		scene.Reply[*wire.History](s, reads[2](owner, s.N[4]))
	})
}

func TestAReplacedKeyApprovesNoAmendment(t *testing.T) {
	inEachLayout(t, func(s *scene.Scene, thief, colleague *sim.Writer) {
		recovery := protect(s, thief)
		first := signedBy(s, thief.Account.Propose(), thief, colleague)
		unheard := s.Hold(sim.To(s.Node(4, 0), s.Node(4, s.Nodes-1)))
		account := amend(s, thief.Account, func(*format.Roster) {}, thief, colleague)
		owner := replaceKey(s, thief, recovery, 1)
		unheard.Stop()
		scene.Reply[*format.Stretch](s, colleague.Call(s.N[4], first)) // a repeat still learns the outcome

		usurper := heir(s, thief, format.RecoveryKey{Desk: thief.Key, Secret: s.NewKey()}, 9)
		for _, n := range s.N {
			_ = s.Fails(colleague.Call(n, signedBy(s, account.Propose(), colleague, thief)), wire.Denied)
			_ = s.Fails(colleague.Call(n, signedBy(s, account.Propose(), usurper, colleague)), wire.Denied)
		}
		amend(s, account, func(*format.Roster) {}, owner, colleague)
	})
}

func TestAReplacedKeyDoesNotLearnWhomItsDeskPays(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desks := s.Desks(2)
	thief, payee := desks[0], desks[1]
	owner := replaceKey(s, thief, protect(s, thief), 1)
	s.Hold(sim.Is[*wire.Held])
	pay(s, s.N[0], owner, payee.Address)
	sees := func(asker *sim.Writer) bool {
		return scene.Reply[*wire.Standing](s, asker.Call(s.N[0], &wire.AskStanding{Mailbox: owner.Address, Towards: &payee.Address})).Sending
	}
	if present, old := sees(owner), sees(thief); !present || old {
		t.Errorf("the new key hears %v, and the old one %v", present, old)
	}
}
