package oracle

import (
	"encoding/binary"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// keptRun returns the encoded run in a record of host.TableKept, or nil if it has none.
func keptRun(key, value []byte) []byte {
	var k mailbox.Kept
	if value != nil {
		host.MustDecode(value, &k)
	}
	if len(k.Notes) == 0 {
		return nil
	}
	lane := key[host.KeyPrefix+len(format.Address{}):]
	run := format.Run{Notes: k.Notes}
	run.Lane = format.Lane{Operator: lane[0], Epoch: format.Epoch(binary.BigEndian.Uint64(lane[1:]))}
	run.Seq = host.LastUint(key)
	return codec.Encode(&run)
}

// owed reports whether a note is consumed, and its chain still wants it kept.
func (o *Oracle) owed(n *note) bool {
	return !o.MayDropKept && n.consumer > 0 && n.consumer > o.chain(n.To).letGo
}

// checkDeletedKept fails a node that deletes the very copy that a transition named. Other copies may go.
func (o *Oracle) checkDeletedKept(r *Replica, run *format.Run, n *note) {
	if !r.holdsShard(run.Mailbox()) || !o.owed(n) || r.Holds(n.ID) {
		return
	}
	for _, part := range partsOf(o.Committed(n.To, n.consumer)) {
		if part.Position == run.Position && slices.Contains(part.ids, n.ID) {
			Fail("kept note deleted", "node %v deleted note %s, which transition %d wants kept", r.id, Short(n.ID), n.consumer)
		}
	}
}

func (o *Oracle) checkStillKept(n *note) {
	if !o.owed(n) {
		return
	}
	if lacking := o.deniers(o.net.ShardOf(n.To), func(r *Replica) bool { return r.Holds(n.ID) }); lacking != nil {
		Fail("kept note lost", "note %s is to be kept, and operators %v vote without it", Short(n.ID), lacking)
	}
}

// A part is what a transition consumed from one source.
type part struct {
	format.Position
	ids []format.NoteID
}

func partsOf(t *format.Transition) (parts []part) {
	rest := t.Consumed
	for _, source := range t.Sources {
		parts = append(parts, part{source.Position, rest[:source.Count]})
		rest = rest[source.Count:]
	}
	return parts
}

// keptPage checks that a page has only consumed notes, and all in its range that were committed before the read began.
func (c *Call) keptPage(m *wire.KeptPage) {
	o, from := c.o, c.body.(*wire.ReadKept).From
	got := map[format.NoteID]bool{}
	for _, p := range m.Parts {
		for i := range p.Notes {
			n := o.known(&p.Notes[i])
			if n.To != c.key || n.consumer != p.Number || got[n.ID] {
				Fail("wrong note delivered", "note %s is repeated, or was not consumed by transition %d", Short(n.ID), p.Number)
			}
			got[n.ID] = true
		}
	}
	for number := max(from.Number, 1); number <= c.floor; number++ {
		for i, part := range partsOf(o.Committed(c.key, number)) {
			if m.Next == (wire.KeptPlace{Number: number, Source: uint32(i)}) {
				return
			}
			lacks := slices.ContainsFunc(part.ids, func(id format.NoteID) bool { return o.owed(o.notes[id]) && !got[id] })
			if lacks && (number > from.Number || i >= int(from.Source)) {
				Fail("kept note skipped", "a page lacks source %d of transition %d of %s", i, number, Short(c.key))
			}
		}
	}
}

// unreleased returns something that a replica still keeps, though its chain has let go of it.
func (r *Replica) unreleased(shard format.Shard) (err error) {
	check := func(key []byte, number uint64) {
		name := format.Address(host.FirstName(key))
		last := r.o.Committed(name, r.o.Head(name))
		if last == nil || number <= last.KeepsAfter() || number > last.Number {
			err = fmt.Errorf("transition %d of %s is still kept", number, Short(name))
		}
	}
	r.disk.ScanAll(host.TableSources.Key(shard), func(key, _ []byte) { check(key, host.LastUint(key)) })
	r.disk.ScanAll(host.TableKept.Key(shard), func(key, value []byte) {
		var k mailbox.Kept
		host.MustDecode(value, &k)
		check(key, k.Number)
	})
	return err
}
