package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

const (
	// moment is long enough for a few round trips, and too short for any retry.
	moment = 60 * time.Millisecond
	// ages is long enough for every retry, and for all that is going to happen.
	ages = 10 * time.Second
)

// A stage is five operators that share one shard.
type stage struct {
	*scene.Scene
	t *testing.T
}

// five returns a stage, and the first node of each operator.
func five(t *testing.T) (stage, []*sim.Node) { return fiveWith(t, sim.Config{}) }

func fiveWith(t *testing.T, cfg sim.Config) (stage, []*sim.Node) {
	cfg.Shards = 1
	s := stage{scene.New(t, cfg), t}
	return s, s.N
}

func (s stage) want(holds bool, what string) {
	s.t.Helper()
	if !holds || s.Err() != nil {
		s.t.Fatalf("not true: %s", what)
	}
}

// saved waits for a send's receipt.
func (s stage) saved(call *sim.Call) {
	s.t.Helper()
	scene.Reply[*wire.Receipts](s.Scene, call)
}

// fails waits for a call to end with one of these reasons.
func (s stage) fails(call *sim.Call, reasons ...wire.Reason) {
	s.t.Helper()
	_ = s.Fails(call, reasons...) // it has checked the problem
}

// unanswered checks that a call gets no reply for a while.
func (s stage) unanswered(call *sim.Call, what string) {
	s.t.Helper()
	s.Run(moment)
	s.want(len(call.Replies) == 0, what)
}

// waiting checks that a fetch through a node gives these notes, and no others.
func (s stage) waiting(n *sim.Node, owner *sim.Writer, notes ...format.Note) {
	s.t.Helper()
	if got, want := ids(notesOf(s.Fetch(n, owner.Client))), ids(notes); !slices.Equal(got, want) {
		s.t.Fatalf("a fetch through %v gave %s, not %s", n, sim.Describe(got), sim.Describe(want))
	}
}

func notesOf(runs []format.Run) (notes []format.Note) {
	for _, run := range runs {
		notes = append(notes, run.Notes...)
	}
	return notes
}

func ids(notes []format.Note) (set []format.NoteID) {
	for _, n := range notes {
		set = append(set, n.ID)
	}
	slices.SortFunc(set, format.NoteID.Compare)
	return slices.Compact(set)
}

// beaten submits a transition, which must be refused with the header that won its number.
func (s stage) beaten(n *sim.Node, w *sim.Writer, loser, winner *format.Transition) {
	s.t.Helper()
	won := scene.Reply[*format.Stretch](s.Scene, w.Submit(n, loser)).Headers[0]
	s.want(won.Hash(s.Net) == winner.Hash(s.Net), "the refusal names the winner")
}

// stored waits until a transition is in the durable logs of these nodes.
func (s stage) stored(t *format.Transition, nodes ...*sim.Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.Until(n.String()+" stores the transition", func() bool { return n.Durable.Entry(t.Partition, t.Number) == t.Hash(s.Net) })
	}
}

// twin returns a second process with a writer's key, at the same place in the chain.
func (s stage) twin(w *sim.Writer) *sim.Writer {
	twin := *w
	twin.Client = s.NewClient(w.Key)
	return &twin
}

// noRepair keeps replicas from fetching what they missed, until the rule stops.
func (s stage) noRepair() *sim.Rule {
	return s.Hold(func(p sim.Packet) bool {
		return sim.Is[*wire.AskRuns](p) || sim.Is[*wire.AskChain](p) || sim.Is[*wire.Changed](p)
	})
}

// saveOnThree saves a note on the first three operators, while the other two are cut off. They stay so.
func (s stage) saveOnThree(via *sim.Node, to *sim.Writer) format.Note {
	s.t.Helper()
	s.Isolate(s.N[3], s.N[4])
	return s.Save(via, to.Address)
}

// votes reports whether a node runs, and is current in the shard.
func votes(n *sim.Node) bool { return n.Replica(0).Current() }

func (s stage) untilVoting(nodes ...*sim.Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.Until(n.String()+" votes", func() bool { return votes(n) && n.Durable.Shard(0).Kind() == wire.Current })
	}
}

// neverVotes checks that a node goes on waiting.
func (s stage) neverVotes(n *sim.Node) {
	s.t.Helper()
	s.Run(ages)
	s.want(!votes(n), n.String()+" does not vote")
}

// each applies a fault, such as crash, to several nodes.
func each(fault func(*sim.Node), nodes ...*sim.Node) {
	for _, n := range nodes {
		fault(n)
	}
}

var crash, start, powerCut, wipe = (*sim.Node).Crash, (*sim.Node).Start, (*sim.Node).PowerCut, (*sim.Node).Wipe

func restart(n *sim.Node) {
	n.Crash()
	n.Start()
}

// move begins a planned move of the shard within an operator.
func move(from, to *sim.Node) {
	from.Place(0, catchup.Order{})
	to.Place(0, catchup.Order{Hold: true, From: &from.ID.Index})
}

// replace gives the shard to another node, as if its holder had died.
func replace(n *sim.Node) { n.Place(0, catchup.Order{Hold: true, Once: true, Replaces: true}) }
