package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestAClientFindsTheLiveOperatorsWithinItsSockets(t *testing.T) {
	for allowed, want := range map[int]int{0: 3, 1: 1, 2: 2, 100: 3} {
		for _, handshake := range []time.Duration{4 * time.Millisecond, 2 * time.Second} {
			r := newRig(t, 5, 30*time.Second)
			r.Sockets, r.handshake = allowed, handshake
			for _, frozen := range []set{0b00011, 0, 0b00101, 0b01010, 0b10100, 0b00011} {
				r.frozen = frozen
				for range 30 {
					if v := r.send(); v.Err != nil {
						t.Fatalf("with %d sockets, handshakes of %v and %05b frozen: %v", allowed, handshake, frozen, v.Err)
					}
					r.run(200 * time.Millisecond)
				}
			}
			if r.most > want {
				t.Errorf("allowed %d sockets, it held %d", allowed, r.most)
			}
		}
	}
}

func TestAClientWithOneSocketLeavesAnOperatorThatIsCutOff(t *testing.T) {
	r := newRig(t, 5, 5*time.Second)
	r.Sockets = 1
	r.reply = func(operator int, body codec.Value) codec.Value {
		if operator < 2 {
			return wire.Problemf(wire.NoMajority, "cut off")
		}
		return saveAll(operator, body)
	}
	if v := r.send(); v.Err != nil || r.most > 1 {
		t.Errorf("with %d sockets, got %v", r.most, v.Err)
	}
}

func TestOperatorsThatHungEarlierAreTriedOnceTheOthersAreCutOff(t *testing.T) {
	r := newRig(t, 5, 5*time.Second)
	r.handshake, r.frozen = 4*time.Millisecond, 0b10011
	for _, operator := range []int{0, 1, 4} {
		r.operator(operator).shun(deadTime) // as when its socket is taken
	}
	r.send()
	r.run(time.Second)
	r.frozen = 0
	r.reply = func(operator int, body codec.Value) codec.Value {
		if operator == 2 || operator == 3 {
			return wire.Problemf(wire.NoMajority, "cut off")
		}
		return saveAll(operator, body)
	}
	if v := r.send(); v.Err != nil {
		t.Error(v.Err)
	}
}

func TestAClientFindsTheOneOperatorThatDoesNotDeclineAtOnce(t *testing.T) {
	for _, reason := range []wire.Reason{wire.NotReady, wire.DiskFull} {
		r := newRig(t, 5, 5*time.Second)
		r.reply = func(operator int, body codec.Value) codec.Value {
			if operator < 4 {
				return wire.Problemf(reason, "not here")
			}
			return saveAll(operator, body)
		}
		for seed := range uint64(30) {
			r.Pool = New(r.Config, rand.New(rand.NewPCG(seed, 1)), r.dial)
			r.Now = time.Unix(1, 0)
			r.Tidy()
			r.run(10 * time.Millisecond)
			r.operators[0].observe(time.Millisecond) // a client that knows no pace rations no dials
			if verdict := r.send(); verdict.Err != nil {
				t.Errorf("reason %d, seed %d: %v", reason, seed, verdict.Err)
			}
		}
	}
}

func TestAClientBehindAProxyKeepsTheSocketsOfALongLine(t *testing.T) {
	for _, line := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond, 1800 * time.Millisecond} {
		r := newRig(t, 5, time.Minute)
		r.handshake, r.pastProxy = 2*line, line
		r.reply = func(int, codec.Value) codec.Value { return new(wire.Standing) }
		for seed := range uint64(10) {
			r.Pool = New(r.Config, rand.New(rand.NewPCG(seed, 1)), r.dial)
			r.Now = time.Unix(1, 0)
			r.Tidy()
			for i := range 8 {
				began, answered := r.Now, false
				r.Call(Call{Body: new(wire.AskStanding)}, func(_ codec.Value, _ int, err error) {
					answered = true
					if took := r.since(began); err != nil || i > 0 && took > 3*line {
						t.Errorf("line of %v, seed %d: read %d took %v: %v", line, seed, i, took, err)
					}
				})
				for !answered {
					r.run(time.Millisecond)
				}
			}
		}
	}
}
