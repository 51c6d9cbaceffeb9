package serve

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestStalledFramesHoldOnlyTheirTokensRoom(t *testing.T) {
	s := New(Config{QueueBytes: frameRoom})
	frames := func(token format.Token) (count int) {
		share := s.share(&token)
		for (&client{server: s, share: share, deadline: new(time.Timer)}).acquireRoom(wire.MaxFrame) {
			count++
		}
		return count
	}
	if first, second := frames(format.Token{Rate: 1000}), frames(format.Token{ID: format.TokenID{1}, Rate: 1000}); first != 2 || second != 2 {
		t.Errorf("two tokens got room for %d and %d frames", first, second)
	}
	s = New(Config{QueueBytes: frameRoom})
	if frames(format.Token{Rate: wholeRate})*wire.MaxFrame != frameRoom {
		t.Error("a token with a high rate cannot use all the room")
	}
}
