package traps

import (
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/desk"
	"noterelay.example/noterelay/internal/sim/oracle"
	"noterelay.example/noterelay/internal/sim/scene"
)

// A rider is a wallet's new writer, whose claim rides on its first transition.
func (s stage) rider(key format.Key, operator int) *desk.Desk {
	return s.desk(key, desk.Config{Wallet: true, Timeout: 5 * time.Second}, operator)
}

func TestAWalletsWriteTakesFewRoundTripsBetweenOperators(t *testing.T) {
	const trip = 8 * time.Millisecond
	s, n := five(t)
	payer, collector := s.NewKey(), s.Writer()
	s.paid(s.rider(payer, 0), "first")
	s.Save(n[0], collector.Address)
	s.Weather.Link.Least, s.Weather.Fsync.Least = trip/2, 0
	wallet := s.rider(payer, 1)
	// trips leaves out the client's dial and its calls. A note goes first, as on any network that is not idle.
	trips := func(calls int, write func()) int {
		s.Run(ages)
		s.post(wallet.Process)
		began := s.Now
		write()
		return int((s.Now-began+trip/2)/trip) - calls
	}
	if got := trips(2, func() { s.paid(wallet, "second") }); got > 2 {
		t.Errorf("a payment took %d", got)
	}
	if got := trips(3, func() {
		scene.Reply[*wire.History](s.Scene, collector.Call(n[1], &wire.ReadChain{Partition: collector.Address, From: wire.FromSnapshot}))
		s.Commit(n[1], collector, collector.Next(s.Fetch(n[1], collector.Client)))
	}); got > 3 {
		t.Errorf("a collection took %d", got)
	}
}

// staleOperator commits a second transition, which the last operator hears nothing of until the rule is released.
func (s stage) staleOperator(key format.Key, second *oracle.Order) (writer.Result, *sim.Rule) {
	first := s.rider(key, 0)
	s.paid(first, "first")
	s.Run(ages)
	news := s.Hold(sim.To(s.N[4]))
	return s.pay(first, second), news
}

func TestOnlyAWalletGetsAHeadThatMayBeStale(t *testing.T) {
	s, n := five(t)
	bound := s.Desks(1)[0]
	s.Commit(n[0], bound, bound.Next(nil))
	s.Run(ages)
	news := s.Hold(sim.To(n[4]))
	s.Commit(n[0], bound, bound.Next(nil))
	s.After(moment, news.Release)
	read := bound.Call(n[4], &wire.ReadChain{Partition: bound.Address, From: wire.FromSnapshot})
	s.want(scene.Reply[*wire.History](s.Scene, read).Head == 2, "the desk gets its last transition")
}

func TestAStaleHeadJustifiesNoRefusal(t *testing.T) {
	for name, c := range map[string]struct{ keyed, needsWages bool }{
		"funded since": {needsWages: true}, "funded since, with a key": {keyed: true, needsWages: true},
		"funded before": {}, "funded before, with a key": {keyed: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := five(t)
			key := s.NewKey()
			_, news := s.staleOperator(key, &oracle.Order{Name: "wages"})
			late, outcome := s.rider(key, 4), writer.InDoubt
			late.Overdraws = func(*oracle.Order) bool { return c.needsWages && late.Head().Number < 2 }
			late.Pay(&oracle.Order{Name: "rent"}, c.keyed, key.Address(), func(r writer.Result) { outcome = r.Outcome })
			s.Run(moment)
			news.Release()
			s.Run(ages)
			s.want(outcome == writer.Saved, "it is saved")
		})
	}
}

func TestARiderOnAStaleHeadPaysNoKeyAgain(t *testing.T) {
	s, _ := five(t)
	key, order := s.NewKey(), &oracle.Order{Name: "rent"}
	first, news := s.staleOperator(key, order)
	s.After(moment, news.Release)
	s.want(s.pay(s.rider(key, 4), order) == first, "it reports the first payment")
	s.want(s.Counts["transition dropped"] == 1, "it had signed another")
}

func TestALateRiderCannotPayWhatAWalletRefused(t *testing.T) {
	refuseWhatARiderHasSent(t, func(s stage, wallet *desk.Desk) { s.paid(wallet, "first") })
}

func TestALateRiderCannotBeginAChainWithWhatAWalletRefused(t *testing.T) {
	refuseWhatARiderHasSent(t, func(stage, *desk.Desk) {})
}

// The rider's clock is ahead, so no claim of the other writer fences it.
func refuseWhatARiderHasSent(t *testing.T, begin func(stage, *desk.Desk)) {
	s, n := five(t)
	key, order := s.NewKey(), &oracle.Order{Name: "rent"}
	wallet := s.rider(key, 0)
	wallet.Overdraws = func(o *oracle.Order) bool { return o == order }
	begin(s, wallet)
	s.Run(ages)

	rider := s.rider(key, 1)
	rider.Skew = time.Hour
	rider.Do(rider.Core.Want)
	s.Until("it presumes", rider.Core.Writable)
	late := s.Hold(sim.From(n[1]))
	rider.Pay(order, true, key.Address(), func(writer.Result) {})
	s.Run(moment)
	rider.Kill()

	s.want(s.pay(wallet, order).Outcome == writer.Refused, "the wallet refuses")
	late.Release()
	s.Run(ages)
}

func TestARiderOutranksAnEarlierWriterWhoseClockWasAhead(t *testing.T) {
	s, _ := five(t)
	key := s.NewKey()
	ahead := s.rider(key, 0)
	ahead.Skew = time.Hour
	s.paid(ahead, "first")
	s.paid(s.rider(key, 0), "second")
}

func TestAClaimThatRodeFencesAndIsFenced(t *testing.T) {
	s, _ := five(t)
	key := s.NewKey()
	first, second, third := s.rider(key, 0), s.rider(key, 1), s.rider(key, 2)
	s.paid(first, "first")
	s.Run(moment)
	s.paid(second, "second")
	s.want(s.pay(first, &oracle.Order{Name: "third"}).Outcome != writer.Saved, "the first pays no more")
	third.Skew = time.Hour
	third.Do(third.Core.Claim)
	s.Run(ages)
	s.pay(second, &oracle.Order{Name: "fourth"})
	s.want(errors.Is(second.Core.Err(), writer.ErrFenced), "it has stopped")
}

func TestRidersThatStartTogetherDoNotStallAChain(t *testing.T) {
	s, _ := five(t)
	key := s.NewKey()
	for round := range 20 {
		head := s.Oracle.Head(key.Address())
		for operator := range 3 {
			rival := s.rider(key, operator*(round%2))
			rival.Skew, rival.Whims = time.Duration(round%3)*time.Minute, 2
			rival.Do(rival.Core.Want)
		}
		s.Run(2 * time.Second)
		s.want(s.Oracle.Head(key.Address()) >= head+2, "one of them has written twice")
	}
}
