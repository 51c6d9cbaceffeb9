package pool

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestAWriteAtANodeThatWasNeverHeardMovesOnAndStaysInDoubt(t *testing.T) {
	for _, othersDecline := range []bool{false, true} {
		r, lost := newRig(t, 5, time.Second), map[int]time.Time{}
		r.OnLost = func(operator int, at time.Time) { lost[operator] = at }
		r.frozen = 1
		if othersDecline {
			r.reply = func(int, codec.Value) codec.Value { return wire.Problemf(wire.NoMajority, "no majority") }
		}
		var verdict *Verdict
		began := r.Now
		r.Post([]format.Note{{}}, false, func(_ int, v Verdict) { verdict = &v })
		first := r.conns[0]
		first.Reached()
		first.OpenUnheard()
		for verdict == nil {
			r.run(time.Millisecond)
		}
		if len(r.sockets[first].requests) == 0 || len(lost) != 1 || lost[0].IsZero() {
			t.Errorf("it sent %d requests unheard, and reported %v as lost", len(r.sockets[first].requests), lost)
		}
		if took := r.since(began); verdict.Doubt != othersDecline || !othersDecline && (verdict.Err != nil || took > newcomerGrace+10*time.Millisecond) {
			t.Errorf("it ended after %v with %+v", took, verdict)
		}
	}
}

func TestAnOperatorThatWasLostIsPassedOverForAWhile(t *testing.T) {
	for age, want := range map[time.Duration]int{-time.Hour: 0, time.Second: 1, rememberLost: 0} {
		r, found := newRig(t, 5, time.Second), false
		r.OnLost = func(operator int, at time.Time) { found = operator == 0 && at.IsZero() }
		r.WasLost(0, r.Now.Add(-age))
		r.send()
		if len(r.conns) != 1 || r.conns[0].Operator != want || found != (want == 0) {
			t.Errorf("%v after the loss, it went to operator %d first, and reported it as found: %v", age, r.conns[0].Operator, found)
		}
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
