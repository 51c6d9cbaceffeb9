package pool

import (
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

type keptDiary struct {
	lost map[int]time.Time
	took time.Duration
}

func (d *keptDiary) Lost(operator int, at time.Time) { d.lost[operator] = at }
func (d *keptDiary) Timed(took time.Duration)        { d.took = took }

func newWalletRig(t *testing.T, timeout time.Duration) (*rig, *keptDiary) {
	r, diary := newRig(t, 5, timeout), &keptDiary{lost: map[int]time.Time{}}
	r.Diary = diary
	return r, diary
}

func TestAWalletDialsOnceForAWaitThatIsUsual(t *testing.T) {
	var usual time.Duration
	for _, wantOne := range []bool{false, true} {
		r, diary := newWalletRig(t, time.Second)
		r.handshake = 200 * time.Millisecond
		r.Expect(usual)
		r.send()
		usual = diary.took
		if (len(r.sockets) == 1) != wantOne {
			t.Errorf("it made %d dials, and timed %v", len(r.sockets), usual)
		}
	}
}

func TestAWalletThatWaitsForSlowNodesSeldomDialsADeadOne(t *testing.T) {
	r, _ := newWalletRig(t, 30*time.Second)
	r.off, r.frozen = 0b00011, 0b11100
	r.Post([]format.Note{{}}, false, func(int, Verdict) {})
	for range 5000 {
		r.run(time.Millisecond)
		if c := r.operator(0).dialing; c != nil {
			c.Closed(errors.New("refused"))
		}
	}
	if len(r.sockets) > 8 {
		t.Errorf("it made %d dials in 5 s", len(r.sockets))
	}
}

func TestAWriteWaitsForANodeThatHasAnsweredAndCanStillBeRefused(t *testing.T) {
	for _, othersDecline := range []bool{false, true} {
		r, diary := newWalletRig(t, time.Second)
		r.frozen = 1
		if othersDecline {
			r.reply = func(int, codec.Value) codec.Value { return wire.Problemf(wire.NoMajority, "no majority") }
		}
		began := r.Now
		verdict := r.send()
		if len(diary.lost) != 1 || diary.lost[0].IsZero() {
			t.Errorf("it reported %v as lost", diary.lost)
		}
		took := r.since(began)
		late := !othersDecline && took > newcomerGrace+10*time.Millisecond
		if verdict.Doubt || (verdict.Err != nil) != othersDecline || late {
			t.Errorf("it ended after %v with %+v", took, verdict)
		}
	}
}

func TestAnOperatorThatWasLostIsPassedOverForAWhile(t *testing.T) {
	for age, want := range map[time.Duration]int{-time.Hour: 0, time.Second: 1, rememberLost: 0} {
		r, diary := newWalletRig(t, time.Second)
		r.WasLost(0, r.Now.Add(-age))
		r.send()
		_, found := diary.lost[0]
		if len(r.conns) != 1 || r.conns[0].Operator != want || found != (want == 0) {
			t.Errorf("%v after the loss, it went to operator %d first, and reported it as found: %v", age, r.conns[0].Operator, found)
		}
	}
}

func TestAVisitThatIsServedLeavesNoMoreLossesThanAMinority(t *testing.T) {
	r, diary := newWalletRig(t, time.Second)
	for operator := range 4 {
		diary.lost[operator] = r.Now.Add(-time.Duration(operator) * time.Second)
		r.WasLost(operator, diary.lost[operator])
	}
	r.send()
	for operator, at := range diary.lost {
		if at.IsZero() != (operator >= 2) {
			t.Errorf("operator %d is remembered as lost at %v", operator, at)
		}
	}
}

func TestAWalletThatIsLimitedToOneOperatorIsServed(t *testing.T) {
	r, diary := newWalletRig(t, time.Second)
	r.Operators, r.operators = r.Operators[:1], r.operators[:1]
	r.WasLost(0, r.Now)
	r.send()
	if at, told := diary.lost[0]; !told || !at.IsZero() {
		t.Errorf("its operator is remembered as lost: %v", diary.lost)
	}
}

func TestAnOperatorThatIsNotReadyCountsAsLost(t *testing.T) {
	r, diary := newWalletRig(t, time.Second)
	r.reply = func(operator int, body codec.Value) codec.Value {
		if operator == 0 {
			return wire.Problemf(wire.NotReady, "catching up")
		}
		return saveAll(operator, body)
	}
	r.Post([]format.Note{{}}, false, func(int, Verdict) {})
	first := r.conns[0]
	r.run(100 * time.Millisecond)
	first.Heard(wire.Reply{Body: new(wire.Grant)}, nil)
	if len(diary.lost) != 1 || diary.lost[0].IsZero() {
		t.Errorf("it reported %v as lost", diary.lost)
	}
}

func TestAVisitorPingsLateForAVerdictOnceItsOrderIsSaved(t *testing.T) {
	r, answered := newRig(t, 5, 5*time.Second), None
	r.reply = func(operator int, body codec.Value) codec.Value {
		if _, order := body.(*wire.Send); order {
			return saveAll(operator, body)
		} else if operator != 0 {
			return &wire.Page{}
		}
		return nil
	}
	r.Call(Call{Body: &wire.Await{}}, func(_ codec.Value, operator int, _ error) { answered = operator })
	r.send()
	r.frozen = 1 << 0
	r.run(latestHeldPing - 10*time.Millisecond)
	if sent := r.sockets[r.conns[0]].requests; len(sent) > 0 {
		t.Errorf("it sent a %T", sent[0].Body)
	}
	r.run(100 * time.Millisecond)
	if answered <= 0 {
		t.Error("it is still at the frozen operator")
	}
}
