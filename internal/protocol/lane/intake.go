package lane

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

const keptIntake = 4096 // notes; the memory of a larger burst is let go

// intake holds the admitted notes until they are appended, and sorts them by mailbox, so that each
// mailbox gets one run. It keeps its memory from one Append to the next, and makes no object for a note.
type intake struct {
	taken   []taken
	groups  []group
	index   map[format.Address]int // of the groups
	fresh   group                  // that has no note yet
	callers []host.Caller          // of the sorted notes
}

type taken struct {
	note   format.Note
	caller host.Caller
	group  int
}

// A group is the notes for one mailbox.
type group struct {
	number int // in the intake
	shard  *host.Replica
	notes  int
	next   int    // where its next note goes, while they are sorted
	used   uint64 // of the mailbox, with these notes; 0 until looked up
}

// groupOf returns a mailbox's group, which is valid until the next call. A new one lasts only if a note is added to it.
func (in *intake) groupOf(mailbox format.Address, s *host.Replica) *group {
	if number, found := in.index[mailbox]; found {
		return &in.groups[number]
	}
	in.fresh = group{number: len(in.groups), shard: s}
	return &in.fresh
}

func (in *intake) add(g *group, n *format.Note, caller host.Caller) {
	g.notes++
	if g == &in.fresh {
		if in.index == nil {
			in.index = map[format.Address]int{}
		}
		in.index[n.To], in.groups = g.number, append(in.groups, *g)
	}
	in.taken = append(in.taken, taken{*n, caller, g.number})
}

// empty visits each group's notes in the order that they came. The visit may keep the notes, but not the callers.
func (in *intake) empty(visit func(s *host.Replica, notes []format.Note, callers []host.Caller)) {
	if len(in.taken) == 0 {
		return
	}
	start := 0
	for i := range in.groups {
		in.groups[i].next = start
		start += in.groups[i].notes
	}
	notes := make([]format.Note, len(in.taken))
	in.callers = slices.Grow(in.callers[:0], len(notes))[:len(notes)]
	for i := range in.taken {
		t := &in.taken[i]
		g := &in.groups[t.group]
		notes[g.next], in.callers[g.next] = t.note, t.caller
		g.next++
	}
	for _, g := range in.groups {
		visit(g.shard, notes[g.next-g.notes:g.next], in.callers[g.next-g.notes:g.next])
	}
	if len(in.taken) > keptIntake {
		*in = intake{}
	}
	clear(in.taken)
	clear(in.index)
	in.taken, in.groups = in.taken[:0], in.groups[:0]
}
