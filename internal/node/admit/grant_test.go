package admit

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
)

// A sender has an endless backlog, and keeps within its window.
type sender struct {
	tab   Tab
	grant wire.Grant
	load  int
}

type answer struct {
	to    *sender
	notes int
	grant wire.Grant
}

// The node's speed is unknown to it, and changes. After a second at each speed, it must be kept busy and refuse nothing.
func TestWindowsKeepAQueueShortAndNeverEmpty(t *testing.T) {
	for _, conns := range []int{1, 10, 100} {
		for _, roundTrip := range []time.Duration{2 * ms, 100 * ms} {
			var q Queue[int]
			senders, answers := make([]sender, conns), map[time.Duration][]answer{}
			reply := func(now time.Duration, j Job[int]) {
				s := &senders[j.Value]
				answers[now+roundTrip] = append(answers[now+roundTrip], answer{s, j.Units, q.Grant(now, &s.tab)})
			}
			now := time.Duration(0)
			for _, notesPerMs := range []int{50, 10, 40} {
				served, refused, credit := 0, 0, 0
				for began := now; now < began+4*time.Second; now += ms {
					if now == began+2*time.Second {
						served, refused = 0, 0
					}
					for _, a := range answers[now] {
						a.to.load, a.to.grant = a.to.load-a.notes, a.grant
					}
					for i := range senders {
						s := &senders[i]
						for retry.Room(&s.grant, wire.NotesClass, s.load, false) > 0 {
							notes := min(retry.Room(&s.grant, wire.NotesClass, s.load, false), retry.FullBatch)
							q.Push(now, Job[int]{Price: Price{Class: Send, Cost: time.Duration(notes), Units: notes}, Conn: uint64(i), Tab: &s.tab, Value: i})
							s.load += notes
						}
					}
					q.Observe(now, Load{})
					for credit = min(credit, 0) + notesPerMs; credit > 0 && q.Len() > 0; {
						j, _ := q.Take(now, Load{})
						credit, served = credit-j.Units, served+j.Units
						reply(now, j)
					}
					for j, _, found := q.Refuse(now); found; j, _, found = q.Refuse(now) {
						refused += j.Units
						reply(now, j)
					}
				}
				if served < 2000*notesPerMs*9/10 || refused > 0 {
					t.Errorf("%d connections, %v away, at %d notes a millisecond: %d served and %d refused in 2 s", conns, roundTrip, notesPerMs, served, refused)
				}
			}
		}
	}
}

func TestAConnectionIsToldOfItsOwnWait(t *testing.T) {
	var q Queue[int]
	var heavy, light Tab
	push := func(now time.Duration, conn uint64, tab *Tab) {
		j := job(Send, 1, conn, ms)
		j.Tab = tab
		q.Push(now, j)
	}
	for range 100 {
		push(0, 1, &heavy)
	}
	q.Take(90*ms, Load{})
	push(97*ms, 2, &light)
	q.Take(100*ms, Load{})
	for tab, want := range map[*Tab]wire.Millis{&heavy: 100, &light: 3} {
		if got := q.Grant(100*ms, tab).Queued[wire.NotesClass]; got != want {
			t.Errorf("it is told of %d ms, want %d", got, want)
		}
	}
}

// A refusal that the grant does not explain would leave the client one request at a time for over a second.
func TestARefusalThatEmptiesTheQueueStillTellsOfIt(t *testing.T) {
	var q Queue[int]
	var tab Tab
	for _, since := range []time.Duration{0, 199 * ms} {
		j := job(Send, 1, 1, ms)
		j.Tab = &tab
		q.Push(since, j)
	}
	q.Refuse(200 * ms)
	_, wait, _ := q.Refuse(200 * ms)
	during, after := q.Grant(200*ms, &tab), q.Grant(200*ms+wait, &tab)
	if q.Len() > 0 || during.Queued[wire.NotesClass] != 200 || after.Queued[wire.NotesClass] != 0 {
		t.Errorf("%d wait; it is told of %v, and later of %v", q.Len(), during.Queued, after.Queued)
	}
}

// The operators are far apart, so every note waits 10 ms for its turn, although there is room for many more.
func TestLightSendersDoNotNarrowAHeavyOnesWindow(t *testing.T) {
	var q Queue[int]
	now, conn := time.Duration(0), uint64(0)
	for ; now < 2*time.Second; now += ms {
		for range 10 {
			conn++
			q.Push(now, job(Send, 1, conn, ms/100))
		}
		q.Observe(now, Load{})
		for q.Len() > 100 {
			q.Take(now, Load{})
		}
	}
	if got := q.Grant(now, new(Tab)).Windows[wire.NotesClass]; got < 1000 {
		t.Errorf("the window is %d notes", got)
	}
}

// A desk acts on the first refusal of its pipeline, so that one must not count the rest, which follow it out.
func TestARefusedTransitionWaitsOnlyForOtherConnections(t *testing.T) {
	for others, want := range []time.Duration{leastRetry, turnRetry} {
		var q Queue[int]
		q.Push(0, job(Transition, 1, 1, ms))
		q.Push(0, job(Transition, 1, 1, ms))
		for range others {
			q.Push(ms, job(Transition, 2, 2, ms))
		}
		for range 2 {
			if _, wait, _ := q.Refuse(policies[Transition].patience); wait != want {
				t.Errorf("with %d of others waiting, it is told to wait %v, want %v", others, wait, want)
			}
		}
	}
}

func TestAFullLoopNarrowsOnlyTheWindowsOfItsOwnClients(t *testing.T) {
	idle, full := new(Queue[int]), new(Queue[int])
	for range 1000 {
		full.Push(0, Job[int]{Price: Price{Class: Send, Cost: time.Millisecond, Units: 1}})
	}
	now := 150 * time.Millisecond
	idle.Observe(now, Load{})
	full.Observe(now, Load{})
	for k, own := range []*Queue[int]{idle, full} {
		tabs := make([]Tab, 2)
		tabs[k].Use(Send)
		got, want := JointGrant(now, []*Queue[int]{idle, full}, tabs), own.Grant(now, new(Tab))
		if got.Windows[wire.NotesClass] != want.Windows[wire.NotesClass] {
			t.Errorf("a client of loop %d is granted %+v, and not %+v", k, got, want)
		}
	}
	if wide, narrow := idle.Grant(now, new(Tab)), full.Grant(now, new(Tab)); narrow.Windows[wire.NotesClass] >= wide.Windows[wire.NotesClass] {
		t.Errorf("the full queue grants %+v, and the idle one %+v", narrow, wide)
	}
}
