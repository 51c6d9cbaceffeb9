package pool

import (
	"errors"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestABacklogLeavesWithinTheWindowAndTogether(t *testing.T) {
	r, requests, largest := newRig(t, 5, time.Minute), 0, 0
	r.grant = func(int) *wire.Grant { return &wire.Grant{Windows: [2]uint32{40}, Queued: [3]wire.Millis{100}} }
	r.send()
	r.reply = func(operator int, body codec.Value) codec.Value {
		requests, largest = requests+1, max(largest, len(body.(*wire.Send).Notes))
		return saveAll(operator, body)
	}
	saved := 0
	for i := range 1001 {
		r.Post([]format.Note{{ID: format.NoteID{31: byte(i), 30: byte(i >> 8)}}}, false, func(_ int, v Verdict) {
			if v.Err == nil {
				saved++
			}
		})
	}
	r.run(time.Second)
	if saved != 1001 || largest != 40 || requests != 1+1000/40 {
		t.Errorf("%d notes were saved, in %d requests of up to %d", saved, requests, largest)
	}
}

func TestAClientPrefersOperatorsThatAnswerWell(t *testing.T) {
	r, last := newRig(t, 5, time.Minute), None
	r.reply = func(operator int, body codec.Value) codec.Value { last = operator; return saveAll(operator, body) }
	for _, step := range []struct {
		name   string
		delays [5]wire.Millis
		want   int
	}{
		{"all are well", [5]wire.Millis{}, 0},
		{"a pause", [5]wire.Millis{20}, 0},
		{"a slow disk", [5]wire.Millis{60}, 1},
		{"the spare ails too", [5]wire.Millis{300, 200}, 2},
		{"they have recovered", [5]wire.Millis{}, 0},
		{"an overload of all", [5]wire.Millis{150, 120, 110, 130, 140}, 0},
	} {
		r.grant = func(operator int) *wire.Grant { return &wire.Grant{Windows: wire.Widest, Disk: step.delays[operator]} }
		for i := range 100 {
			r.send()
			r.run(100 * time.Millisecond)
			if i > 50 && last != step.want {
				t.Fatalf("%s: note %d went to operator %d", step.name, i, last)
			}
		}
	}
}

func TestATimeoutSaysWhereTheRequestWaited(t *testing.T) {
	r := newRig(t, 1, 2*time.Second)
	r.grant = func(int) *wire.Grant {
		return &wire.Grant{Windows: [2]uint32{40}, Queued: [3]wire.Millis{180}, Disk: 3, Peers: 70}
	}
	r.reply = func(int, codec.Value) codec.Value { return nil }
	if err := r.send().Err; !errors.Is(err, ErrBusy) || !strings.Contains(err.Error(), "180 ms to be admitted, 3 ms for its disk and 70 ms") {
		t.Errorf("got %v", err)
	}
	r.frozen = 1
	if err := r.send().Err; !errors.Is(err, ErrUnreachable) {
		t.Errorf("once it is frozen, got %v", err)
	}
}
