// Package mailbox reads the sealed notes that wait for a key, a page at a time. It opens and consumes none.
package mailbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// A Reader pages through one key's waiting notes. It stays with one operator
// while it can, because any other starts again from the front.
type Reader struct {
	pool     *link.Pool
	key      format.Key
	Operator int
	cursor   wire.Cursor
	From     wire.Cursor // that fetched the last page
	reread   reread
	front    wire.Cursor // after the first page of a backlog
	size     retry.PageSize
	Behind   bool       // the last page was cut short for its size, and not for notes still on their way
	Whole    bool       // the pages so far have passed over no old note, which an operator marks by a new session
	drain    *link.Pool // connections for a backlog, so that full pages delay no write

	restarted time.Time // when it first started again from the front, since it last found a new note
	setback   error     // why it last left an operator, since then

	Leisurely bool // nobody waits for a backlog, so its pages are small, and give way to a queue

	Fetched *wire.Page       // serves as the first page, unless the chain has moved on since
	Seen    *wire.Seen       // what pages may skip
	Filter  func(*wire.Page) // set for a desk that is leaving its account
}

// NewReader begins at the front, and at any operator.
func NewReader(pool *link.Pool, key format.Key) *Reader {
	return &Reader{pool: pool, key: key, Operator: link.None}
}

// Next returns a page that knows of all that the chain consumed up to floor.
func (r *Reader) Next(ctx context.Context, wait bool, floor uint64) (page *wire.Page, err error) {
	page, r.Fetched = r.Fetched, nil
	if page == nil || page.Number < floor {
		page, err = r.fetch(ctx, wait, floor)
	}
	if err == nil && r.Filter != nil {
		r.Filter(page)
	}
	return page, err
}

func (r *Reader) fetch(ctx context.Context, wait bool, floor uint64) (*wire.Page, error) {
	through := r.pool
	if r.drain != nil && r.Behind { // those are slow to give up on a frozen operator
		through = r.drain
	}
	most := r.size.Bytes()
	if r.Leisurely && r.InBacklog() {
		var waits time.Duration
		through.With(func(p *pool.Pool) { waits = p.Waits(r.Operator) })
		pause.For(ctx, retry.RestBeforePage(waits))
		most = r.size.Leisurely()
	}
	fetch := &wire.Fetch{Cursor: r.cursor, Wait: wait, MaxBytes: uint32(most), Seen: r.Seen}
	began := time.Now()
	call := link.Call{Body: fetch, Key: &r.key, Prefer: &r.Operator, Setback: &r.setback}
	page, operator, err := link.Do(ctx, through, call, func(page *wire.Page) error { return r.check(page, floor) })
	if err != nil {
		return nil, err
	}
	if !wait && r.getsNowhere(page) {
		return nil, r.whyStuck()
	}
	size := SizeOf(page)
	r.Operator = operator
	r.movePast(page, size, most, wait)
	r.size.Observe(size, time.Since(began))
	if r.Behind && size >= wire.MaxPageBytes/8 && r.drain == nil {
		r.drain = r.pool.Aside(r.pool.Operators...)
	}
	return page, nil
}

// movePast takes a page's cursor, and what that says of the notes behind it.
func (r *Reader) movePast(page *wire.Page, size, most int, follows bool) {
	r.Whole = !page.More || page.Cursor.Session == r.cursor.Session
	r.From, r.cursor = r.cursor, page.Cursor
	// A busy mailbox's pass nearly always ends at a note that is still on its way, however large its page.
	caughtUp := follows && size > 0 && r.Whole && !r.InBacklog()
	r.Behind = page.More && !caughtUp && (size == 0 || size >= most/4)
}

// reread is a pass that is being read a second time.
type reread struct {
	operator int
	end      uint64
}

// Reread goes back to an earlier From of the pass that has just ended. The pass keeps its end.
func (r *Reader) Reread(from wire.Cursor) {
	from.End = r.cursor.End
	r.cursor, r.reread = from, reread{r.Operator, from.End}
}

// Rereads reports whether the last page was of that pass. Another operator would begin a new one.
func (r *Reader) Rereads() bool { return r.reread == reread{r.Operator, r.cursor.End} }

// Gather returns how long the operator of the last page would have work gather.
func (r *Reader) Gather() (asked time.Duration) {
	r.pool.With(func(p *pool.Pool) { asked = p.Gather(r.Operator) })
	return asked
}

// HasAny reports whether a note waits.
func (r *Reader) HasAny(ctx context.Context) (bool, error) {
	has, _, err := r.has(ctx, 64<<10) // so that consumed notes, which count until they are swept, take few pages
	return has, err
}

// HasReady is HasAny without the old notes that no operator's archive has judged yet.
func (r *Reader) HasReady(ctx context.Context) (bool, error) {
	left := slices.Clone(r.pool.Operators)
	for {
		has, unjudged, err := r.has(ctx, wire.Glance)
		left = slices.DeleteFunc(left, func(operator int) bool { return operator == r.Operator })
		if !unjudged || len(left) == 0 {
			return has, err
		}
		r.Operator, r.cursor, left = left[0], wire.Cursor{}, left[1:]
	}
}

func (r *Reader) has(ctx context.Context, maxBytes uint32) (has, onlyUnjudged bool, _ error) {
	for {
		call := link.Call{Body: &wire.Fetch{Cursor: r.cursor, MaxBytes: maxBytes}, Key: &r.key, Prefer: &r.Operator, Setback: &r.setback}
		page, operator, err := link.Do(ctx, r.pool, call, func(page *wire.Page) error { return r.check(page, 0) })
		switch {
		case err != nil:
			return false, false, err
		case len(page.Runs) > 0 || !page.More:
			return len(page.Runs) > 0, false, nil
		case maxBytes == wire.Glance && page.Cursor.Next >= page.Cursor.End:
			r.Operator = operator
			return false, true, nil
		case r.getsNowhere(page):
			return false, false, r.whyStuck()
		}
		r.Operator, r.cursor = operator, page.Cursor
	}
}

// getsNowhere reports whether a page starts again from the front, and the pages have done so for the whole timeout with no new note.
func (r *Reader) getsNowhere(page *wire.Page) bool {
	if r.cursor.Session == 0 || !page.More || page.Cursor.Session == r.cursor.Session {
		return false
	}
	if r.restarted.IsZero() {
		r.restarted = time.Now()
	}
	return time.Since(r.restarted) > r.pool.Timeout
}

// whyStuck is the error of a mailbox that gets nowhere. What an operator said tells more than that it was left.
func (r *Reader) whyStuck() error { return cmp.Or(r.setback, errStartsOver) }

// Found tells that the last page had a new note.
func (r *Reader) Found() { r.restarted, r.setback = time.Time{}, nil }

func (r *Reader) check(page *wire.Page, floor uint64) error {
	if page.Number < floor && page.HasNotes() {
		return ErrBehind
	}
	for i := range page.Runs {
		run := &page.Runs[i]
		if err := run.Check(r.pool.Network); err != nil {
			return err
		}
		if run.Mailbox() != r.key.Address() {
			return errors.New("it sent notes of another mailbox")
		}
	}
	return nil
}

// Progress tells how far a page is into the backlog.
func (r *Reader) Progress(page *wire.Page) (done, total uint64) {
	if !page.More {
		return 1, 1
	}
	if at := page.Cursor; at.Session != r.front.Session || at.End != r.front.End {
		r.front = at
	}
	return page.Cursor.Next - r.front.Next, page.Cursor.End - r.front.Next
}

// Close drops the connections that a backlog took.
func (r *Reader) Close() {
	if r.drain != nil {
		r.drain.Close()
	}
}

// ErrBehind is the fault of a page that knows less of the chain than its reader does.
var ErrBehind = errors.New("its mailbox is behind the chain")

var errStartsOver = fmt.Errorf("%w: %w: no operator gets further in the mailbox", link.ErrTimeout, link.ErrBusy)
