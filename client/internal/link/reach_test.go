//go:build unix

package link

import (
	"net"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/testnet/try"
	"noterelay.example/noterelay/internal/transport"
)

func TestADialThatOnlyThisProcessHoldsUpIsHeld(t *testing.T) {
	l, r := try.Value(net.Listen("tcp", "127.0.0.1:0")), new(reach)
	defer func() { _ = l.Close() }()
	heldNow := func() bool {
		asked := time.Now()
		held := r.held()
		return !held.Before(asked) && (r.began.Load() == nil || !held.Equal(*r.began.Load()))
	}
	unstarted := heldNow()
	ctx := r.begin(t.Context(), true)
	unanswered := heldNow()
	socket := try.Value(transport.DialTCP(ctx, l.Addr().String()))
	defer func() { _ = socket.Close() }()
	if connected := heldNow(); !unstarted || unanswered || !connected {
		t.Errorf("held before its start: %v; before the answer: %v; after it: %v", unstarted, unanswered, connected)
	}
}
