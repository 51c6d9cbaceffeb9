package mailbox

import (
	"context"

	"noterelay.example/noterelay/internal/format/wire"
)

// A Lookout reads the far end of a backlog, while a Reader works through it from the front. It may pass over any note, so it only saves time.
//
// A cursor is a range of one operator's arrivals, so it skips to the end of that. A customer may have paid just
// before, so it first looks back from there, in growing steps, until it has read a page's worth.
type Lookout struct {
	ahead   Reader
	skipped wire.Cursor // what it has not looked back at
	step    wire.Cursor // what it is looking back at
	span    uint64      // of the next step
	read    int         // bytes, in those steps
}

// The first step is a few milliseconds of a busy node's arrivals.
const firstSpan, spanGrowth = 16, 4

// InBacklog reports whether the last page that waited has left notes that were ready. Unlike Behind, that includes a short page from a cold disk.
func (r *Reader) InBacklog() bool { return r.cursor.Next < r.cursor.End }

// Lookout returns one for the backlog that the last page was from.
func (r *Reader) Lookout() *Lookout {
	l := &Lookout{ahead: Reader{pool: r.pool, key: r.key, Operator: r.Operator, cursor: r.cursor, size: r.size}}
	l.skip()
	return l
}

func (l *Lookout) skip() {
	l.skipped, l.step, l.span, l.read = l.ahead.cursor, wire.Cursor{}, firstSpan, 0
	l.ahead.cursor.Next = max(l.skipped.Next, l.skipped.End)
}

// LooksBack reports whether the next page is of notes that are there already.
func (l *Lookout) LooksBack() bool { return l.step.Next < l.step.End || l.skipped.Next < l.skipped.End }

// Next is Reader.Next that waits for a note.
func (l *Lookout) Next(ctx context.Context, floor uint64) (*wire.Page, error) {
	if l.LooksBack() {
		return l.lookBack(ctx, floor)
	}
	page, err := l.ahead.Next(ctx, true, floor)
	if err == nil && l.ahead.InBacklog() { // as at another operator, which begins at the front
		l.skip()
	}
	return page, err
}

func (l *Lookout) lookBack(ctx context.Context, floor uint64) (*wire.Page, error) {
	if l.step.Next >= l.step.End {
		l.step = l.skipped
		l.step.Next = l.step.End - min(l.span, l.step.End-l.step.Next)
		l.skipped.End, l.span = l.step.Next, l.span*spanGrowth
	}
	back := Reader{pool: l.ahead.pool, key: l.ahead.key, Operator: l.ahead.Operator, cursor: l.step, size: l.ahead.size}
	defer back.Close()
	page, err := back.Next(ctx, false, floor)
	if err != nil || back.Behind || l.read >= back.size.Bytes() || back.cursor.Session != l.step.Session {
		l.step, l.skipped = wire.Cursor{}, wire.Cursor{}
		return new(wire.Page), err
	}
	l.step.Next, l.read = back.cursor.Next, l.read+SizeOf(page)
	return page, nil
}

// Close drops any connections of its own.
func (l *Lookout) Close() { l.ahead.Close() }
