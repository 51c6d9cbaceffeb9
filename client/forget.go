package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A teller writes a lasting record for each order, so its store keeps only those of about its last two archives.
// Its gap is never filled, and grows with each archive. Nearly every search of that would be for a new order that has
// overtaken another. So the gap has a horizon: the store has the verdict on every Ref from that time on.

// forgetting is a book's state of that.
type forgetting struct {
	*statestore.Aging
	// Whoever reads lasting records from the chain into the store holds turning for reading.
	turning sync.RWMutex

	// The older generation has no record of a later transition than last. It took its last at about that time.
	last   uint64
	closed slip.Time

	lookAt uint64 // the unarchived weight at which a standby next looks for a new archive
}

func (f *forgetting) open(s statestore.Store) (err error) {
	f.Aging, err = statestore.Age(s, layout.YoungKey, layout.RecordPrefix+money.VerdictTable, layout.RecordPrefix+money.CreditTable)
	if err == nil {
		_, err = layout.Get(s, layout.OlderKey, f.code)
	}
	return err
}

func (f *forgetting) code(c *codec.Coder) {
	codec.Uint(c, &f.last)
	codec.Uint(c, &f.closed)
}

// forgetNowAndThen is forgetArchived for a standby, which is not told of archives.
func (w *Writer) forgetNowAndThen(ctx context.Context) error {
	f, weight := &w.book.forgetting, w.book.unarchived.Load()
	var due bool
	w.inLoop(func() {
		due = weight >= f.lookAt
		if due {
			f.lookAt = weight + leastTail/8
		}
	})
	if !due {
		return nil
	}
	return w.forgetArchived(ctx)
}

// forgetArchived drops a teller's older generation of lasting records, or the ids that a desk has inherited,
// if an archive covers them. It runs outside the loop.
func (w *Writer) forgetArchived(ctx context.Context) error {
	m, _, err := w.shelf().latest(ctx)
	if err != nil || m.Number == 0 {
		return onlyIfPassing(ctx, err)
	} else if !m.OfTeller() {
		return w.book.crumble(ctx, m.Number)
	}
	b, f := w.book, &w.book.forgetting
	f.turning.Lock()
	defer f.turning.Unlock()
	if m.Number <= f.last {
		return nil
	}
	var gap statestore.Edit
	if !w.inLoop(func() {
		gap = b.gap.widen(f.last, f.closed)
		w.restartIntake() // an earlier search has not looked for what is dropped now
	}) {
		return ErrClosed
	}
	b.writing.Lock()
	defer b.writing.Unlock()
	f.last, f.closed = b.register.Known(), slip.At(w.client.now())
	if err := f.Turn(layout.RecordPrefix+money.VerdictsFrom(b.gap.since()), gap, layout.Put(layout.OlderKey, f.code)); err != nil {
		return fmt.Errorf("write the state folder: %w", err)
	}
	return nil
}

// DropStaleState deletes a teller's part of a state folder if that is older than the chain's last archive, which is
// quicker to start from than to catch up with. It holds nothing that the chain lacks. For any other key this does nothing.
func (c *Client) DropStaleState(ctx context.Context, key Key, state string) error {
	m, _, err := shelf{c, key}.latest(ctx)
	if err != nil || !m.OfTeller() || state == "" {
		return err
	}
	store, err := c.openStore(ctx, state, key, "writer")
	if err != nil {
		return err
	}
	b, _, err := openBook(store, key.Address())
	if err := errors.Join(err, store.Close()); err != nil || b.register.Known() >= m.Number {
		return err
	}
	dir := c.storePath(state, key, "writer")
	stale := dir + ".stale" // a crash must not leave half a folder in use
	return errors.Join(os.RemoveAll(stale), os.Rename(dir, stale), os.RemoveAll(stale))
}

// SetStateAside renames the part of a state folder that key's Writer uses, and returns its new path. No Writer may have it open.
func (c *Client) SetStateAside(key Key, state string) (string, error) {
	dir := c.storePath(state, key, "writer")
	aside := fmt.Sprint(dir, ".", time.Now().UnixMilli())
	return aside, os.Rename(dir, aside)
}
