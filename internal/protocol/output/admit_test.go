package output

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestFullMailboxesUseUpALimitOnlyForFullMailboxes(t *testing.T) {
	o, token := New(nil), format.TokenID{1}
	desk, colleague, empty := format.Address{1}, format.Address{2}, format.Address{3}
	full := func(i int) format.Address { return format.Address{4, byte(i), byte(i >> 8)} }
	var number uint64
	wait := func(writer format.Address, count int, forRoom bool) {
		for i := range count {
			number++
			p := o.track(nil, source{writer, number}, token)
			if forRoom {
				o.block(p, []format.Address{full(i)})
			}
		}
	}
	expect := func(writer, to format.Address, want wire.Reason) {
		t.Helper()
		var got wire.Reason
		if problem := o.Admits(&format.Transition{Header: format.Header{Partition: writer}, Outputs: []format.Note{{To: to}}}, token); problem != nil {
			got = problem.Reason
		}
		if got != want {
			t.Fatalf("after %d transitions, got reason %d, want %d", number, got, want)
		}
	}

	wait(desk, MaxWaiting-1, true)
	expect(desk, full(0), 0)
	wait(desk, 1, true)
	expect(desk, full(0), wire.RecipientFull)
	expect(desk, empty, 0)
	leaving := (&format.Public{Leaving: new(format.Leaving)}).Bytes()
	if o.Admits(&format.Transition{Header: format.Header{Partition: desk}, Change: leaving, Outputs: []format.Note{{To: full(0)}}}, token) == nil {
		t.Fatal("a desk that is leaving passes the limit")
	}
	expect(colleague, full(0), 0)

	wait(desk, MaxWaitingOfToken, true)
	expect(colleague, full(0), wire.RecipientFull) // or new keys would pass the token's limit
	expect(colleague, empty, 0)

	wait(desk, MaxWaiting, false)
	expect(desk, empty, wire.Overloaded)
	for _, p := range o.pending {
		o.forget(p)
	}
	expect(desk, full(0), 0)
}
