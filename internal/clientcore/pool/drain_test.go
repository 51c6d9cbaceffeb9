package pool

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestARefusedReadHoldsUpNoMailboxsNextPage(t *testing.T) {
	r := newRig(t, 1, 5*time.Second)
	r.reply = func(_ int, body codec.Value) codec.Value {
		if _, fetches := body.(*wire.Fetch); fetches {
			return new(wire.Page)
		}
		return wire.Busy(time.Second, "busy")
	}
	r.Call(Call{Body: new(wire.Lookup)}, func(codec.Value, int, error) {})
	r.run(50 * time.Millisecond)
	for session, want := range []bool{false, true} {
		served := false
		r.Call(Call{Body: &wire.Fetch{Cursor: wire.Cursor{Session: uint64(session)}}, Prefer: new(0)}, func(codec.Value, int, error) { served = true })
		r.run(50 * time.Millisecond)
		if served != want {
			t.Errorf("in session %d, served is %t", session, served)
		}
	}
}
