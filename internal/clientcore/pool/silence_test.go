package pool

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// dialTimes returns when each dial began, in order.
func (r *rig) dialTimes() (times []time.Time) {
	for c := range r.sockets {
		times = append(times, c.began)
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

func TestAWalletThatHearsNothingDialsEverMoreSeldom(t *testing.T) {
	for _, reached := range []bool{false, true} {
		r, _ := newWalletRig(t, 30*time.Second)
		r.frozen = 0b11111
		if !reached {
			r.off = r.frozen
		}
		v, times := r.send(), r.dialTimes()
		if !errors.Is(v.Err, ErrTimeout) || v.Doubt || len(times) < 5 || len(times) > 7 {
			t.Fatalf("it ended with %+v after %d dials", v, len(times))
		}
		for i, least := range []time.Duration{0, 0, 600 * time.Millisecond, 3600 * time.Millisecond} {
			if gap := times[i+1].Sub(times[i]); gap < least {
				t.Errorf("dial %d came after %v", i+2, gap)
			}
		}
		if !reached && len(r.conns) > 1 {
			t.Errorf("the system still repeats %d dials", len(r.conns))
		}
	}
}

func TestAWalletPassesLostOperatorsWithoutAPause(t *testing.T) {
	const one, two = 50 * time.Millisecond, 90 * time.Millisecond
	for _, c := range []struct {
		frozen, killed set
		limit          time.Duration
	}{{0b1, 0, one}, {0, 0b1, one}, {0b11, 0, two}, {0b1, 0b10, one}, {0b10, 0b1, one}, {0, 0b11, one}} {
		for _, usual := range []time.Duration{0, 100 * time.Millisecond} { // in which a killed one could be dialled again
			r, _ := newWalletRig(t, 5*time.Second)
			r.frozen, r.off, r.handshake = c.frozen, c.killed, 4*time.Millisecond
			r.Expect(usual)
			began, saved := r.Now, false
			r.Post([]format.Note{{}}, false, func(_ int, v Verdict) { saved = v.Err == nil })
			for ; !saved && r.since(began) < time.Second; r.run(time.Millisecond) {
				if i := slices.IndexFunc(r.conns, func(dial *Conn) bool { return c.killed.has(dial.Operator) }); i >= 0 {
					r.conns[i].Closed(errors.New("refused"))
				}
			}
			if took := r.since(began); took > c.limit+4*usual || len(r.sockets) > 3 {
				t.Errorf("%+v: it took %v and %d dials", c, took, len(r.sockets))
			}
		}
	}
}

func TestAWalletGetsThroughOnceTheSilenceEnds(t *testing.T) {
	for _, timeout := range []time.Duration{5 * time.Second, 30 * time.Second} {
		r, _ := newWalletRig(t, timeout)
		r.off = 0b11111
		r.send()
		r.off = 0
		if v := r.send(); v.Err != nil {
			t.Errorf("with a timeout of %v: %v", timeout, v.Err)
		}
	}
}

func TestAWalletThatAllOperatorsRefuseAsksEverMoreSeldom(t *testing.T) {
	for _, refusal := range []*wire.Problem{wire.Problemf(wire.NoMajority, "no"), wire.Busy(20*time.Millisecond, "no")} {
		r, _ := newWalletRig(t, 30*time.Second)
		asked := 0
		r.reply = func(int, codec.Value) codec.Value { asked++; return refusal }
		if v := r.send(); v.Err == nil || v.Doubt || asked < 4 || asked > 12 {
			t.Errorf("after %v, it ended with %+v and %d requests", refusal, v, asked)
		}
	}
}

func TestAWalletFindsTheOneOperatorThatReachesAMajorityWithoutAPause(t *testing.T) {
	r, _ := newWalletRig(t, 5*time.Second)
	r.reply = func(operator int, body codec.Value) codec.Value {
		if operator < 4 {
			return wire.Problemf(wire.NoMajority, "cut off")
		}
		return saveAll(operator, body)
	}
	began := r.Now
	if v := r.send(); v.Err != nil || r.since(began) > 400*time.Millisecond {
		t.Errorf("%v after %v", v.Err, r.since(began))
	}
}

func TestAWalletPingsASlowNodeEverMoreSeldom(t *testing.T) {
	r, _ := newWalletRig(t, 30*time.Second)
	pongs := 0
	r.reply = func(int, codec.Value) codec.Value { return nil }
	r.grant = func(int) *wire.Grant { pongs++; return &wire.Grant{Windows: wire.Widest} }
	r.hedges = 0
	r.Post([]format.Note{{}}, false, func(int, Verdict) {})
	r.run(900 * time.Millisecond)
	if pongs == 0 || pongs > 3 {
		t.Errorf("it pinged %d times", pongs)
	}
}

func TestAWalletWaitsOutALongAwaitAtOneOperator(t *testing.T) {
	r, _ := newWalletRig(t, 30*time.Second)
	asked := 0
	r.reply = func(int, codec.Value) codec.Value { asked++; return nil }
	r.Call(Call{Body: &wire.Await{Waited: wire.ToMillis(time.Minute)}}, func(codec.Value, int, error) {})
	r.run(wire.FetchWait)
	if asked != 1 || len(r.sockets) != 1 {
		t.Errorf("it made %d requests and %d dials", asked, len(r.sockets))
	}
}

func TestAWalletWhoseLastVisitHeardNothingBeginsWithAPause(t *testing.T) {
	for lost, want := range map[int]int{2: 3, 3: 1} {
		r, _ := newWalletRig(t, 30*time.Second)
		r.off = 0b11111
		for operator := range lost {
			r.WasLost(operator, r.Now)
		}
		r.Post([]format.Note{{}}, false, func(int, Verdict) {})
		r.run(500 * time.Millisecond)
		if len(r.sockets) != want {
			t.Errorf("with %d operators lost, it made %d dials", lost, len(r.sockets))
		}
	}
}

func TestANewOrderIsTriedThoughAnEarlierOneWasCrowdedOut(t *testing.T) {
	r, _ := newWalletRig(t, 30*time.Second)
	if v, _ := r.order(0b11111, true); !errors.Is(v.Err, ErrBusy) {
		t.Fatalf("the first ended with %+v", v)
	}
	r.frozen = 0
	if v, took := r.order(0, false); v.Err != nil || took > 100*time.Millisecond {
		t.Errorf("the second ended with %v after %v", v.Err, took)
	}
}

func TestAWalletFindsTheOneOperatorInReachThoughItsDatagramsAreDropped(t *testing.T) {
	for operator := range 5 {
		for seed := range uint64(50) {
			r, _ := newWalletRig(t, 5*time.Second)
			r.random = rand.New(rand.NewPCG(seed, 1))
			r.off, r.reaching = 0b11111&^(1<<operator), 1100*time.Millisecond
			began := r.Now
			if v := r.send(); v.Err != nil || r.since(began) > 3600*time.Millisecond || len(r.sockets) > 5 {
				t.Fatalf("at operator %d: %v after %v and %d dials", operator, v.Err, r.since(began), len(r.sockets))
			}
		}
	}
}

func TestAWalletThatRemembersAllAsLostFindsTheOneInReach(t *testing.T) {
	for operator := range 5 {
		r, _ := newWalletRig(t, 5*time.Second)
		r.off, r.reaching = 0b11111&^(1<<operator), 400*time.Millisecond
		for lost := range 5 {
			r.WasLost(lost, r.Now)
		}
		if v := r.send(); v.Err != nil {
			t.Errorf("at operator %d: %v", operator, v.Err)
		}
	}
}

func TestAWalletWhoseDatagramsAreDroppedWaitsForThemOncePastFrozenOperators(t *testing.T) {
	r, diary := newWalletRig(t, 5*time.Second)
	r.frozen, r.reaching = 0b11, time.Second
	began := r.Now
	if v := r.send(); v.Err != nil || r.since(began) > r.reaching+3*newcomerGrace || diary.took > newcomerGrace {
		t.Errorf("%v after %v, and it takes %v for usual", v.Err, r.since(began), diary.took)
	}
}
