package hostile

import (
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// stage returns five operators that share one shard, and a writer.
func stage(t *testing.T) (*scene.Scene, *sim.Node, *sim.Writer) {
	s := scene.New(t, sim.Config{Shards: 1})
	s.Weather.Sealed = false
	return s, s.N[0], s.Writer()
}

// edited returns a writer's next transition, changed and signed again.
func edited(s *scene.Scene, w *sim.Writer, runs []format.Run, edit func(*format.Transition)) *format.Transition {
	x := w.Next(runs)
	edit(x)
	x.Sign(s.Net, w.Key)
	w.Last = x.Header
	return x
}

func large(x *format.Transition) { x.Change = make([]byte, format.MaxChange) }

// declined counts the calls that end with a reason.
func declined(s *scene.Scene, calls []*sim.Call, reason wire.Reason) (count int) {
	for _, call := range calls {
		if p, ok := s.Await(call).(*wire.Problem); ok && p.Reason == reason {
			count++
		}
	}
	return count
}

func TestAskingPastTheEndOfAChainDamagesNothing(t *testing.T) {
	s, n, w := stage(t)
	s.Commit(n, w, w.Next(nil))
	ask := wire.AskChain{OfChain: wire.OfChain{Partition: w.Address}, Committed: math.MaxUint64}
	pages := s.Hold(sim.Is[*wire.ChainState], sim.From(n))
	for _, body := range []codec.Value{&ask, &wire.Prepare{AskChain: ask, Term: format.Term{Counter: 9, Operator: 1}}} {
		n.Core.Receive(s.N[1].ID, &wire.Envelope{Messages: []wire.Message{{Epochs: n.Replica(0).Epochs(), Body: body}}})
	}
	s.Until("both are answered", func() bool { return len(pages.Held) >= 2 })
}

func TestOnlyItsOwnerSpeaksForATerm(t *testing.T) {
	s, _, _ := stage(t)
	term := format.Term{Counter: 1, Operator: 2}
	for _, body := range []codec.Value{&wire.Prepare{Term: term}, &wire.Accept{Ballot: format.Ballot{Term: term}}} {
		e := &wire.Envelope{Messages: []wire.Message{{Body: body}}}
		if own, other := e.Check(s.Net, 2), e.Check(s.Net, 1); own != nil || other == nil {
			t.Errorf("a %T gave %v from its owner, and %v from another", body, own, other)
		}
	}
}

func TestATermOfNoOperatorIsRefused(t *testing.T) {
	s, _, _ := stage(t)
	for operator, exists := range map[uint8]bool{4: true, 5: false} {
		term := format.Term{Counter: 1, Operator: operator}
		for _, summary := range []wire.Summary{{Promise: term}, {Tail: format.Ballot{Term: term}}} {
			for _, body := range []codec.Value{&wire.Tip{Summary: summary}, &wire.ChainState{Summary: summary}, &wire.Feed{Chains: []wire.Summary{summary}}} {
				e := &wire.Envelope{Messages: []wire.Message{{Body: body}}}
				if err := e.Check(s.Net, 1); (err == nil) != exists {
					t.Errorf("a %T with a term of operator %d gave %v", body, operator, err)
				}
			}
		}
	}
}

func TestLargeChangesAreReadAFewAtATime(t *testing.T) {
	const count = 10
	s, n, w := stage(t)
	s.Claim(n, w)
	var last *sim.Call
	for range count { // in one round, so that one certificate covers them all
		last = w.Submit(n, edited(s, w, nil, large))
	}
	scene.Reply[*format.Stretch](s, last)
	for from := uint64(1); from <= count; {
		page := scene.Reply[*wire.History](s, w.Call(n, &wire.ReadChain{Partition: w.Address, From: from, Changes: true}))
		if size := len(codec.Encode(page)); size > wire.MaxPageBytes || len(page.Changes) == 0 {
			t.Fatalf("a page has %d bytes and %d changes", size, len(page.Changes))
		}
		from += uint64(len(page.Changes))
	}
}

func TestARoundBuildsOnlyAFewPages(t *testing.T) {
	s, n, w := stage(t)
	for range 3 {
		scene.Reply[*wire.Receipts](s, s.Offer(n, s.NewNote(w.Address, format.MaxSealed)))
	}
	cursor := scene.Reply[*wire.Page](s, w.Call(n, &wire.Fetch{MaxBytes: 1})).Cursor
	var calls []*sim.Call
	pages := map[time.Duration]int{}
	for range 200 {
		calls = append(calls, w.Call(n, &wire.Fetch{Cursor: cursor}))
		calls[len(calls)-1].OnReply = func(reply codec.Value) {
			if _, ok := reply.(*wire.Page); ok {
				pages[s.Now]++
			}
		}
	}
	other := s.NewClient(w.Key).Call(n, &wire.Fetch{Cursor: cursor})
	if refused := declined(s, calls, wire.Overloaded); refused < 100 || refused > 200-64 {
		t.Errorf("%d of one connection's 200 fetches were refused", refused)
	}
	scene.Reply[*wire.Page](s, other)
	for _, count := range pages {
		if count*2*format.MaxSealed > 3*wire.MaxPageBytes {
			t.Errorf("one round built %d pages", count)
		}
	}
}

func TestALowDiskTakesOnlyWhatFreesRoom(t *testing.T) {
	s, n, w := stage(t)
	known, invented := s.Desks(1)[0], s.Desks(1)[0]
	s.Root(n, known)
	s.Save(n, w.Address)
	runs := s.Fetch(n, w.Client)
	n.SetSpace(lane.Low)
	idle, bulky := *w, *w
	_ = s.Fails(w.Submit(n, idle.Next(nil)), wire.DiskFull)
	_ = s.Fails(w.Submit(n, edited(s, &bulky, runs, large)), wire.DiskFull)
	_ = s.Fails(invented.Call(n, &wire.ReadRoot{Account: *invented.Account}), wire.DiskFull)
	s.Commit(n, w, w.Next(runs))
	s.Root(n, known)
}

func TestInventedAccountsAreCappedAndNotRevisited(t *testing.T) {
	s := scene.New(t, sim.Config{Shards: 1, Trace: io.Discard})
	n, desk, w := s.N[0], s.Desks(1)[0], s.Writer()
	s.Commit(n, desk, desk.Next(nil))
	s.Isolate(n)
	account := format.Account{Partitions: []format.Address{w.Address}}
	for i := 1; i < format.MaxPartitions; i++ {
		account.Partitions = append(account.Partitions, format.Address{byte(i), byte(i >> 8)})
	}
	var calls []*sim.Call
	for i := range 140 {
		account.Name = string(rune('A' + i))
		calls = append(calls, w.Call(n, &wire.ReadRoot{Account: account}))
	}
	s.Run(3 * time.Millisecond)
	if !slices.ContainsFunc(calls, func(c *sim.Call) bool {
		return len(c.Replies) > 0 && c.Replies[0].(*wire.Problem).Reason == wire.Overloaded
	}) {
		t.Fatal("every account was taken")
	}
	s.Run(5 * time.Millisecond)
	n.Crash()
	s.Heal()
	proposals := s.Hold(sim.From(n), func(p sim.Packet) bool {
		m, ok := p.Body.(*wire.Propose)
		return ok && len(m.Cut) > 1
	})
	s.Hold(sim.Is[*wire.Feed])
	n.Start()
	s.Run(time.Second)
	if len(proposals.Held) > 0 {
		t.Error("a start went back to the invented accounts")
	}
	s.Root(n, desk)
}

func TestACheckReadsEachRunOnce(t *testing.T) {
	s, n, w := stage(t)
	var notes []format.Note
	for range format.MaxRun {
		notes = append(notes, s.NewNote(w.Address, 800))
	}
	scene.Reply[*wire.Receipts](s, s.Offer(n, notes...))
	s.Run(time.Second) // it is filed
	run := s.Fetch(n, w.Client)[0]
	var invented, single []format.Run
	for i := range format.MaxConsumed {
		invented = append(invented, format.Run{Position: run.Position, Notes: []format.Note{s.NewNote(w.Address, 0)}})
		if i < len(run.Notes) {
			single = append(single, format.Run{Position: run.Position, Notes: run.Notes[i : i+1]})
		}
	}
	cheat, spoiled := *w, *w
	if p := s.Fails(w.Submit(n, cheat.Next(invented)), wire.UnknownNote); len(p.Notes) != 1 {
		t.Errorf("the check went on for %d unknown notes", len(p.Notes))
	}
	// Had each source read the run, this failure would cost enough to make the chain rest.
	_ = s.Fails(w.Submit(n, edited(s, &spoiled, single, func(x *format.Transition) { x.Marks = []uint64{1} })), wire.Invalid)
	s.Commit(n, w, w.Next(single))
	s.Converge()
}

func TestAChainRestsAfterACostlyFailure(t *testing.T) {
	s, n, w := stage(t)
	s.Isolate(s.N[3], s.N[4])
	for range 130 {
		scene.Reply[*wire.Receipts](s, s.Offer(n, s.NewNote(w.Address, format.MaxSealed)))
	}
	runs, spoiled := s.Fetch(n, w.Client), *w
	_ = s.Fails(w.Submit(n, edited(s, &spoiled, runs, func(x *format.Transition) { x.Marks = []uint64{1} })), wire.Invalid)
	sound := w.Next(runs)
	_ = s.Fails(w.Submit(n, sound), wire.Overloaded)
	s.Run(time.Second)
	s.Commit(n, w, sound)
}

func TestARestOutlastsAnIdleChain(t *testing.T) {
	s, n, w := stage(t)
	s.Isolate(s.N[3], s.N[4])
	for range 3 * 130 { // three seconds' worth
		scene.Reply[*wire.Receipts](s, s.Offer(n, s.NewNote(w.Address, format.MaxSealed)))
	}
	runs, spoiled := s.Fetch(n, w.Client), *w
	_ = s.Fails(w.Submit(n, edited(s, &spoiled, runs, func(x *format.Transition) { x.Marks = []uint64{1} })), wire.Invalid)
	s.Run(2500 * time.Millisecond) // long enough to unload it
	_ = s.Fails(w.Submit(n, w.Next(runs)), wire.Overloaded)
}

func TestSubmitsAreBoundedInBytes(t *testing.T) {
	s, n, _ := stage(t)
	s.Isolate(n)
	for round := range 2 { // the second shows that the room comes back
		var calls []*sim.Call
		for range 5 {
			w := s.Writer()
			x := edited(s, w, nil, large)
			for range 25 {
				calls = append(calls, w.Submit(n, x))
			}
		}
		small := s.Writer()
		_ = s.Fails(small.Submit(n, small.Next(nil)), wire.NoMajority)
		if first, all := declined(s, calls[:25], wire.Overloaded), declined(s, calls, wire.Overloaded); first != 2 || all != 125-95 {
			t.Errorf("round %d: %d of one chain's calls were refused, and %d of all", round, first, all)
		}
	}
}

func TestALargeTailIsFetchedAndNotRepeated(t *testing.T) {
	s, n, w := stage(t)
	s.Claim(n, w)
	lost := s.Hold(sim.Is[*wire.Accept], func(p sim.Packet) bool { return len(p.Body.(*wire.Accept).Entries) > 0 })
	s.Commit(n, w, edited(s, w, nil, large))
	if len(lost.Held) != len(s.N)-1 {
		t.Errorf("the tail was sent %d times", len(lost.Held))
	}
}
