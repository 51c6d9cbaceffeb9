package read

import (
	"slices"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// Stamp replies with the payer's transitions that have a note in the next span of a mailbox.
// Only the payer's key in force is told, since the answer shows whom it has paid.
func (rs *Reads) Stamp(s *host.Replica, caller host.Caller, payer Reader, m *wire.AskStamp) {
	read := func(span wire.Cursor) {
		build := rs.metered(caller, payer.Token, func() { rs.readStamps(s, caller, payer, m, span) })
		rs.boxes.WhenWarm(m.Mailbox, span.Next, func() { rs.inTurn(s, caller, payer.Token, build) })
	}
	begin := func() {
		if m.Cursor.Session == rs.sessionOf(s) {
			read(m.Cursor)
			return
		}
		rs.lanes.Barrier(s, rs.orDecline(s, caller, func() {
			held := rs.boxes.Usage(m.Mailbox)
			read(wire.Cursor{Session: rs.sessionOf(s), Next: held.Front, End: held.End})
		}))
	}
	rs.unlessReplaced(caller, payer, func() { rs.ifStillCurrent(s, caller, begin) })
}

// readStamps counts a copy that is not known to be on a majority too: only a commit gives a stamp.
func (rs *Reads) readStamps(s *host.Replica, caller host.Caller, payer Reader, m *wire.AskStamp, span wire.Cursor) {
	if span.Session != rs.sessionOf(s) {
		rs.h.ReplyNow(caller, host.NotReady())
		return
	}
	answer, notes, bytes := &wire.Stamped{Cursor: span}, 0, 0
	answer.Cursor.Next = span.End
	rs.boxes.Scan(m.Mailbox, span.Next, span.End, func(r *mailbox.Stored) bool {
		if notes >= spanNotes || bytes >= spanBytes {
			answer.Cursor.Next, answer.More = r.Arrival, true
			return false
		}
		notes, bytes = notes+len(r.Notes), bytes+r.Size()
		for i := range r.Notes {
			if stamp := r.Notes[i].Stamp; stamp != nil && stamp.Partition == payer.Address {
				made := uint64(r.Notes[i].ID.Time().UnixMilli())
				answer.Paid = append(answer.Paid, wire.PaidBy{Number: stamp.Number, Time: made})
			}
		}
		return true
	})
	answer.Paid = slices.Compact(answer.Paid)
	rs.built += bytes
	rs.chains.Copied(bytes)
	rs.h.Reply(caller, answer)
}
