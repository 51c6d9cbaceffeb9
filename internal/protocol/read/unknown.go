package read

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Anyone can repeat an old note, so one that the archive cannot judge must not hold up the fresh ones behind it. Pages then leave it
// out, and their cursor says so. Such a pass never ends: once it has given all the rest, it begins again from the front, or fails.

// leftOutBit is flipped in the session of such a cursor.
const leftOutBit = 1 << 63

// omission is what a fetch knows of notes that its pass has left out.
type omission struct {
	leftOut bool          // it has, in this page or an earlier one
	failure *wire.Problem // of this call's search
	retried bool          // this call has begun the pass again
}

// readOmission takes the mark off the caller's cursor.
func (f *fetch) readOmission() {
	if f.Cursor.Session == f.sessionOf(f.shard)^leftOutBit {
		f.Cursor.Session, f.leftOut = f.sessionOf(f.shard), true
	}
}

// markOmission puts it on a page.
func (f *fetch) markOmission(page *wire.Page) {
	if f.leftOut {
		page.Cursor.Session, page.More = page.Cursor.Session^leftOutBit, true
	}
}

// search builds the page again, once the archive has said which of its old notes are consumed, or has failed to.
func (f *fetch) search(unknown []format.NoteID) {
	if f.h.Now-f.began >= wire.DoubtAfter {
		f.h.ReplyNow(f.caller, overloaded())
		return
	}
	f.chains.Search(f.shard, f.mailbox, unknown, f.token, func(problem *wire.Problem) {
		if problem != nil && f.retried {
			f.h.ReplyNow(f.caller, problem)
			return
		}
		f.failure = problem
		f.serve()
	})
}

// goBack is for a pass that has given all but what it left out.
func (f *fetch) goBack() {
	if f.failure != nil {
		f.h.ReplyNow(f.caller, f.failure)
		return
	}
	f.Cursor, f.omission = wire.Cursor{Session: f.Cursor.Session}, omission{retried: true}
	f.survey()
}
