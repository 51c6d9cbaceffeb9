package admit

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestOrdersAreAdmittedNoFasterThanTheTransitionsThatFinishThem(t *testing.T) {
	const batch = 10
	var q Queue[int]
	finishing := &format.Transition{Consumed: make([]format.NoteID, batch), Outputs: make([]format.Note, 2*batch), Binding: new(format.Account)}
	q.Push(0, Job[int]{Price: PriceOf(&wire.Submit{Transition: finishing})})
	order := PriceOf(&wire.Send{Notes: make([]format.Note, 1), Awaited: true})
	for conn := range uint64(1000) {
		q.Push(0, Job[int]{Price: order, Token: format.TokenID{byte(conn)}, Conn: conn})
	}
	served := map[Class]int{}
	for range 10_000 {
		j, _ := q.Take(0, Load{})
		served[j.Class]++
		q.Push(0, j)
	}
	if served[Send] == 0 || served[Send] > batch*served[Transition]/2 { // the shops need as many again
		t.Errorf("%d orders were admitted, and %d transitions for %d each", served[Send], served[Transition], batch)
	}
}

func TestOnlyManyTokensOrdersMakeACrowd(t *testing.T) {
	var q Queue[int]
	queues, order := []*Queue[int]{&q}, PriceOf(&wire.Send{Notes: make([]format.Note, 1), Awaited: true})
	for i := range 200 {
		q.Push(0, Job[int]{Price: order, Conn: uint64(i)})
		q.Push(0, job(Send, byte(i), 0, ms))
	}
	if Crowded(queues) {
		t.Error("one token's orders and others' notes are a crowd")
	}
	for i := range 2 * leastCrowd {
		q.Push(0, Job[int]{Price: order, Token: format.TokenID{byte(i)}})
	}
	if !Crowded(queues) {
		t.Error("many tokens' orders are no crowd")
	}
	for q.Len() > 0 {
		q.Take(0, Load{})
		q.Refuse(time.Second)
	}
	if q.ordering != 0 {
		t.Errorf("%d tokens still count in an empty queue", q.ordering)
	}
}

func TestOnlyARunningDesksReadsDoNotGiveWay(t *testing.T) {
	for _, c := range []struct {
		first codec.Value
		want  Class
	}{
		{&wire.Submit{Transition: new(format.Transition)}, Read},
		{&wire.Fetch{Cursor: wire.Cursor{Session: 1}}, Read},
		{&wire.Submit{Transition: &format.Transition{Header: format.Header{Account: format.Hash{1}}}}, Drain},
		{&wire.Fetch{Cursor: wire.Cursor{Session: 1}, Wait: true}, Drain},
	} {
		var role Role
		role.ClassOf(c.first, Transition)
		if got := role.ClassOf(new(wire.AskStanding), Read); got != c.want {
			t.Errorf("after %+v a read is of class %d", c.first, got)
		}
	}
}
