package sim

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/turn"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A machine runs the real turns of a process with Hardware, as package loop does on a real one. It implements turn.Machine.
//
// A turn takes all its input at the moment it begins, on a clock that runs ahead by
// what that input costs. It finishes once the world's clock has caught up.
type machine struct {
	*Node
	worker
	turns *turn.Turns

	spent   time.Duration // by the half of a turn that is being run
	turning bool          // a turn is under way, or about to begin
	woken   bool          // since the last one began
	due     time.Duration // when the next one is, unless it is woken
}

func (n *Node) newMachine() *machine {
	m := &machine{Node: n}
	m.turns = turn.New(n.Core, m)
	m.startWorker()
	return m
}

// Now implements turn.Machine.
func (m *machine) Now() time.Duration { return m.w.Now - m.epoch + m.spent }

// Tick implements turn.Machine.
func (m *machine) Tick() time.Duration { return cmp.Or(m.hardware.Tick, time.Millisecond) }

// Collecting implements turn.Machine. A simulated node has no garbage.
func (m *machine) Collecting() bool { return false }

// Cores implements turn.Machine. Only its loop takes any time.
func (m *machine) Cores() float64 { return 0 }

// AnyOverdrawn implements turn.Machine.
func (m *machine) AnyOverdrawn() bool {
	return slices.ContainsFunc(m.Mates(), func(n *Node) bool { return n.machine != nil && n.machine.turns.Overdrawn() })
}

// TookMail implements turn.Machine.
func (m *machine) TookMail(e *wire.Envelope) {
	for i := range e.Messages {
		m.spent += m.hardware.cost(e.Messages[i].Body)
	}
}

// TookCalls implements turn.Machine.
func (m *machine) TookCalls(calls []wire.Call) {
	for i := range calls {
		m.spent += m.hardware.cost(calls[i].Body)
	}
}

// Send implements turn.Machine.
func (m *machine) Send(mail host.Mail) {
	m.showCommits(mail)
	m.post(mail)
}

// Save implements turn.Machine. The round is saved in a step of its own, since a crash may strike there.
func (m *machine) Save(round host.Round) {
	m.spent += m.hardware.Round
	m.disk.Close()
	m.work(m.hardware.Round, func() { m.save(round, m.turns.Saved) })
}

// Wake implements turn.Machine.
func (m *machine) Wake() {
	m.woken = true
	if !m.turning {
		m.turning = true
		m.work(0, m.feed)
	}
}

// work schedules a step of the process, which a crash cancels and a pause holds back.
func (m *machine) work(d time.Duration, step func()) { m.after(d, func() { m.arrive(step) }) }

// takeSpent returns how far the machine's clock has run ahead, and puts it back.
func (m *machine) takeSpent() (spent time.Duration) {
	spent, m.spent = m.spent, 0
	return spent
}

func (m *machine) feed() {
	m.woken = false
	m.turns.Feed()
	m.work(m.takeSpent(), m.finish)
}

func (m *machine) finish() {
	next := m.turns.Finish()
	m.checkRest()
	m.work(m.takeSpent(), func() { m.idle(next + m.epoch) })
}

// idle waits for the next turn.
func (m *machine) idle(until time.Duration) {
	m.turning = false
	if m.woken {
		m.Wake()
		return
	}
	at := max(until, m.w.Now+1)
	if m.due > m.w.Now && m.due <= at {
		return
	}
	m.due = at
	m.after(at-m.w.Now, func() {
		if m.due == at {
			m.Wake()
		}
	})
}

// arrive is input that a machine's turns have yet to take. Without a machine the protocol gets it at once.
func (n *Node) arrive(step func()) {
	if n.machine != nil && !n.paused {
		step()
	} else {
		n.input(step)
	}
}
