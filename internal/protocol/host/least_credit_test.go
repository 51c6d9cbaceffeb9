package host

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// On a very slow machine the least credit is seconds of work, so notes would time out behind it and be sent again.
func TestTheLeastCreditShrinksForAPeerThatIsVeryLate(t *testing.T) {
	h, p := new(Host), new(peer)
	p.unechoed = []time.Duration{0}
	prompt := h.credit(p)
	h.Advance(2 * wire.DoubtAfter)
	if late := h.credit(p); late == 0 || late > prompt/2 {
		t.Errorf("a prompt peer may owe %d bytes, and one whose notes are long in doubt %d", prompt, late)
	}
}
