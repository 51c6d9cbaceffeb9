package pool

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestAHeldRequestSoonLeavesAFrozenOperator(t *testing.T) {
	for _, body := range []codec.Value{&wire.Fetch{Wait: true}, &wire.Await{}} {
		r := newRig(t, 5, 5*time.Second)
		r.send()
		r.frozen, r.reply = 1<<0, func(int, codec.Value) codec.Value { return &wire.Page{} }
		answered := None
		r.Call(Call{Body: body}, func(_ codec.Value, operator int, _ error) { answered = operator })
		r.run(200 * time.Millisecond)
		if answered <= 0 {
			t.Errorf("a %T is still at the frozen operator", body)
		}
	}
}
