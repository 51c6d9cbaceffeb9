package traps

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/desk"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// These scenarios run the client library's own state machines. The oracle judges each outcome that they report.

// process returns a client that uses these operators, in this order.
func (s stage) process(key format.Key, timeout time.Duration, operators ...int) *sim.Process {
	return s.NewProcess(key, pool.Config{Operators: operators, Timeout: timeout})
}

// desk starts a writer with an empty folder.
func (s stage) desk(key format.Key, config desk.Config, operators ...int) *desk.Desk {
	config.MaxPayments = 8
	if config.Timeout == 0 {
		config.Timeout = time.Second
	}
	return desk.Start(s.World, s.process(key, config.Timeout, operators...), desk.NewFolder(), config)
}

// pay waits for the answer to an order, which is asked for under its name as the key.
func (s stage) pay(d *desk.Desk, order *oracle.Order) writer.Result {
	s.t.Helper()
	var result *writer.Result
	d.Pay(order, true, d.Key.Address(), func(r writer.Result) { result = &r })
	s.Until("an answer for "+order.Name, func() bool { return result != nil })
	return *result
}

func (s stage) paid(d *desk.Desk, name string) {
	s.t.Helper()
	s.want(s.pay(d, &oracle.Order{Name: name}).Outcome == writer.Saved, name+" is saved")
}

// post waits for the verdict on a new note.
func (s stage) post(p *sim.Process) pool.Verdict {
	s.t.Helper()
	note := s.NewNote(p.Key.Address(), 0)
	var verdict *pool.Verdict
	p.Operators(func(operators *pool.Pool) {
		operators.Post([]format.Note{note}, false, func(_ int, v pool.Verdict) { verdict = &v })
	})
	s.Until("a verdict", func() bool { return verdict != nil })
	if verdict.Err != nil && !verdict.Doubt {
		s.Guard(func() { s.Oracle.NoteRefused(&note) })
	}
	return *verdict
}

func TestANoteThatWasAdmittedOrIsUnansweredIsNeverRefused(t *testing.T) {
	s, _ := five(t)
	s.Hold(sim.Is[*wire.Held])
	s.want(s.post(s.process(s.NewKey(), time.Second, 0)).Doubt, "with no answer, it is in doubt")
	s.After(time.Second, func() { s.Isolate(s.N[0]) })
	s.want(s.post(s.process(s.NewKey(), 4*time.Second, 0)).Doubt, "admitted and then declined, it is in doubt")
}

func TestAPaymentThatWasAdmittedOrIsUnansweredIsNeverRefused(t *testing.T) {
	for _, c := range []struct {
		timeout time.Duration
		hangs   bool // so that it does not even say that the payment is in doubt
	}{{time.Second, false}, {4 * time.Second, false}, {time.Second, true}} {
		s, n := five(t)
		d, order := s.desk(s.NewKey(), desk.Config{Timeout: c.timeout}, 0), &oracle.Order{Name: "rent"}
		s.paid(d, "first")
		votes, outcome := s.Hold(sim.Is[*wire.Vote]), writer.Saved
		d.Pay(order, false, d.Key.Address(), func(r writer.Result) { outcome = r.Outcome })
		s.Run(moment)
		s.Isolate(n[0])
		if c.hangs {
			n[0].Pause()
		}
		s.Run(ages)
		votes.Release()
		s.Until("the others commit it", func() bool { return s.Oracle.Head(d.Key.Address()) == 2 })
		s.want(outcome == writer.InDoubt, "it was in doubt")
	}
}

func TestCallersWhoAskAgainDoNotKeepAWriterListeningForEver(t *testing.T) {
	s, n, spare := pairs(t)
	spare[0].Crash() // so that the writer dials the other node
	d := s.desk(s.NewKey(), desk.Config{}, 0, 1)
	s.paid(d, "first")
	spare[0].Start()
	move(n[0], spare[0])
	s.untilVoting(spare[0])
	n[0].Steer(func(c *protocol.Core) { c.SetHomes(0, []uint32{spare[0].ID.Index}) })
	s.Hold(sim.Is[*wire.Forward], sim.From(n[0])) // it still answers pings, but no call
	s.Isolate(n[1], spare[1])
	const callers = 6
	paid := 0
	for i := range callers {
		order := &oracle.Order{Name: fmt.Sprint("order ", i)}
		pause := time.Duration(i) * 200 * time.Millisecond // once, so that one caller or another is always out of time
		var ask func()
		ask = func() {
			d.Pay(order, true, d.Key.Address(), func(r writer.Result) {
				if r.Outcome == writer.Saved {
					paid++
					return
				}
				s.After(pause, ask)
				pause = 0
			})
		}
		s.After(time.Duration(i)*150*time.Millisecond, ask)
	}
	s.After(4*time.Second, s.Heal)
	s.Run(9 * time.Second) // less than the silent node waits for its sibling
	s.want(paid == callers, "all are paid")
}

func TestAFencedWriterCannotRefuseWhatItsSuccessorPaid(t *testing.T) {
	for name, kind := range map[string]struct{ bound, presumes bool }{
		"a desk": {bound: true}, "a wallet that claims": {}, "a wallet that presumes": {presumes: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := five(t)
			key, order := s.NewKey(), &oracle.Order{Name: "rent"}
			config := desk.Config{Wallet: kind.presumes}
			if kind.bound {
				config.Account = &format.Account{Partitions: []format.Address{key.Address()}}
			}
			old := s.desk(key, config, 0)
			old.Overdraws = func(o *oracle.Order) bool { return o == order }
			s.paid(old, "first")
			s.want(s.pay(s.desk(key, config, 1), order).Outcome == writer.Saved, "the standby pays")
			s.want(s.pay(old, order).Outcome == writer.InDoubt, "the old writer cannot tell")
			s.want(errors.Is(old.Core.Err(), writer.ErrFenced), "it has stopped")
		})
	}
}

func TestAFencedWriterCannotSetAsideWhatItsSuccessorPaid(t *testing.T) {
	s, _ := five(t)
	key, order := s.NewKey(), &oracle.Order{Name: "rent"}
	old := s.desk(key, desk.Config{Overdraws: func(*oracle.Order) bool { return true }}, 0)
	old.Do(old.Core.Claim)
	s.Run(ages)
	s.want(s.pay(s.desk(key, desk.Config{}, 1), order).Outcome == writer.Saved, "the standby pays")
	s.want(s.pay(old, order).Outcome == writer.InDoubt, "the old writer cannot tell")
}

func TestRepeatsDoNotPutAnAnswerOff(t *testing.T) {
	s, n := five(t)
	d, order, answers := s.desk(s.NewKey(), desk.Config{Timeout: time.Second}, 0), &oracle.Order{Name: "rent"}, 0
	n[0].Crash()
	for range 6 {
		d.Pay(order, true, d.Key.Address(), func(writer.Result) { answers++ })
		s.Run(time.Second / 2)
	}
	s.want(answers > 0, "the first caller has its answer")
}

func TestAStandbyFindsAKeyThatWasPaidAfterItWasAsked(t *testing.T) {
	s, _ := five(t)
	key, order := s.NewKey(), &oracle.Order{Name: "rent"}
	first := s.pay(s.desk(key, desk.Config{}, 0), order)
	s.want(s.pay(s.desk(key, desk.Config{}, 1), order) == first, "the standby reports the first payment")
}

func TestABeatenTransitionIsNotReportedAsSaved(t *testing.T) {
	s, _ := five(t)
	key := s.NewKey()
	old := s.desk(key, desk.Config{}, 0)
	s.paid(old, "first")
	s.paid(s.desk(key, desk.Config{}, 1), "second")
	s.want(s.pay(old, &oracle.Order{Name: "third"}).Outcome != writer.Saved, "the old writer pays no more")
}

// Unless the standby's refusal is a transition, the old folder's still extends the chain.
func TestAnOldFolderCannotPayWhatAStandbyRefused(t *testing.T) {
	refuseWhatAnOldFolderHolds(t, func(s stage, old *desk.Desk) { s.paid(old, "first") })
}

// Here the standby may not write a transition to rule the old one out, since that would begin the chain.
func TestAnOldFolderCannotBeginAChainWithWhatAStandbyRefused(t *testing.T) {
	refuseWhatAnOldFolderHolds(t, func(s stage, old *desk.Desk) {
		old.Do(old.Core.Claim)
		s.Run(ages)
	})
}

func refuseWhatAnOldFolderHolds(t *testing.T, begin func(stage, *desk.Desk)) {
	s, n := five(t)
	key, order, folder := s.NewKey(), &oracle.Order{Name: "rent"}, desk.NewFolder()
	config := desk.Config{Timeout: time.Second, MaxPayments: 1}
	old := desk.Start(s.World, s.process(key, time.Second, 0), folder, config)
	begin(s, old)
	n[0].Crash()
	old.Pay(order, true, key.Address(), func(writer.Result) {})
	s.Run(moment)
	old.Kill()

	standby := s.desk(key, desk.Config{Overdraws: func(*oracle.Order) bool { return true }}, 1)
	s.want(s.pay(standby, order).Outcome == writer.Refused, "the standby refuses")
	s.paid(desk.Start(s.World, s.process(key, time.Second, 2), folder, config), "last")
}

func TestATransitionIsOnTheWritersDiskBeforeItIsSent(t *testing.T) {
	s, n := five(t)
	d := s.desk(s.NewKey(), desk.Config{}, 0)
	s.paid(d, "first")
	s.Weather.Fsync.Least = time.Second
	d.Pay(&oracle.Order{Name: "second"}, true, d.Key.Address(), func(writer.Result) {})
	s.Run(moment)
	s.Weather = sim.Calm
	d.Kill()
	s.Run(ages)
	s.want(n[0].Durable.Chain(d.Key.Address()).Tail.Number == 1, "nothing was sent")
}

func TestAWriterGivesWayToOneThatBeganLater(t *testing.T) {
	s, n := five(t)
	key := s.NewKey()
	n[0].Pause()
	earlier := s.desk(key, desk.Config{}, 0)
	earlier.Do(earlier.Core.Claim)
	s.Run(moment)
	later := s.desk(key, desk.Config{}, 1)
	s.paid(later, "first")
	n[0].Resume()
	s.Run(ages)
	s.paid(later, "second")
}

// Clocks that are behind the chain's counter leave the two to outbid each other, at one operator or at two.
func TestRivalsWithWrongClocksDoNotStallAChain(t *testing.T) {
	s, _ := five(t)
	key := s.NewKey()
	ahead := s.desk(key, desk.Config{}, 0)
	ahead.Skew = time.Hour
	s.paid(ahead, "first")
	for round := range 20 {
		head := s.Oracle.Head(key.Address())
		for operator := range 2 {
			rival := s.desk(key, desk.Config{}, 1+operator*(round%2))
			rival.Whims = 1
			rival.Do(rival.Core.Claim)
		}
		s.Run(time.Second)
		s.want(s.Oracle.Head(key.Address()) > head, "one of the two has written")
	}
}

func TestAWriterGetsPastTwoOperatorsThatAreCutOff(t *testing.T) {
	s, n := five(t)
	s.Isolate(n[0], n[1])
	s.Run(ages)
	s.paid(s.desk(s.NewKey(), desk.Config{Timeout: 2 * time.Second}, 0, 1, 2, 3, 4), "first")
}
