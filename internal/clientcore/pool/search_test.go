package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// The one that serves has all the clients, so its handshakes are the slowest.
func TestAClientWaitsForTheOneOperatorThatIsNotCutOff(t *testing.T) {
	r := newRig(t, 5, 5*time.Second)
	r.declining = wire.DeclineAfter + 50*time.Millisecond
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 1))
		good, warm := random.IntN(5), random.IntN(2) == 0
		r.Pool = New(r.Config, random, r.dial)
		r.Now = time.Unix(1, 0)
		r.handshake = time.Duration(1+random.IntN(60)) * time.Millisecond
		r.slower = map[int]time.Duration{good: time.Duration(random.IntN(500)) * time.Millisecond}
		if warm {
			r.reply = saveAll
			r.send()
			r.run(time.Duration(random.IntN(3000)) * time.Millisecond)
		}
		var asked []int
		r.reply = func(operator int, body codec.Value) codec.Value {
			asked = append(asked, operator)
			if operator != good {
				return wire.Problemf(wire.NoMajority, "cut off")
			}
			return saveAll(operator, body)
		}
		if v := r.send(); v.Err != nil || len(asked) > 5 {
			t.Errorf("seed %d: only operator %d serves, it asked %v, and got %v", seed, good, asked, v.Err)
		}
	}
}

func TestFrozenOperatorsDoNotKeepAClientFromOneThatHasItsMajorityAgain(t *testing.T) {
	for frozen := range set(1 << 5) {
		r := newRig(t, 5, 5*time.Second)
		r.handshake, r.declining, r.frozen = 4*time.Millisecond, wire.DeclineAfter, frozen&^1
		r.reply = func(int, codec.Value) codec.Value { return wire.Problemf(wire.NoMajority, "cut off") }
		for range 3 {
			if v := r.send(); v.Err == nil || v.Doubt {
				t.Errorf("with %05b frozen, got %+v, want a refusal", r.frozen, v)
			}
		}
		r.reply = saveAll
		if v := r.send(); v.Err != nil {
			t.Errorf("with %05b frozen: %v", r.frozen, v.Err)
		}
	}
}
