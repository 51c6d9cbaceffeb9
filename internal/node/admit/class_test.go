package admit

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// The queue's room is counted in these bytes, so a request that is priced below its size could overfill it.
func TestNoRequestIsPricedBelowItsSize(t *testing.T) {
	account := format.Account{Partitions: make([]format.Address, format.MaxPartitions)}
	marks := format.Header{Marks: make([]uint64, format.MaxPartitions)}
	for name, body := range map[string]codec.Value{
		"notes":     &wire.Send{Notes: make([]format.Note, wire.MaxSendNotes)},
		"marks":     &wire.Submit{Transition: &format.Transition{Header: marks}},
		"a binding": &wire.Submit{Transition: &format.Transition{Binding: &account}},
		"sources":   &wire.Submit{Transition: &format.Transition{Consumed: make([]format.NoteID, 1000), Sources: make([]format.Source, 1000)}},
		"a closing": &wire.Close{Account: account},
		"a root":    &wire.ReadRoot{Account: account},
	} {
		if priced, size := PriceOf(body).Bytes, len(codec.Encode(body)); priced < size*9/10 {
			t.Errorf("%s: %d bytes are priced as %d", name, size, priced)
		}
	}
}

// A payment costs a node about three direct notes. If payments were served as if they cost one,
// they would crowd the direct notes out of an overloaded node, and it would save far fewer notes in all.
func TestPaymentsDoNotCrowdOutDirectNotes(t *testing.T) {
	const count = 200
	var q Queue[int]
	q.Push(0, Job[int]{Price: PriceOf(&wire.Send{Notes: make([]format.Note, count)})})
	q.Push(0, Job[int]{Price: PriceOf(&wire.Submit{Transition: &format.Transition{Outputs: make([]format.Note, count)}})})
	taken := map[Class]int{}
	for range 1000 {
		j, _ := q.Take(0, Load{})
		taken[j.Class]++
		q.Push(0, j)
	}
	if direct, paid := taken[Send], taken[Transition]; direct < 2*paid || direct > 4*paid {
		t.Errorf("served %d direct notes for %d payments, want about three for one", direct*count, paid*count)
	}
}
