package folder

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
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
	Turning sync.RWMutex

	// The older generation has no record of a later transition than last. It took its last at about that time.
	Last   uint64
	Closed slip.Time

	LookAt uint64 // the unarchived weight at which a standby next looks for a new archive
}

func (f *forgetting) open(s statestore.Store) (err error) {
	f.Aging, err = statestore.Age(s, layout.YoungKey, layout.RecordPrefix+money.VerdictTable, layout.RecordPrefix+money.CreditTable)
	if err == nil {
		_, err = layout.Get(s, layout.OlderKey, f.Code)
	}
	return err
}

func (f *forgetting) Code(c *codec.Coder) {
	codec.Uint(c, &f.Last)
	codec.Uint(c, &f.Closed)
}

// DropStaleState deletes a teller's part of a state folder if that is older than the chain's last archive, which is
// quicker to start from than to catch up with. It holds nothing that the chain lacks. For any other key this does nothing.
func DropStaleState(ctx context.Context, c *remote.Conn, key format.Key, state string) error {
	m, _, err := history.Shelf{Client: c, Key: key}.Latest(ctx)
	if err != nil || !m.OfTeller() || state == "" {
		return err
	}
	store, err := c.OpenStore(ctx, state, key, "writer")
	if err != nil {
		return err
	}
	b, _, err := OpenBook(store, key.Address())
	if err := errors.Join(err, store.Close()); err != nil || b.Register.Known() >= m.Number {
		return err
	}
	dir := c.StorePath(state, key, "writer")
	stale := dir + ".stale" // a crash must not leave half a folder in use
	return errors.Join(os.RemoveAll(stale), os.Rename(dir, stale), os.RemoveAll(stale))
}

// SetStateAside renames the part of a state folder that key's Writer uses, and returns its new path. No Writer may have it open.
func SetStateAside(c *remote.Conn, key format.Key, state string) (string, error) {
	dir := c.StorePath(state, key, "writer")
	aside := fmt.Sprint(dir, ".", time.Now().UnixMilli())
	return aside, os.Rename(dir, aside)
}
