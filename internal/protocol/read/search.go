package read

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// A search looks for one note in a mailbox. Nothing indexes waiting notes by id, since every write would pay for that.
// So it reads the mailbox, a span in each turn, and leaves an outline that spares later searches most of the reading.
type search struct {
	*Reads
	wire.Search
	shard  *host.Replica
	caller host.Caller
	token  format.TokenID
	began  time.Duration

	session   uint64
	next, end uint64 // the arrivals that are left to look at
	unsure    bool   // it has met a copy that is not known to be on a majority
}

// Search replies with whether a mailbox's note is on a majority, or consumed, or neither.
func (rs *Reads) Search(s *host.Replica, caller host.Caller, token format.TokenID, m *wire.Search) {
	q := &search{Reads: rs, Search: *m, shard: s, caller: caller, token: token, began: rs.h.Now}
	rs.chains.Metered(caller, token, q.survey)
}

// SearchOutputs replies with whether a committed transition has yet to deliver a note.
func (rs *Reads) SearchOutputs(s *host.Replica, caller host.Caller, token format.TokenID, m *wire.Search, undelivered func(format.Address, uint64) []format.Note) {
	rs.chains.Barrier(s, m.Address, rs.orDecline(s, caller, rs.metered(caller, token, func() {
		var outputs []format.Note
		if m.Number <= rs.chains.Committed(m.Address) {
			outputs = undelivered(m.Address, m.Number)
		}
		rs.chains.Copied(format.SizeOf(outputs))
		rs.h.Reply(caller, &wire.Found{Held: includes(outputs, m.Note) || m.Note == wire.AnyOutput && len(outputs) > 0})
	})))
}

func includes(notes []format.Note, id format.NoteID) bool {
	return slices.ContainsFunc(notes, func(n format.Note) bool { return n.ID == id })
}

func (q *search) survey() {
	if q.chains.Consumed(q.shard, q.Address).Surely(q.Note) { // which is for good, so no peer need be asked
		q.h.Reply(q.caller, &wire.Found{Consumed: true})
		return
	}
	q.lanes.Barrier(q.shard, q.orDecline(q.shard, q.caller, func() {
		u := q.boxes.Usage(q.Address)
		q.session, q.next, q.end, q.unsure = q.sessionOf(q.shard), u.Front, u.End, false
		q.advance()
	}))
}

// advance reads the next span that may have the note.
func (q *search) advance() {
	from, to := q.outlines.of(q.Address, q.session).suspect(q.next, q.end, q.Note)
	switch {
	case from >= q.end && !q.unsure:
		q.conclude(false)
	case q.h.Now-q.began >= wire.DoubtAfter: // the outline stays, so a repeat gets further
		q.h.ReplyNow(q.caller, wire.Problemf(wire.Overloaded, "the search of the mailbox is not finished"))
	case from >= q.end: // the survey has the peers fetch that copy
		q.h.After(25*stableAfter, q.metered(q.caller, q.token, q.survey))
	default:
		read := q.metered(q.caller, q.token, func() { q.read(from, to) })
		q.boxes.WhenWarm(q.Address, from, func() { q.inTurn(q.shard, q.caller, q.token, read) })
	}
}

func (q *search) read(from, to uint64) {
	if q.session != q.sessionOf(q.shard) {
		q.h.ReplyNow(q.caller, host.NotReady())
		return
	}
	seen, bytes, held := span{from: from, to: to}, 0, false
	full := func() bool { return len(seen.ends) >= spanNotes || bytes >= spanBytes }
	q.boxes.Scan(q.Address, from, to, func(r *mailbox.Stored) bool {
		if full() {
			seen.to = r.Arrival
			return false
		}
		bytes += r.Size()
		seen.add(r.Notes)
		if includes(r.Notes, q.Note) {
			held, q.unsure = held || q.lanes.Stable(q.shard, r.Position), true
		}
		return true
	})
	q.built += bytes
	q.chains.Copied(bytes)
	if full() {
		q.outlines.keep(q.Address, q.session, q.boxes.Usage(q.Address).Front, seen, q.h.Scale(outlinedNotes))
	}
	if held {
		q.conclude(true)
	} else {
		q.next = seen.to
		q.h.After(0, q.advance) // so that each span is charged before the next is read
	}
}

// conclude asks about the chain last, since peers delete a note once it is consumed.
func (q *search) conclude(held bool) {
	q.replyWithFate(q.shard, q.caller, q.token, q.Address, q.Note, func(consumed bool) codec.Value {
		return &wire.Found{Consumed: consumed, Held: held && !consumed}
	})
}
