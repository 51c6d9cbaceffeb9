package pool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// order posts one awaited note, and runs until its verdict. The crowded operators turn every connection away.
func (r *rig) order(crowded set, proved bool) (verdict Verdict, took time.Duration) {
	began, ended := r.Now, false
	r.PostSend(wire.Send{Notes: []format.Note{{}}, Awaited: true}, false, func(_ int, v Verdict) { verdict, ended = v, true })
	for r.frozen |= crowded; !ended; r.run(time.Millisecond) {
		for _, c := range slices.Clone(r.conns) {
			switch {
			case !crowded.has(c.Operator):
			case c.roundTrip == 0:
				c.Reached()
				c.OpenEarly()
			default:
				c.TurnedAway(wire.Busy(0, "crowded"), proved)
			}
		}
	}
	return verdict, r.since(began)
}

func TestAnOrderThatAllDoorsTurnAwayEndsSoonAfterFewDials(t *testing.T) {
	for _, proved := range []bool{true, false} {
		r, diary := newWalletRig(t, 30*time.Second)
		v, took := r.order(0b11111, proved)
		if !errors.Is(v.Err, ErrBusy) || v.Doubt == proved || took > retry.BusyLimit || len(r.sockets) > 3 {
			t.Errorf("with the proof %v, it ended with %+v after %v and %d dials", proved, v, took, len(r.sockets))
		}
		for operator, at := range diary.lost {
			if !at.IsZero() {
				t.Errorf("operator %d was reported as lost", operator)
			}
		}
	}
}

func TestAnOrderGetsPastCrowdedDoorsAndFrozenOperators(t *testing.T) {
	for _, c := range []struct{ crowded, frozen set }{{0b1, 0}, {0b11, 0}, {0b1, 0b110}, {0b1001, 0b110}} {
		r, _ := newWalletRig(t, 5*time.Second)
		r.frozen = c.frozen
		if v, took := r.order(c.crowded, true); v.Err != nil {
			t.Errorf("%+v: it ended with %v after %v", c, v.Err, took)
		}
	}
}

func TestAnOrderWaitsAWhileForItsTellerAndDialsNoOtherOperator(t *testing.T) {
	for behindFor, saved := range map[time.Duration]bool{retry.BusyLimit - time.Millisecond: true, time.Minute: false} {
		r, _ := newWalletRig(t, 30*time.Second)
		ends, asked := r.Now.Add(behindFor), 0
		r.reply = func(operator int, body codec.Value) codec.Value {
			asked++
			if r.Now.Before(ends) {
				return wire.Problemf(wire.Behind, "behind").About(body.(*wire.Send).Notes)
			}
			return saveAll(operator, body)
		}
		v, took := r.order(0, false)
		if (v.Err == nil) != saved || !saved && (!errors.Is(v.Err, ErrBusy) || v.Doubt) || took > 3*time.Second || len(r.sockets) != 1 || asked > 6 {
			t.Errorf("it ended with %+v after %v, %d dials and %d requests", v, took, len(r.sockets), asked)
		}
	}
}

func TestAnOrderIsSavedSoonAfterItsTellerHasRoomAndWaitsNoLongerThanTheLimit(t *testing.T) {
	const slack = 100 * time.Millisecond
	for behindFor := slack; behindFor < 2*retry.BusyLimit; behindFor += slack {
		r, _ := newWalletRig(t, 30*time.Second)
		ends := r.Now.Add(behindFor)
		r.reply = func(operator int, body codec.Value) codec.Value {
			if r.Now.Before(ends) {
				return wire.Problemf(wire.Behind, "behind").About(body.(*wire.Send).Notes)
			}
			return saveAll(operator, body)
		}
		most := min(behindFor+max(behindFor, 400*time.Millisecond)*3/2, retry.BusyLimit) + slack
		if v, took := r.order(0, false); took > most || v.Err != nil && behindFor < retry.BusyLimit {
			t.Errorf("behind for %v, it ended with %v after %v", behindFor, v.Err, took)
		}
	}
}

func TestAnOrderEndsAsBusyOnlyOnTheWordOfTwoOperators(t *testing.T) {
	for _, c := range []struct {
		busy, crowded set
		saved         bool
	}{{0b1, 0, true}, {0b11111, 0, false}, {0b1, 0b11110, false}} {
		busy, saved := c.busy, c.saved
		r, _ := newWalletRig(t, 30*time.Second)
		r.grant, r.reply = crowded, func(operator int, body codec.Value) codec.Value {
			if busy.has(operator) {
				return wire.Busy(200*time.Millisecond, "busy")
			}
			return saveAll(operator, body)
		}
		v, took := r.order(c.crowded, true)
		if (v.Err == nil) != saved || !saved && (!errors.Is(v.Err, ErrBusy) || v.Doubt) || took > 2*retry.BusyLimit || len(r.sockets) > 3 {
			t.Errorf("it ended with %+v after %v and %d dials", v, took, len(r.sockets))
		}
	}
}

func TestAnOrderThatWasInDoubtStaysSoWhenItsTellerIsBehind(t *testing.T) {
	r, _ := newWalletRig(t, 30*time.Second)
	reason := wire.InDoubt
	r.reply = func(_ int, body codec.Value) codec.Value {
		defer func() { reason = wire.Behind }()
		return wire.Problemf(reason, "no").About(body.(*wire.Send).Notes)
	}
	if v, _ := r.order(0, false); !errors.Is(v.Err, ErrBusy) || !v.Doubt {
		t.Errorf("it ended with %+v", v)
	}
}
