// Package lane replicates notes. A replica appends the notes that it admits to
// its own lane, which nobody else writes, so entries never conflict and nothing
// is elected. Any holder may pass entries on, and repair compares lengths.
package lane

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// Lanes is all the lanes of a node.
type Lanes struct {
	// OnRewrite is told of the notes that get another entry, although nobody has sent them again.
	OnRewrite func([]format.Note)
	// OnMissed is told when a majority has stored a batch that this node lacks.
	OnMissed func()
	Space    Space
	// PastQuota says whether a note is taken even if its mailbox is full.
	PastQuota func(*host.Replica, format.TokenID, *format.Note) bool
	// Ending says which notes a desk has consumed, if it may be leaving or has left. Otherwise it returns nil.
	Ending func(*host.Replica, format.Address) (consumed func(format.NoteID) bool)
	// Refuses says whether a direct note comes too late for its desk.
	Refuses func(*host.Replica, *format.Note) bool
	// Undecided says whether that is not known yet.
	Undecided func(*host.Replica, format.TokenID, *format.Note) bool
	// Overcounts says whether a mailbox may look fuller here than it is.
	Overcounts func(format.Address) bool

	h          *host.Host
	boxes      *mailbox.Boxes
	shards     []*shardLanes
	dirty      []*lane
	intake     intake
	salts      map[wire.NodeID]uint64 // of each node's last Append
	batches    map[uint64]*batch
	receiving  map[host.Caller]receiver // saves allocations
	confirming confirmation             // likewise
	load       int                      // bytes admitted and not yet answered
	unsigned   []*confirmation
	repaired   bool // in this round, so some of those may be held now
	pulls      host.Window
	earlyBytes int
	traffic    traffic
	leftOut    wire.ShardSet // since the disk became full
	places     places
	news       news
	surveys    host.Polls[[]format.Position]
	surveying  []*shardLanes // that are read in this round
}

type survey = host.Poll[[]format.Position]

type shardLanes struct {
	*host.Replica
	disk      *host.Disk
	names     []format.Lane // of the lanes, so that a search touches none of them
	lanes     []*lane       // that are not dead, in the order of their names
	told      host.Tally[told]
	readUntil time.Duration // a reader may be waiting for entries until then
	deadLanes
	barriers
	order
}

type lane struct {
	name   format.Lane
	epoch  format.Epoch // of its writer, as far as is known
	shard  *shardLanes
	length uint64 // every entry up to here is held, or consumed
	saved  uint64 // the length in its record
	stable uint64 // every entry up to here is known to be on a majority
	dirty  bool

	waiters []*waiter // for stable to rise

	wanted uint64      // a length that a peer holds
	source wire.NodeID // that peer
	slot   host.Slot
	due    bool       // a timer will check on wanted
	scarce bool       // another peer lacked it, so only that one is asked
	early  []earlyRun // past a gap, in order

	storing    bool         // background work will store those that it has reached
	asked      *wire.NodeID // for its next page
	unanswered uint64       // questions since its last page
}

// New opens the lanes, and starts comparing them with the peers'.
func New(h *host.Host, boxes *mailbox.Boxes) *Lanes {
	l := &Lanes{
		h: h, boxes: boxes, shards: make([]*shardLanes, h.Net.Shards), batches: map[uint64]*batch{},
		OnRewrite: func([]format.Note) {},
		OnMissed:  func() {},
		news:      news{of: map[format.Hash]*holding{}},
		salts:     map[wire.NodeID]uint64{},
		receiving: map[host.Caller]receiver{},
		pulls:     host.Window{Host: h, Size: maxPulls},
	}
	h.OnErase = append(h.OnErase, func(s *host.Replica) { l.shards[s.ID] = nil })
	h.OnEpoch = append(h.OnEpoch, l.forgetPlaces)
	boxes.OnUnfile = l.onUnfile
	h.AntiEntropy(l.gossip)
	return l
}

func (l *Lanes) of(s *host.Replica) *shardLanes {
	if sl := l.shards[s.ID]; sl != nil && sl.Replica == s {
		return sl
	}
	sl := &shardLanes{Replica: s, disk: l.h.Disk}
	if !s.Erased() {
		l.restore(sl)
		l.mix(sl)
		l.shards[s.ID] = sl
	}
	return sl
}

func (sl *shardLanes) find(name format.Lane) (int, bool) {
	return slices.BinarySearchFunc(sl.names, name, format.Lane.Compare)
}

func (sl *shardLanes) lane(name format.Lane) *lane {
	i, found := sl.find(name)
	if !found {
		length := sl.revive(name)
		ln := &lane{name: name, epoch: name.Epoch, shard: sl, length: length, saved: length}
		sl.names, sl.lanes = slices.Insert(sl.names, i, name), slices.Insert(sl.lanes, i, ln)
	}
	return sl.lanes[i]
}

func (ln *lane) end() format.Position { return format.Position{Lane: ln.name, Seq: ln.length} }

func lengthIn(lengths []format.Position, name format.Lane) uint64 {
	for _, p := range lengths {
		if p.Lane == name {
			return p.Seq
		}
	}
	return 0
}

// Holds reports whether this replica's lanes reach all the positions.
func (l *Lanes) Holds(s *host.Replica, positions ...format.Position) bool {
	sl := l.of(s)
	for _, p := range positions {
		if length, _ := sl.length(p.Lane); length < p.Seq {
			return false
		}
	}
	return true
}

// Stable reports whether an entry that this replica holds is known to be on a majority.
func (l *Lanes) Stable(s *host.Replica, p format.Position) bool {
	sl := l.of(s)
	ln := sl.lane(p.Lane)
	if p.Seq > ln.stable {
		held := []uint64{ln.length} // which is durable by the time that a page leaves
		for _, told := range sl.told.Replies(s) {
			held = append(held, lengthIn(told.lengths, p.Lane))
		}
		slices.Sort(held)
		if len(held) >= l.h.Net.Majority() {
			ln.stable = max(ln.stable, held[len(held)-l.h.Net.Majority()])
		}
	}
	return p.Seq <= ln.stable
}

// Pending reports whether Flush has notes to append, repaired batches to sign, or surveys to send.
func (l *Lanes) Pending() bool { return l.Unsent() || l.repaired || len(l.surveying) > 0 }

// Flush ends the round: it appends the admitted notes, signs for repaired batches, saves the lengths, and sends the surveys.
func (l *Lanes) Flush() {
	l.Append()
	if l.repaired {
		l.unsigned, l.repaired = slices.DeleteFunc(l.unsigned, l.confirm), false
	}
	l.h.SetGapped(l.earlyBytes > 0)
	for _, ln := range l.dirty {
		ln.dirty = false
		if !ln.shard.Erased() {
			l.save(ln)
		}
	}
	l.dirty = l.dirty[:0]
	l.startSurveys()
}
