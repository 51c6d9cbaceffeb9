package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

func TestABusyChainsCommitsAreAnnouncedTogether(t *testing.T) {
	s, n := five(t)
	desk, payee := s.Writer(), s.Writer()
	const count = 30
	for range count {
		s.Commit(n[0], desk, desk.Next(nil, payee.Address))
	}
	s.Run(moment)
	for _, peer := range n {
		s.want(peer.Durable.Chain(desk.Address).Committed == count, "every replica has the last commit")
	}
	s.Converge()
	s.want(s.Counts["AskDelivered"] == 0 && len(s.Fetch(n[1], payee.Client)) == count, "no stand-in was left in doubt")
	s.want((s.Counts["Commit"]+s.Counts["Delivered"])/len(n[1:]) <= count/3, "one message tells of several transitions")
}

func TestAReaderDoesNotWaitForTheNextAnnouncement(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.noRepair()
	s.Commit(n[4], w, w.Next(nil))
	s.Commit(n[4], w, w.Next(nil))
	began := s.Now
	history := scene.Reply[*wire.History](s.Scene, w.Call(n[0], &wire.ReadChain{Partition: w.Address}))
	s.want(history.Head == 2 && s.Now-began < 15*time.Millisecond, "the read takes a few round trips")
}

func TestAnAnnouncementDropsNoOutputThatStillWaits(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	desk, full, other := s.Writer(), s.Writer(), s.Writer()
	s.brim(n[0], full.Address)
	s.Commit(n[0], desk, desk.Next(nil))
	both := desk.Next(nil, full.Address, other.Address)
	s.Commit(n[0], desk, both) // so soon that it is not announced before its delivery ends
	s.Run(moment)
	n[0].Crash()

	s.Commit(n[1], full, full.Next(s.Fetch(n[1], full.Client)))
	s.Run(2 * ages)
	s.waiting(n[1], full, both.Outputs[0])
}

func TestAPromiseRepeatsNoCertificateThatItsOwnerHas(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	s.Run(moment)
	proofs := s.Hold(sim.Is[*wire.ChainState], func(p sim.Packet) bool { return len(p.Body.(*wire.ChainState).Certificate.Proof) > 0 })
	s.Commit(n[1], w, w.Next(nil))
	s.want(len(proofs.Held) == 0, "no promise carries a proof")
}

func TestAForgedTransitionAmongManyGoodOnesIsRefused(t *testing.T) {
	s, n := five(t)
	accepts := s.Hold(sim.Is[*wire.Accept], sim.To(n[1]))
	for range 8 {
		w := s.Writer()
		s.Commit(n[0], w, w.Next(nil))
	}
	var sent wire.Envelope
	for _, p := range accepts.Held {
		sent.Messages = append(sent.Messages, p.Message)
	}
	check := func(spoil func(last *format.Transition)) error {
		var e wire.Envelope
		s.want(codec.Decode(codec.Encode(&sent), &e) == nil, "the envelope decodes")
		spoil(e.Messages[len(e.Messages)-1].Body.(*wire.Accept).Entries[0])
		return e.Check(s.Net, 0)
	}
	s.want(check(func(*format.Transition) {}) == nil, "the good ones pass")
	s.want(check(func(last *format.Transition) { last.Signature[0]++ }) != nil, "the forgery is refused")
}
