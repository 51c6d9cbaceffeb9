package client

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// DefaultMaxUnhandled is the default of WriterOptions.MaxUnhandled. It holds about 200,000 short notes.
const DefaultMaxUnhandled = 128 << 20

// Besides its notes, a transition that has some kept weighs what a takeover spends on reading it and on holding its balances.
const (
	transitionWeight = 2 << 10
	balanceWeight    = 64
)

// Unhandled describes the consumed notes past the bookmark, which operators keep for a standby.
type Unhandled struct {
	Notes  uint64
	Bytes  uint64 // as they count toward Limit
	Limit  uint64
	Junk   uint64 // bytes that operators hold besides, since they arrived together with those notes
	Unkept uint64 // notes that operators were told to delete unhandled, since the writer was opened; only with NoBookmark
	Full   bool   // the writer consumes no more until the bookmark moves
}

// Unhandled returns what operators keep for this writer's chain.
func (w *Writer) Unhandled() Unhandled {
	k := &w.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	return Unhandled{k.notes, k.weight, k.limit, k.shared, k.unkept, k.full(keptLoad{})}
}

// A keeper decides which consumed notes operators must keep: those past the bookmark,
// or with no bookmark the newest. It counts only committed transitions.
// Later ones are kept in any case, so a transition that is dropped needs nothing undone.
type keeper struct {
	mu    sync.Mutex
	on    bool
	limit uint64
	drops bool // there is no bookmark, so the oldest notes make room

	head     uint64
	bookmark uint64
	after    uint64 // what was consumed up to this transition is let go; after <= head

	kept   []keptEvent // the transitions past after that have notes kept
	notes  uint64      // in kept
	weight uint64      // of kept
	shared uint64      // likewise
	unkept uint64
	news   bool // notes were handled, and no transition says so yet
}

type keptEvent struct {
	number uint64
	keptLoad
}

func (k *keeper) isOn() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.on
}

func (k *keeper) turnOff() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.on = false
}

// maxHeld bounds all that operators hold for a chain, junk included. It leaves them room for the transition that passes it.
const maxHeld = format.MaxKeptBytes / 2

// exceeds reports whether too much is kept, with a further load.
func (k *keeper) exceeds(more keptLoad) bool {
	weight := k.weight + more.weight
	return weight > k.limit || weight+k.shared+more.shared > maxHeld
}

// full reports whether notes must wait in the mailbox, given the load of the transitions that are not committed yet.
func (k *keeper) full(more keptLoad) bool { return k.on && !k.drops && k.exceeds(more) }

// letGo moves after on, and returns how many notes that frees.
func (k *keeper) letGo(number uint64) (notes uint64) {
	k.after, k.head = max(k.after, number), max(k.head, number)
	for ; len(k.kept) > 0 && k.kept[0].number <= number; k.kept = k.kept[1:] {
		notes += k.kept[0].notes
		k.weight, k.shared = k.weight-k.kept[0].weight, k.shared-k.kept[0].shared
	}
	k.notes -= notes
	return notes
}

// committed takes each event, in order.
func (k *keeper) committed(e *Event) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.on || e.Rebuilt && len(k.kept) == 0 { // a gap must not take earlier notes with it
		k.letGo(e.Number)
		return
	}
	k.head = max(k.head, e.Number)
	if load := e.keptLoad(); load.notes > 0 && e.Number > k.after {
		k.kept, k.notes, k.weight = append(k.kept, keptEvent{e.Number, load}), k.notes+load.notes, k.weight+load.weight
		k.shared += load.shared
	}
	for k.drops && k.exceeds(keptLoad{}) {
		k.unkept += k.letGo(k.kept[0].number)
	}
	// A takeover reads all transitions past after. So those with nothing kept are let go too, but never take a note with them.
	old := k.head - min(k.head, k.limit/transitionWeight)
	if len(k.kept) > 0 {
		old = min(old, k.kept[0].number-1)
	}
	k.letGo(old)
}

// handled takes a new bookmark.
func (k *keeper) handled(number uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.bookmark = number
	if k.letGo(number) > 0 {
		k.news = true
	}
}

// hasNews reports whether a transition is worth writing for the bookmark alone. Without
// one, a standby would give notes again that were handled long before it took over.
func (k *keeper) hasNews() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.news
}

// ask returns what the next transition asks of operators, or nil.
func (k *keeper) ask() *format.Keep {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.news = false
	if !k.on {
		return nil
	}
	return &format.Keep{After: k.after, Bookmark: k.bookmark}
}

// inherit takes on what another writer last asked for, so that a writer which only pays lets go of nothing.
// It returns the bookmark, which is the higher of the two writers'.
func (k *keeper) inherit(keep *format.Keep) (bookmark uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.on = true
	k.bookmark = max(k.bookmark, keep.Bookmark)
	k.letGo(max(keep.After, k.bookmark))
	return k.bookmark
}

// keptKey is present once the chain keeps notes, or this folder has claimed it to have them kept.
// It holds the After of this folder's last transition.
const keptKey = "u"

// keepStatedKey is present once a committed transition is known to have asked for that.
const keepStatedKey = "U"

var errKeepNeedsDesk = invalid(errors.New("running as a desk, or WriterOptions.KeepUnhandled, needs a chain that is bound to an account, and is not a teller's"))

func (o *WriterOptions) checkKeep() error {
	if o.MaxUnhandled > maxHeld {
		return fmt.Errorf("WriterOptions.MaxUnhandled is at most %d", maxHeld)
	}
	return nil
}

// openKeeper works out from the stored events what is kept.
func (w *Writer) openKeeper() error {
	k, head := &w.keeper, w.State().Number
	k.limit, k.drops = cmp.Or(w.options.MaxUnhandled, DefaultMaxUnhandled), w.options.NoBookmark
	after := head
	keeping, err := get(w.book.store, keptKey, func(c *codec.Coder) { codec.Uint(c, &after) })
	if err != nil {
		return err
	}
	stated, err := w.book.store.Get(keepStatedKey)
	if err != nil {
		return err
	}
	k.on, w.duties.keepStated = keeping || w.options.KeepUnhandled, stated != nil
	k.letGo(min(max(after, w.Trimmed()), head))
	for e, err := range w.Events(k.after) {
		if err != nil {
			return err
		}
		k.committed(e)
	}
	bookmark, err := w.Bookmark()
	k.handled(bookmark)
	k.unkept = 0 // an earlier process counted them
	return err
}

// rememberKeeping has the folder's later writers keep notes too, even if this one, which has claimed the chain, writes nothing.
func (w *Writer) rememberKeeping() {
	if !w.options.KeepUnhandled || w.core.Err() != nil {
		return
	}
	stored, err := w.book.store.Get(keptKey)
	if err == nil && stored == nil {
		err = w.book.write(putNumber(keptKey, w.State().Number))
	}
	if err != nil {
		w.core.Stop(err)
	}
}

// mustStateKeep reports whether no transition says yet that the chain keeps notes. Other folders learn that only from one.
// A desk that is leaving takes no payments.
func (w *Writer) mustStateKeep() bool {
	stated := w.duties.keepStated || w.anyPending(func(p *pending) bool { return p.statesKeep })
	return w.options.KeepUnhandled && !stated && w.leaving.stated == nil
}

// noteKeepStated takes each committed transition that this folder wrote.
func (w *Writer) noteKeepStated(p *pending) {
	if p.statesKeep && !w.duties.keepStated {
		w.duties.keepStated = true
		_ = w.book.write(putNumber(keepStatedKey, 1)) // without it, the next start only asks again
	}
}

// bookmarkAfter is how long a moved bookmark waits for a transition that is made anyway.
const bookmarkAfter = 500 * time.Millisecond

// untilBookmark returns how long until a transition is due for the bookmark alone.
func (w *Writer) untilBookmark(now time.Time) time.Duration {
	switch {
	case !w.keeper.hasNews():
		return never
	case w.core.Closing():
		return 0
	}
	return bookmarkAfter - now.Sub(w.lastMade)
}

// askToKeep returns what the next transition asks of operators, or nil, and has that stored with it.
func (w *Writer) askToKeep() *format.Keep {
	keep := w.keeper.ask()
	if keep != nil {
		w.unstored = append(w.unstored, putNumber(keptKey, keep.After))
	}
	return keep
}
