package swarm

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// archiveFaults strike only where history leaves the stores. One that loses anything counts as a lost disk until it is mended.
var archiveFaults = []fault{
	{"slow archive", false, func(o *operator, n *sim.Node) {
		n.Archive.Delay = pick(o.Rand, 50*ms, 500*ms, 4000*ms)
		o.undo(func() { o.archives[n].Delay = 0 })
	}},
	{"archive down", false, func(o *operator, n *sim.Node) {
		o.archives[n].Down = true
		o.undo(func() { o.archives[n].Down = false })
	}},
	{"archive garbles", false, func(o *operator, n *sim.Node) {
		o.archives[n].Garbles = true
		o.undo(func() { o.archives[n].Garbles = false })
	}},
	{"archive damaged", false, (*operator).damageArchive},
	{"archive lost", false, func(o *operator, n *sim.Node) { o.restoreArchive(n, "archive lost", sim.Files{}) }},
	{"archive restored", false, func(o *operator, n *sim.Node) {
		old := maps.Clone(o.archives[n].Files)
		o.undo(func() { o.restoreArchive(n, "archive restored", old) })
	}},
	{"archive shared", false, (*operator).shareArchive},
}

func (o *operator) damageArchive(n *sim.Node) {
	files := o.archives[n].Files
	if packs := files.Packs(); len(packs) > 0 && o.mayDamage() {
		o.noteArchive(n, "archive damaged")
		files.Damage(pick(o.Rand, packs...), o.Rand.Float64())
	}
}

func (o *operator) restoreArchive(n *sim.Node, fault string, files sim.Files) {
	if o.mayDamage() {
		o.noteArchive(n, fault)
		o.archives[n].Files = files
	}
}

// shareArchive gives a node another operator's archive for a while.
func (o *operator) shareArchive(n *sim.Node) {
	if other := pick(o.Rand, o.operators...); other != o && o.mayDamage() {
		o.noteArchive(n, "archive shared")
		n.Archive = other.archives[other.nodes[0]]
		o.undo(func() { n.Archive = o.archives[n] })
	}
}

func (o *operator) noteArchive(n *sim.Node, fault string) {
	o.Counts[fault]++
	o.Logf("%v %s", n, bytes.ToUpper([]byte(fault)))
}

// mendArchive does what an administrator would. That includes deleting another operator's mark from an archive that was empty.
func (o *operator) mendArchive(n *sim.Node) {
	own := o.archives[n]
	n.Archive, *own = own, sim.Archive{Files: own.Files}
	if !bytes.HasSuffix(own.Files["OWNER"], fmt.Appendf(nil, "operator %d\n", o.id)) {
		delete(own.Files, "OWNER")
	}
}

func (o *operator) owesHistory() bool {
	return o.HotWindow > 0 && slices.ContainsFunc(o.nodes, func(n *sim.Node) bool { return n.Archive != o.archives[n] || n.Durable.Owes() != nil })
}

// repeatOldNotes plays senders who retry long after their notes were consumed, and ask about them.
func (r *run) repeatOldNotes() {
	if r.HotWindow == 0 {
		return
	}
	sender := r.NewClient(r.NewKey())
	r.repeat(r.plan.Storm/5, func() {
		note := r.Oracle.ConsumedNote(r.Rand)
		if note == nil || !r.busy {
			return
		}
		sender.Call(r.anyNode(), &wire.Lookup{Mailbox: note.To, Note: note.ID})
		if note.Stamp == nil {
			r.Counts["old note sent again"]++
			sender.Call(r.anyNode(), &wire.Send{Notes: []format.Note{*note}})
		}
	})
}
