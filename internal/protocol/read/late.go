package read

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// Anyone can give a note an old date, which only the archive can judge. So a fetch that follows a mailbox never waits for a search.
// It has a second cursor, over the runs with the notes that it has passed, and gives those late, as they are judged.
// A wire.Cursor has no room for that, so its session is then a handle. One that is forgotten starts again from the front.

const (
	maxHandles = 4096
	// A search may read one page of an index for each date, and must end before it is taken for hung.
	// So it begins with a few dates, and takes twice as many for as long as it is quick.
	searchDates = 16
	quickSearch = wire.DoubtAfter / 6
)

// arrears is a follower's second cursor.
type arrears struct {
	from, to uint64 // the arrivals to give again
	due      uint64 // unless 0, the pass has given all but those before this
	wentLast bool   // the last page was of late notes, so it is the fresh ones' turn
}

func (a *arrears) owes() bool { return a.from < a.to }

func (a *arrears) add(arrival uint64) {
	if !a.owes() {
		a.from = arrival
	}
	a.to = max(a.to, arrival+1)
}

// A follower is what a handle stands for.
type follower struct {
	mailbox format.Address
	session uint64
	arrears
}

type followers struct {
	handles  *simplelru.LRU[uint64, follower]
	dates    *simplelru.LRU[format.Address, int] // for a mailbox's next search
	searches map[format.Address]*lateSearch      // that are under way, or have just failed
}

type lateSearch struct {
	failure *wire.Problem
	failed  time.Duration
}

func newFollowers() followers {
	handles, _ := simplelru.NewLRU[uint64, follower](maxHandles, nil) // fails only for a size below 1
	dates, _ := simplelru.NewLRU[format.Address, int](maxHandles, nil)
	return followers{handles, dates, map[format.Address]*lateSearch{}}
}

// readArrears takes the handle off the caller's cursor. A pass may begin or cease to follow at any page.
func (f *fetch) readArrears() {
	if known, found := f.handles.Get(f.Cursor.Session); found && known.mailbox == f.mailbox && known.session == f.sessionOf(f.shard) {
		f.Cursor.Session, f.late = known.session, known.arrears
	}
	if !f.Wait {
		f.leftOut, f.late = f.leftOut || f.late.owes(), arrears{}
	} else if f.leftOut {
		f.leftOut, f.late = false, arrears{to: f.Cursor.Next}
	}
}

// markArrears puts a handle on a page. A pass ends only once it has given what it owed when it ran out of fresh notes.
func (f *fetch) markArrears(page *wire.Page) {
	if !f.late.owes() {
		return
	}
	switch {
	case page.More:
	case f.late.due == 0:
		f.late.due, page.More = f.late.to, true
	case f.late.from < f.late.due:
		page.More = true
	default:
		f.late.due = 0
	}
	handle := f.h.Rand.Uint64()
	f.handles.Add(handle, follower{f.mailbox, page.Cursor.Session, f.late})
	page.Cursor.Session = handle
}

// serveLate replies with the late notes that have been judged, and reports whether it has replied.
// A search that failed ends a call, so that the reader tries another operator's archive. Fresh notes go first, but not for ever.
func (f *fetch) serveLate(idle bool) (replied bool) {
	if !f.late.owes() || f.late.from >= f.Cursor.Next {
		return false
	}
	judged, unknown := f.surveyArrears()
	f.searchLate(unknown)
	if page := f.latePage(judged); page != nil {
		f.late.wentLast = true
		f.reply(page)
		return true
	}
	search := f.searches[f.mailbox]
	if len(unknown) == 0 || search.failure == nil || !idle && f.h.Now-search.failed < wire.DoubtAfter/2 {
		return false
	}
	delete(f.searches, f.mailbox)
	f.h.ReplyNow(f.caller, search.failure)
	return true
}

// surveyArrears returns the arrival before which they are judged, and the next ids that are not. It reads at most a page.
func (f *fetch) surveyArrears() (judged uint64, unknown []format.NoteID) {
	consumed, dates, bytes, runs := f.chains.Consumed(f.shard, f.mailbox), map[int64]bool{}, 0, 0
	most := f.datesFor(f.mailbox)
	enough := func() bool { return len(dates) >= most || len(unknown) >= chain.MaxUnknown }
	judged = min(f.late.to, f.Cursor.Next) // a page that was built and dropped has added more
	f.boxes.Scan(f.mailbox, f.late.from, judged, func(r *mailbox.Stored) bool {
		if bytes >= int(f.MaxBytes) || runs == wire.MaxPageRuns {
			judged = min(judged, r.Arrival)
			return false
		}
		bytes, runs = bytes+r.Size(), runs+1
		for i := 0; i < len(r.Notes) && !enough(); i++ {
			if id := r.Notes[i].ID; !consumed.Knows(id) {
				judged, unknown, dates[id.Time().UnixMilli()] = min(judged, r.Arrival), append(unknown, id), true
			}
		}
		return !enough() && (len(unknown) == 0 || f.searches[f.mailbox] == nil)
	})
	f.built += bytes
	return judged, unknown
}

// latePage moves the second cursor on towards an arrival. It returns nil if there is nothing to tell.
func (f *fetch) latePage(until uint64) *wire.Page {
	if until <= f.late.from {
		return nil
	}
	back := *f
	back.Cursor.Next, back.Cursor.End, back.Wait, back.warmings = f.late.from, until, false, maxWarmings
	page, blocked, _ := back.page()
	if blocked || page.Cursor.End != until { // a run is not on a majority, which only a whole pass can wait for
		f.Cursor.Next, f.Cursor.End, f.late = f.late.from, f.late.from, arrears{}
		return &wire.Page{Cursor: f.Cursor, More: true, Number: page.Number}
	}
	f.late.from = page.Cursor.Next
	page.Cursor, page.More = f.Cursor, f.late.due == 0 || f.late.from < f.late.due || f.Cursor.Next < f.Cursor.End
	return page
}

func (fs *followers) datesFor(name format.Address) int {
	dates, _ := fs.dates.Get(name)
	return max(dates, searchDates)
}

// fitDates takes how long a search for some ids took. A few ids say nothing of many.
func (fs *followers) fitDates(name format.Address, ids int, took time.Duration) {
	dates := min(fs.datesFor(name), ids)
	switch {
	case took < quickSearch:
		fs.dates.Add(name, 2*dates)
	case took > 2*quickSearch:
		fs.dates.Remove(name)
	}
}

// searchLate has the archive judge some ids, unless it is busy with this mailbox. The reader did not choose these notes,
// so they use up a second allowance of its token, and not that of its calls.
func (f *fetch) searchLate(unknown []format.NoteID) {
	rs, name, search, payer := f.Reads, f.mailbox, new(lateSearch), f.token
	if len(unknown) == 0 || rs.searches[name] != nil {
		return
	}
	rs.searches[name], payer[0] = search, ^payer[0]
	end := func() {
		if rs.searches[name] == search {
			delete(rs.searches, name)
			rs.OnArrival(name)
		}
	}
	began := rs.h.Now
	rs.chains.Search(f.shard, name, unknown, payer, func(problem *wire.Problem) {
		switch {
		case problem == nil:
			rs.fitDates(name, len(unknown), rs.h.Now-began)
			end()
		case problem.Reason == wire.Overloaded:
			rs.h.After(max(problem.RetryAfter(), stableAfter), end)
		default:
			rs.dates.Remove(name)
			search.failure, search.failed = problem, rs.h.Now
			rs.OnArrival(name)
			rs.h.After(wire.DoubtAfter, end)
		}
	})
}
