package format

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format/codec"
)

func TestAWriterCannotSignItsWayPastTheRules(t *testing.T) {
	restamp := func(edit func(*Stamp)) func(*Transition) {
		return func(x *Transition) {
			stamp := x.Stamp(1)
			edit(stamp)
			x.Outputs[1] = home.note(bob, stamp)
		}
	}
	rebind := func(partitions ...Address) func(*Transition) {
		return func(x *Transition) {
			x.Binding.Partitions, x.Outputs = partitions, nil
			x.Account = x.Binding.ID(home.Network)
		}
	}
	for name, test := range map[string]struct {
		spoil func(*Transition)
		want  string
	}{
		"number 0":                      {func(x *Transition) { x.Number, x.Checkpoint = 0, 0 }, "out of range"},
		"a checkpoint ahead":            {func(x *Transition) { x.Checkpoint = 2 }, "out of range"},
		"an output with no stamp":       {func(x *Transition) { x.Outputs[1] = home.note(bob, nil) }, "stamp"},
		"another partition's stamp":     {restamp(func(s *Stamp) { s.Partition = bob.Address() }), "stamp"},
		"another transition's stamp":    {restamp(func(s *Stamp) { s.Number++ }), "stamp"},
		"a stamp without the account":   {restamp(func(s *Stamp) { s.Account = Hash{} }), "stamp"},
		"one stamp twice":               {restamp(func(s *Stamp) { s.Index = 0 }), "stamp"},
		"another network's output":      {func(x *Transition) { x.Outputs[1] = abroad.note(bob, x.Stamp(1)) }, "id does not match"},
		"no binding":                    {func(x *Transition) { x.Binding = nil }, "must carry the account"},
		"a second binding":              {func(x *Transition) { x.Number, x.Outputs = 2, nil }, "must carry the account"},
		"another account's descriptor":  {func(x *Transition) { x.Binding.Name = "other" }, "account that lists it"},
		"an account without the writer": {rebind(bob.Address()), "account that lists it"},
		"an account that repeats":       {rebind(alice.Address(), alice.Address()), "twice"},
		"sources for other notes":       {func(x *Transition) { x.Sources[0].Count++ }, "gives sources for 2"},
		"an empty source":               {func(x *Transition) { x.Sources = append(x.Sources, Source{}) }, "names no note"},
		"too many bytes": {func(x *Transition) {
			for len(x.Outputs) < 3+MaxOutputBytes/MaxSealed {
				x.Outputs = append(x.Outputs, Note{Stamp: x.Stamp(len(x.Outputs)), Sealed: make([]byte, MaxSealed)})
			}
		}, "over the limit"},
	} {
		x := home.transition()
		test.spoil(x)
		x.Sign(home.Network, alice)
		wantError(t, name, received(t, x).Check(home.Network), test.want)
	}
}

func TestOnlyAPartitionsKeyWritesItsChain(t *testing.T) {
	for _, key := range []Key{bob, home.keys[0]} {
		x := home.transition()
		x.Sign(home.Network, key)
		wantError(t, key.String(), received(t, x).Check(home.Network), "not signed by")
	}
}

func TestOnlyACommittedTransitionMayLackOutputs(t *testing.T) {
	x := home.transition()
	x.Sign(home.Network, alice)
	x.Outputs = x.Outputs[1:]
	wantError(t, "proposed", x.Check(home.Network), "outputs do not match")
	if err := x.CheckCommitted(home.Network); err != nil {
		t.Error(err)
	}
}

func TestDecodingForgetsTheHashOfWhatWasThere(t *testing.T) {
	x := home.transition()
	x.Sign(home.Network, alice)
	forged := received(t, x)
	forged.SubRoot[0]++
	if err := codec.Decode(codec.Encode(forged), x); err != nil {
		t.Fatal(err)
	}
	wantError(t, "an edited header", x.Check(home.Network), "not signed by")
}

func TestMarksFollowTheAccountsOwnStamps(t *testing.T) {
	id, previous := treasury.ID(home.Network), []uint64{4, 2}
	marks := treasury.NextMarks(id, previous, []*Stamp{
		nil,
		{Account: id, Partition: alice.Address(), Number: 3},
		{Account: id, Partition: bob.Address(), Number: 7},
		{Account: id, Partition: bob.Address(), Number: 5},
		{Account: Hash{1}, Partition: bob.Address(), Number: 99},
		{Account: id, Partition: Address{1}, Number: 99},
	})
	if !slices.Equal(marks, []uint64{4, 7}) || !slices.Equal(previous, []uint64{4, 2}) {
		t.Fatalf("got %v after %v", marks, previous)
	}
	h := Header{Marks: marks}
	if !h.Within([]Leaf{{Number: 4}, {Number: 7}}) || h.Within([]Leaf{{Number: 9}, {Number: 6}}) || h.Within([]Leaf{{Number: 9}}) {
		t.Error("Within does not compare each mark with its leaf")
	}
}

func TestARunHoldsOneMailboxsNotes(t *testing.T) {
	position, note := Position{Lane{4, 1}, 1}, home.note(bob, nil)
	if err := (&Run{position, []Note{note}}).Check(home.Network); err != nil {
		t.Fatal(err)
	}
	for name, run := range map[string]Run{
		"no notes":         {position, nil},
		"entry 0":          {Position{position.Lane, 0}, []Note{note}},
		"a sixth operator": {Position{Lane{5, 1}, 1}, []Note{note}},
		"two mailboxes":    {position, []Note{note, home.note(alice, nil)}},
		"another network":  {position, []Note{abroad.note(bob, nil)}},
	} {
		if run.Check(home.Network) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}
