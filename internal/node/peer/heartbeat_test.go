package peer

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
)

func TestAnIdleSecondConnectionDoesNotHideAPeer(t *testing.T) {
	p, id := new(Peers), wire.NodeID{Operator: 1}
	working := p.newHearing(id)
	p.newHearing(id)
	working.beat(nil, nil)
	if !p.hears(id) {
		t.Fatal("its heartbeats would not count")
	}
}
