package clock

import (
	"testing"
	"time"
)

var noon = time.UnixMilli(1_800_000_000_000)

// A machine has a clock that is a week ahead.
type machine struct {
	Clock
	now Moment
}

func newMachine() *machine { return &machine{now: Moment{Wall: noon.Add(7 * 24 * time.Hour)}} }

func (m *machine) pass(d time.Duration) { m.now = Moment{m.now.Wall.Add(d), m.now.Monotonic + d} }

func (m *machine) hear(afterNoon time.Duration) {
	m.Hear(uint64(noon.Add(afterNoon).UnixMilli()), m.now)
}

func (m *machine) expect(t *testing.T, afterNoon time.Duration, wantSure bool) {
	t.Helper()
	if now, sure := m.Now(m.now); now.Sub(noon) != afterNoon || sure != wantSure {
		t.Errorf("it is %v after noon, sure: %t; want %v, %t", now.Sub(noon), sure, afterNoon, wantSure)
	}
}

func TestTheTimeIsUnsureUntilANodeKnowsIt(t *testing.T) {
	m := newMachine()
	m.Hear(0, m.now)
	m.expect(t, 7*24*time.Hour, false)
	m.hear(0)
	m.pass(time.Hour)
	m.expect(t, time.Hour, true)
}

func TestSettingTheMachinesClockMovesNothing(t *testing.T) {
	for _, step := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		m := newMachine()
		m.hear(0)
		m.now.Wall = m.now.Wall.Add(step)
		m.expect(t, 0, false)
		m.HearAnswer(uint64(noon.UnixMilli()), m.now, m.now)
		m.expect(t, 0, true)
	}
}

func TestAMachineThatHasSleptMustHearTheTimeAgain(t *testing.T) {
	m := newMachine()
	m.hear(0)
	m.now.Wall = m.now.Wall.Add(8 * time.Hour)
	m.expect(t, 0, false)
	m.hear(8 * time.Hour)
	m.expect(t, 8*time.Hour, true)
}

func TestAnAnswerThatHasWaitedThroughASleepMakesNothingSure(t *testing.T) {
	m := newMachine()
	m.hear(0)
	asked := m.now
	m.now.Wall = m.now.Wall.Add(8 * time.Hour)
	m.hear(0)
	m.HearAnswer(uint64(noon.UnixMilli()), asked, m.now)
	m.expect(t, 0, false)
	m.pass(confirmAfter) // so only its clock was set
	m.hear(confirmAfter)
	m.expect(t, confirmAfter, true)
}

func TestAnswersThatHaveWaitedDoNotSetTheTimeBack(t *testing.T) {
	m := newMachine()
	m.hear(0)
	for range 2 {
		m.pass(time.Hour)
		m.hear(time.Second)
		m.hear(2 * time.Second)
		m.expect(t, m.now.Monotonic, true)
		m.hear(m.now.Monotonic - 200*time.Millisecond)
		m.expect(t, m.now.Monotonic, true)
	}
}

func TestAnEarlierTimeIsBelievedOnceItIsToldAgain(t *testing.T) {
	m := newMachine()
	m.hear(time.Hour)
	m.hear(0)
	m.pass(confirmAfter)
	m.hear(confirmAfter)
	m.expect(t, confirmAfter, true)
}

func TestARightMachineIsNotSetBackByALateAnswer(t *testing.T) {
	m := &machine{now: Moment{Wall: noon}}
	m.hear(-2 * time.Second)
	m.expect(t, 0, true)
}
