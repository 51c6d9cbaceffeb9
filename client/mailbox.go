package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
)

// A mailbox pages through one key's waiting notes. It stays with one operator
// while it can, because any other starts again from the front.
type mailbox struct {
	pool     *link.Pool
	key      Key
	operator int
	cursor   wire.Cursor
	front    wire.Cursor // after the first page of a backlog
	size     retry.PageSize
	behind   bool       // the last page was cut short for its size, and not for notes still on their way
	drain    *link.Pool // connections for a backlog, so that full pages delay no write

	restarted time.Time // when it first started again from the front, since it last found a new note
	setback   error     // why it last left an operator, since then

	fetched *wire.Page       // serves as the first page, unless the chain has moved on since
	filter  func(*wire.Page) // set for a desk that is leaving its account
}

// next returns a page that knows of all that the chain consumed up to floor.
func (m *mailbox) next(ctx context.Context, wait bool, floor uint64) (page *wire.Page, err error) {
	page, m.fetched = m.fetched, nil
	if page == nil || page.Number < floor {
		page, err = m.fetch(ctx, wait, floor)
	}
	if err == nil && m.filter != nil {
		m.filter(page)
	}
	return page, err
}

func (m *mailbox) fetch(ctx context.Context, wait bool, floor uint64) (*wire.Page, error) {
	pool := m.pool
	if m.drain != nil {
		pool = m.drain
	}
	fetch := &wire.Fetch{Cursor: m.cursor, Wait: wait, MaxBytes: uint32(m.size.Bytes())}
	began := time.Now()
	call := link.Call{Body: fetch, Key: &m.key, Prefer: &m.operator, Setback: &m.setback}
	page, operator, err := link.Do(ctx, pool, call, func(page *wire.Page) error { return m.check(page, floor) })
	if err != nil {
		return nil, err
	}
	if !wait && m.getsNowhere(page) {
		return nil, m.whyStuck()
	}
	m.operator, m.cursor = operator, page.Cursor
	size := sizeOf(page)
	m.behind = page.More && (size == 0 || size >= m.size.Bytes()/4)
	m.size.Observe(size, time.Since(began))
	if page.More && size >= wire.MaxPageBytes/4 && m.drain == nil {
		m.drain = m.pool.Aside(m.pool.Operators...)
	}
	return page, nil
}

// getsNowhere reports whether a page starts again from the front, and the pages have done so for the whole timeout with no new note.
func (m *mailbox) getsNowhere(page *wire.Page) bool {
	if m.cursor.Session == 0 || !page.More || page.Cursor.Session == m.cursor.Session {
		return false
	}
	if m.restarted.IsZero() {
		m.restarted = time.Now()
	}
	return time.Since(m.restarted) > m.pool.Timeout
}

// whyStuck is the error of a mailbox that gets nowhere. What an operator said tells more than that it was left.
func (m *mailbox) whyStuck() error { return cmp.Or(m.setback, errStartsOver) }

// found tells that the last page had a new note.
func (m *mailbox) found() { m.restarted, m.setback = time.Time{}, nil }

func sizeOf(page *wire.Page) (bytes int) {
	for i := range page.Runs {
		bytes += page.Runs[i].Size()
	}
	return bytes
}

func (m *mailbox) check(page *wire.Page, floor uint64) error {
	if page.Number < floor && len(page.Runs) > 0 {
		return errors.New("its mailbox is behind the chain")
	}
	for i := range page.Runs {
		run := &page.Runs[i]
		if err := run.Check(m.pool.Network); err != nil {
			return err
		}
		if run.Mailbox() != m.key.Address() {
			return errors.New("it sent notes of another mailbox")
		}
	}
	return nil
}

// progress tells how far a page is into the backlog.
func (m *mailbox) progress(page *wire.Page) (done, total uint64) {
	if !page.More {
		return 1, 1
	}
	if at := page.Cursor; at.Session != m.front.Session || at.End != m.front.End {
		m.front = at
	}
	return page.Cursor.Next - m.front.Next, page.Cursor.End - m.front.Next
}

func (m *mailbox) close() {
	if m.drain != nil {
		m.drain.Close()
	}
}

// unseen adds a page's notes to seen, and calls visit for those that were not in it.
func unseen(page *wire.Page, seen map[NoteID]struct{}, visit func(run int, note *Note)) {
	for i := range page.Runs {
		for j := range page.Runs[i].Notes {
			note, before := &page.Runs[i].Notes[j], len(seen)
			seen[note.ID] = struct{}{}
			if len(seen) > before {
				visit(i, note)
			}
		}
	}
}

var errStartsOver = fmt.Errorf("%w: %w: no operator gets further in the mailbox", link.ErrTimeout, link.ErrBusy)

// Inbox yields each note that waits for key, once, and consumes nothing. Notes
// that cannot be opened, or that a replaced key has signed, have Discarded set. An error ends the sequence.
func (c *Client) Inbox(ctx context.Context, key Key) iter.Seq2[Incoming, error] {
	return func(yield func(Incoming, error) bool) {
		c.awaitOwnAnswers(ctx, key.Address())
		box := mailbox{pool: c.pool, key: key, operator: link.None}
		defer box.close()
		opener := lazyOpener(c.net, key)
		seen, silent := map[NoteID]struct{}{}, new(silences)
		account := sync.OnceValues(func() (*Account, error) { return c.accountOf(ctx, key) })
		for more := true; more; {
			page, err := box.next(ctx, false, 0)
			if err != nil {
				yield(Incoming{}, err)
				return
			}
			var notes []*Note
			unseen(page, seen, func(_ int, note *Note) { notes = append(notes, note) })
			opened := openAll(opener, notes)
			if err := c.shunInInbox(ctx, opened, silent, account); err != nil {
				yield(Incoming{}, err)
				return
			}
			for _, incoming := range opened {
				if !yield(incoming, nil) {
					return
				}
			}
			if len(notes) > 0 {
				box.found()
			}
			more = page.More
		}
	}
}

// Consumed reports whether a note for the address to was consumed.
func (c *Client) Consumed(ctx context.Context, to Address, id NoteID) (bool, error) {
	fate, _, err := link.Do[*wire.Fate](ctx, c.pool, link.Call{Body: &wire.Lookup{Mailbox: to, Note: id}}, nil)
	return err == nil && fate.Consumed, err
}
