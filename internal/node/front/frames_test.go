package front

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// reserve gives a token as many of the largest frames as there is room for, and counts their evictions.
func reserve(s *Front, token format.Token, now time.Duration, evicted *int) (places []*place) {
	for {
		p := &place{tenant: &s.shares.Hold(&token).Share.tenant, evict: func() { *evicted++ }}
		if !s.frames.acquire(p, wire.MaxFrame, now) {
			return places
		}
		places = append(places, p)
	}
}

func TestStalledFramesHoldOnlyTheirTokensRoom(t *testing.T) {
	s := New(nil, 0, frameRoom)
	st := &Counter{Worker: &transport.Worker{Now: s.began}, front: s}
	frames := func(token format.Token) (count int) {
		for share := &s.shares.Hold(&token).Share; count <= frameRoom/wire.MaxFrame; count++ {
			c := &Conn{front: s, counter: st, share: share, place: place{tenant: &share.tenant}, deadline: new(time.Timer)}
			if !c.beginFrame(wire.MaxFrame, wire.MaxFrame) {
				break
			}
		}
		return count
	}
	if first, second := frames(format.Token{Rate: 1000}), frames(format.Token{ID: format.TokenID{1}, Rate: 1000}); first != 2 || second != 2 {
		t.Errorf("two tokens got room for %d and %d frames", first, second)
	}
	s = New(nil, 0, frameRoom)
	if frames(format.Token{Rate: wholeRate})*wire.MaxFrame != frameRoom {
		t.Error("a token with a high rate cannot use all the room")
	}
}

func TestToReconnectDoesNotKeepATokenItsRoom(t *testing.T) {
	s, evicted, now := New(nil, 0, frameRoom), 0, time.Duration(0)
	hog, other := format.Token{Rate: wholeRate}, format.Token{ID: format.TokenID{1}, Rate: 1000}
	held, waiter := reserve(s, hog, now, &evicted), &place{tenant: &s.shares.Hold(&other).Share.tenant}
	for !s.frames.acquire(waiter, wire.MaxFrame, now) {
		now += evictAfter / 5
		if now > time.Second {
			t.Fatal("the other token got no room")
		}
		for _, p := range held {
			s.frames.release(p, now)
		}
		held = reserve(s, hog, now, &evicted)
	}
	if evicted != 1 || len(reserve(s, hog, now+time.Second, &evicted)) > 0 {
		t.Errorf("%d frames were evicted for one", evicted)
	}
	for _, p := range append(held, waiter) {
		s.frames.release(p, now)
	}
	if s.frames.free != frameRoom {
		t.Errorf("%d bytes are free once all have gone", s.frames.free)
	}
}

func TestTokensThatUseTheRoomAlikeEvictNobody(t *testing.T) {
	s, evicted := New(nil, 0, frameRoom), 0
	var held [5][]*place
	for turn := range 1000 { // each in turn waits, while the other four take a tenth of a second over their frames
		now, next := time.Duration(turn)*25*time.Millisecond, (turn+1)%len(held)
		held[turn%len(held)] = reserve(s, format.Token{ID: format.TokenID{byte(turn % len(held))}, Rate: 1000}, now, &evicted)
		for _, p := range held[next] {
			s.frames.release(p, now)
		}
	}
	if evicted > 0 {
		t.Errorf("%d frames were evicted", evicted)
	}
}
