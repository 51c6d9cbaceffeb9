package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/kv"
)

func TestStalledFramesHoldOnlyTheirTokensRoom(t *testing.T) {
	n := &node{clients: newClients()}
	frames := func(token format.Token) (count int) {
		share := n.clients.share(&token)
		for ; share.frameRoom.TryAcquire(wire.MaxFrame); count++ {
			share.frameRoom.Release(wire.MaxFrame)
			if err := (&client{node: n, share: share}).acquireRoom(t.Context(), wire.MaxFrame); err != nil {
				t.Fatal(err)
			}
		}
		return count
	}
	if first, second := frames(format.Token{Rate: 1000}), frames(format.Token{ID: format.TokenID{1}, Rate: 1000}); first != 2 || second != 2 {
		t.Errorf("two tokens got room for %d and %d frames", first, second)
	}
	n.clients = newClients()
	if frames(format.Token{Rate: wholeRate})*wire.MaxFrame != frameRoom {
		t.Error("a token with a high rate cannot use all the room")
	}
}

func TestInconsistentStateStopsTheNodeAndKeepsItsStore(t *testing.T) {
	n := &node{Config: Config{Data: "data"}} // with no file system to change
	err := n.survive(context.Background(), fmt.Errorf("%w: a test", kv.ErrInconsistent))
	if !errors.Is(err, kv.ErrInconsistent) || !strings.Contains(err.Error(), "data is left as it is") {
		t.Errorf("got %v", err)
	}
}
