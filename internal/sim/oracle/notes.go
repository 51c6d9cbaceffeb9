package oracle

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A note is one that a client has offered, or that a committed transition pays.
type note struct {
	format.Note
	attempts int    // sends that reached a node, and were not declined
	entries  int    // places in lanes
	rewrites int    // of those, by a node that held it already
	refused  bool   // its sender was told so by the client
	saved    bool   // it has a receipt, or was delivered
	givenUp  bool   // by a recovery
	bounce   *note  // in which a node has sent it back
	consumer uint64 // the committed transition that consumed it
}

type entry struct {
	shard format.Shard
	format.Position
}

type entryTruth struct {
	content format.Hash
	onlyOn  *Replica
}

func (o *Oracle) note(n *format.Note) *note {
	if o.notes[n.ID] == nil {
		o.notes[n.ID] = &note{Note: *n}
	}
	return o.notes[n.ID]
}

// known returns a note that has a right to be seen.
func (o *Oracle) known(n *format.Note) *note {
	if n.Stamp.IsBounce() {
		return o.bounce(n)
	}
	truth := o.notes[n.ID]
	if truth == nil && n.Stamp != nil {
		Fail("output before commit", "note %s of transition %d of %s", Short(n.ID), n.Stamp.Number, Short(n.Stamp.Partition))
	}
	if truth == nil {
		Fail("invented note", "nobody sent note %s", Short(n.ID))
	}
	return truth
}

// Consumed reports whether a committed transition consumed a note.
func (o *Oracle) Consumed(id format.NoteID) bool {
	return o.notes[id] != nil && o.notes[id].consumer > 0
}

// Stored reports whether a note has ever been in a durable lane.
func (o *Oracle) Stored(id format.NoteID) bool { return o.notes[id] != nil && o.notes[id].entries > 0 }

func (o *Oracle) arrived(r *Replica, run *format.Run) {
	if len(run.Notes) == 0 {
		return
	}
	for i := range run.Notes {
		if n := o.notes[run.Notes[i].ID]; n != nil && n.givenUp {
			Fail("given-up note is back", "node %v stores note %s", r.id, Short(n.ID))
		}
	}
	at, content := entry{o.net.ShardOf(run.Mailbox()), run.Position}, (&wire.Append{Runs: []format.Run{*run}}).Tree().Root()
	first, seen := o.entries[at]
	if seen && first.content == content {
		o.entries[at] = entryTruth{content, nil}
		return
	}
	// A restored disk may lack a round that it never spoke of.
	if seen && first.onlyOn != r {
		Fail("lane conflict", "node %v stores other notes at %v", r.id, at)
	}
	o.entries[at] = entryTruth{content, r}
	for i := range run.Notes {
		n := o.known(&run.Notes[i])
		n.entries++
		n.checkRefusal()
		n.checkAttempts()
	}
}

// Rewritten takes the notes that a node gives another entry, since a needed laggard lacks their lane.
func (o *Oracle) Rewritten(notes []format.Note) {
	for i := range notes {
		o.known(&notes[i]).rewrites++
	}
}

func (n *note) checkAttempts() {
	if n.Stamp == nil && (n.entries > n.attempts+n.rewrites || n.entries > 0 && n.attempts == 0) {
		Fail("refused note stored", "note %s is in %d lane entries, from %d sends that were not declined", Short(n.ID), n.entries, n.attempts)
	}
}

func (o *Oracle) deleted(r *Replica, run *format.Run) {
	for i := range run.Notes {
		if n := &run.Notes[i]; r.holdsShard(n.To) && !o.Consumed(n.ID) {
			Fail("note deleted", "node %v deleted note %s, which is not consumed", r.id, Short(n.ID))
		}
		o.checkDeletedKept(r, run, o.notes[run.Notes[i].ID])
	}
}

// vouched takes a node's word that a note is on a majority, and holds it to that from now on.
func (o *Oracle) vouched(n *note) {
	if !n.saved {
		n.saved, o.saved = true, append(o.saved, n)
		o.checkSaved(n)
	}
}

func (o *Oracle) checkSaved(n *note) {
	if n.consumer > 0 {
		o.checkStillKept(n)
		return
	}
	if lacking := o.deniers(o.net.ShardOf(n.To), func(r *Replica) bool { return r.Holds(n.ID) }); lacking != nil {
		Fail("note lost", "note %s was saved, and operators %v vote without it", Short(n.ID), lacking)
	}
}
