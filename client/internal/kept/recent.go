package kept

import "noterelay.example/noterelay/internal/format/codec"

// A desk's program need not set a bookmark, nor read any event, and must not be stopped for that. So in the mode
// Recent the oldest notes make room for new ones, unless the program has shown that it will come to them.

// holds are the reasons not to let the oldest notes go.
type holds struct {
	readers   map[*Reader]struct{}
	bookmarks bool // this run of the program sets the bookmark
	insisting bool // a call waits for all notes, so the program may be unable to handle any before that
}

// A Reader is a loop over the events. What it has not passed is kept.
type Reader struct {
	keeper *Keeper
	passed uint64
	onRoom func()
}

// NewReader begins after an event. It calls onRoom if its progress may have made room for notes that wait.
func (k *Keeper) NewReader(after uint64, onRoom func()) *Reader {
	r := &Reader{k, after, onRoom}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.holds.readers == nil {
		k.holds.readers = map[*Reader]struct{}{}
	}
	k.holds.readers[r] = struct{}{}
	return r
}

// Passed says that the loop's body has ended for an event.
func (r *Reader) Passed(number uint64) { r.move(func() { r.passed = number }) }

// Close ends the reader's hold.
func (r *Reader) Close() { r.move(func() { delete(r.keeper.holds.readers, r) }) }

func (r *Reader) move(change func()) {
	k := r.keeper
	k.mu.Lock()
	held := !k.maySlide()
	change()
	freed := held && k.maySlide()
	k.slide()
	k.mu.Unlock()
	if freed {
		r.onRoom()
	}
}

// AwaitBookmarks says that the program sets the bookmark.
func (k *Keeper) AwaitBookmarks() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.holds.bookmarks = true
}

// Insist says whether a call waits until all notes are consumed.
func (k *Keeper) Insist(insisting bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.holds.insisting = insisting
	k.slide()
}

// Shed lets go of all that could go to make room.
func (k *Keeper) Shed() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for k.maySlide() {
		k.letGo(k.kept[0].number)
	}
}

// passedShare is the part of the limit, one in so many, that stays kept behind the readers. A loop has mostly
// handled what it has passed, and a takeover reads all that is kept.
const passedShare = 8

func (k *Keeper) slide() {
	for k.maySlide() && (k.overflows(Load{}) || k.hasPassedEnough()) {
		k.letGo(k.kept[0].number)
	}
}

// hasPassedEnough reports whether readers have passed more than their share of the kept notes.
func (k *Keeper) hasPassedEnough() bool {
	if len(k.holds.readers) == 0 || k.holds.bookmarks {
		return false
	}
	passed := k.head
	for r := range k.holds.readers {
		passed = min(passed, r.passed)
	}
	var weight uint64
	for i := 0; i < len(k.kept) && k.kept[i].number <= passed && weight <= k.limit/passedShare; i++ {
		weight += k.kept[i].Weight
	}
	return weight > k.limit/passedShare
}

// maySlide reports whether the oldest transition's notes could go to make room.
func (k *Keeper) maySlide() bool {
	if k.mode != Recent || len(k.kept) == 0 {
		return false
	}
	held := k.holds.bookmarks
	for r := range k.holds.readers {
		held = held || r.passed < k.kept[0].number
	}
	return !held || k.holds.insisting
}

// Stored is what a state folder remembers of a chain that keeps notes.
type Stored struct {
	After  uint64
	Recent bool
}

// Code implements codec.Value. Earlier releases stored only After.
func (s *Stored) Code(c *codec.Coder) {
	codec.Uint(c, &s.After)
	if c.More() || !c.Decoding() && s.Recent {
		c.Bool(&s.Recent)
	}
}
