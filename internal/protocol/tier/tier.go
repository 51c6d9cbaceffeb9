// Package tier moves old history from the store to the archive, and keeps the archive whole.
//
// The archive is part of a replica's disk, so no other operator is asked or waited for. Once in each hot window
// a node checks its packs, archives what is new, and drops from the store what it had archived a window before.
// What it finds missing, or a chain has skipped, is owed, and is fetched again. It does one of these at a time.
//
//	tier.go      what is next, and the list of packs
//	pass.go      archiving and dropping
//	check.go     finding packs that are gone, and the history that is owed for them
//	glance.go    noticing between checks that all of it is gone
//	inventory.go looking for every pack, when a guard asks
//	proof.go     reading them then, as far as a limit
//	condemn.go   telling all who share the archive of a damaged one
//	mend.go      getting that history back
//	holes.go     stepping over what nobody gives
//	share.go     finding it in the archive that a sibling shares
//	survey.go    finding it in the packs that an earlier store wrote
//	reuse.go     taking those over
//	skim.go      reading it for its ids, while there is no room for it
//	refill.go    getting hot history back into the store, beside all that
package tier

import (
	"cmp"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// The settings of a real node.
const (
	DefaultWindow = time.Hour
	Run           = 16
	Pinned        = 1024
	PackBytes     = 32 << 20
	BaseIDs       = 256
	BaseOutputs   = 16 << 20
)

const leastPatience = 10 * time.Second

// A Keeper is the keeper of a node's archive.
type Keeper struct {
	// Forgetful says that the store began this start empty or old, and so may not know all that it once archived.
	Forgetful bool

	h      *host.Host
	chains *chain.Chains
	lanes  *lane.Lanes
	record record
	queue  func(job func() int) // for the work under way

	busy    bool
	checked bool             // since the start
	retryAt time.Duration    // after a failure
	trouble error            // of the last try
	hungAt  time.Duration    // unless 0, when its errand under way will have taken too long
	doubtAt time.Duration    // before which a reader's failure asks for no other check
	gone    map[pack.ID]bool // listed packs that are missing or damaged, until all that is owed for them is marked

	peakTime time.Duration // the host's, when the last pass began

	unwritten error // why the last pack could not be stored, while that is still to do

	relisted uint64 // packs that were taken over or given up, since the start

	glance     glance
	inventory  inventory
	proofs     proofs
	verifyFrom host.Key
	suspects   map[pack.ID]suspect
	examineAt  time.Duration // them again

	condemned  []pack.Pack // damaged packs, of which the archive has no note yet
	condemning bool
	condemnAt  time.Duration // again, after a failure

	owed     map[format.Shard]int         // chains
	lenders  map[format.Shard]wire.NodeID // the sibling that a shard is moving from
	mendAt   time.Duration
	mendWait time.Duration // after the last try that gained nothing
	mendFrom host.Key
	resumeAt map[format.Address]uint64 // past what nobody gave
	asked    map[wire.AskPast]*question
	refills  refills

	missing bool    // some pack that is gone may come back, as when its volume was not mounted
	survey  *survey // under way, or nil
	strays  map[format.Shard]*strays

	cramped bool                      // the last pass found little room on the store's volume
	noRoom  bool                      // the last mending found none
	skimmed map[format.Address]uint64 // the next transition to read for its ids
	nonce   uint64                    // of a write that failed, so that another try leaves no second file; or 0
}

// record is stored.
type record struct {
	Passed       uint64 // when the last pass that found work began, by the time of day
	Packs, Bytes uint64 // that are listed
}

func (r *record) Code(c *codec.Coder) {
	codec.Uint(c, &r.Passed)
	codec.Uint(c, &r.Packs)
	codec.Uint(c, &r.Bytes)
}

func recordKey() host.Key { return host.TablePack.Key(1) }

func owedKey(s *host.Replica, name format.Address) host.Key {
	return host.TableOwed.Key(s.ID).Name(name)
}

func packKey(id pack.ID) host.Key { return keyIn(0, id) }

func keyIn(list format.Shard, id pack.ID) host.Key {
	var name [32]byte
	copy(name[:], id[:])
	return host.TablePack.Key(list).Name(name)
}

// New starts the keeper, unless the node has no hot window.
func New(h *host.Host, chains *chain.Chains, lanes *lane.Lanes) *Keeper {
	k := &Keeper{
		h: h, chains: chains, lanes: lanes, gone: map[pack.ID]bool{}, suspects: map[pack.ID]suspect{}, owed: map[format.Shard]int{},
		verifyFrom: packKey(pack.ID{byte(h.Session >> 8), byte(h.Session >> 16)}), // so that frequent starts do not read the same ones
		mendFrom:   host.TableOwed.Key(0), asked: map[wire.AskPast]*question{}, lenders: map[format.Shard]wire.NodeID{},
		strays: map[format.Shard]*strays{}, skimmed: map[format.Address]uint64{}, resumeAt: map[format.Address]uint64{},
		refills: refills{listed: map[format.Address]bool{}}, queue: h.Background,
	}
	k.proofs.from = k.verifyFrom
	h.Disk.Load(recordKey(), &k.record)
	k.loadCondemned()
	var owed []format.Address
	for s := range h.Shards {
		h.Disk.ScanAll(host.TableOwed.Key(s.ID), func(key, _ []byte) { owed = append(owed, host.FirstName(key)) })
	}
	for _, name := range owed {
		k.owed[h.Net.ShardOf(name)]++
		k.refillSoon(name)
	}
	h.OnErase = append(h.OnErase, k.onErase)
	h.OnArchiveError, chains.OnSkip = k.onError, k.onSkip
	h.Owes = func(shard format.Shard) bool { return k.owed[shard] > 0 }
	h.MayOwe = func(shard format.Shard) bool { return h.Owes(shard) || len(k.gone) > 0 || k.unchecked() }
	if h.Tiers.Window > 0 {
		h.After(0, func() { k.tick() }) // since nobody counts on the node until its first check
		h.Repeat(min(h.Tiers.Window/4, time.Second), k.tick)
	}
	return k
}

// pause is the wait before another try, and between the passes of a low disk.
func (k *Keeper) pause() time.Duration {
	return max(k.h.Tiers.Window/60, min(k.h.Tiers.Window, time.Second))
}

func (k *Keeper) patience() time.Duration { return max(2*k.pause(), leastPatience) }

func (k *Keeper) tick() (again bool) {
	k.glanceAfter(k.pause())
	k.goOnCondemning()
	k.goOnProving()
	if k.busy || k.h.Stopping || k.h.Now < k.retryAt {
		return true
	}
	k.forgetStrays()
	switch {
	case !k.checked || k.glance.alarms && len(k.gone) == 0: // a glance alarms again until those have left the list
		k.checked, k.glance.alarms = false, false
		k.begin(func() { k.check(0, k.end) })
	case len(k.gone) > 0:
		k.begin(func() { k.check(0, k.markOwed) }) // another operator's archive lacks every pack, and nothing is owed for that
	case len(k.suspects) > 0 && k.h.Now >= k.examineAt:
		k.begin(func() { k.check(0, k.end) })
	case k.passDue() && k.hurried():
		k.begin(func() { k.check(0, k.pass) })
	case k.passDue():
		k.begin(func() { k.check(verifiedInPass, k.pass) })
	case k.mendDue():
		k.begin(k.mend)
	case k.surveyDue():
		k.begin(k.goOnSurveying)
	}
	return true
}

func (k *Keeper) begin(work func()) {
	k.busy = true
	work()
}

func (k *Keeper) end() { k.busy, k.checked, k.trouble = false, true, nil }

// fail ends the work for now.
func (k *Keeper) fail(err error) { k.busy, k.trouble, k.retryAt = false, err, k.h.Now+k.pause() }

// onError hears of every errand that fails, whoever sent it. A check then tells whether a pack or the archive is at fault.
func (k *Keeper) onError(err error) {
	var id pack.ID
	fault, faulty := errors.AsType[*pack.Fault](err)
	if faulty {
		id = fault.Pack
	} else if unread, ok := errors.AsType[*pack.Unread](err); ok {
		id = unread.Pack
	}
	switch _, known := k.suspects[id]; {
	case known || k.gone[id] || len(k.suspects) >= verifiedInPass: // in an outage every pack is suspect
	case k.lists(id):
		k.suspects[id] = suspect{}
	case id == pack.ID{} && k.h.Now >= k.doubtAt:
		k.checked, k.doubtAt = false, k.h.Now+k.pause()
	}
}

// errand is the host's, and notes when it began. A folder on a dead mount returns nothing, not even an error.
func (k *Keeper) errand(work func(*pack.Reading) error, done func(*pack.Reading, error)) {
	k.hungAt = k.h.Now + k.patience()
	k.h.Errand(work, func(r *pack.Reading, err error) {
		k.hungAt = 0
		done(r, err)
	})
}

// store writes a pack, and records the new forests of its chains.
func (k *Keeper) store(b *batch, done func(error)) {
	var written pack.Pack
	var forests []pack.Forest
	nonce := cmp.Or(k.nonce, k.h.Rand.Uint64())
	k.nonce = 0
	k.errand(func(r *pack.Reading) (err error) {
		written, forests, err = r.Write(b.parts, nonce)
		return err
	}, func(_ *pack.Reading, err error) {
		k.unwritten = err
		if err != nil {
			if _, damaged := errors.AsType[*pack.Fault](err); !damaged {
				k.nonce = nonce
			}
			done(err)
			return
		}
		k.list(written)
		k.each(len(forests), func(i int, next func()) {
			k.setForest(b.shards[i], b.parts[i].Chain, forests[i])
			next()
		}, func() { done(nil) })
	})
}

func (k *Keeper) lists(id pack.ID) bool { return k.h.Disk.Get(packKey(id)) != nil }

func (k *Keeper) list(p pack.Pack) {
	if !k.lists(p.ID) {
		k.h.Disk.Save(packKey(p.ID), new(host.Count(p.Size)))
		k.record.Packs, k.record.Bytes = k.record.Packs+1, k.record.Bytes+p.Size
		k.h.Disk.Save(recordKey(), &k.record)
	}
}

// each calls do for the numbers below count, as background work, each once the one before has called next.
func (k *Keeper) each(count int, do func(i int, next func()), done func()) {
	var from func(int)
	from = func(i int) {
		if i == count {
			done()
			return
		}
		k.queue(func() int {
			do(i, func() { from(i + 1) })
			return 4 * host.KeyCost
		})
	}
	from(0)
}

func (k *Keeper) setForest(s *host.Replica, name format.Address, f pack.Forest) {
	if s.Erased() {
		return
	}
	k.chains.SetForest(s, name, f)
	k.reckon(s, name)
}

func (k *Keeper) onSkip(s *host.Replica, name format.Address, from *wire.NodeID) {
	owedBefore := k.h.Disk.Get(owedKey(s, name)) != nil
	k.reckon(s, name)
	if s.Kind() == wire.Bad {
		k.setCause(s, name, strayed)
	} else if !owedBefore {
		k.setCause(s, name, missed)
	}
	k.mendAt, k.mendWait = 0, 0
	if from != nil && !k.h.Others(from.Operator) {
		k.lenders[s.ID] = *from
	}
	k.refillSoon(name)
}

// The list of the chains that are owed says why each is, unless that is for a damaged pack.
const (
	strayed host.Count = 1 // the archive may hold it all the same
	missed  host.Count = 2 // in an absence, with no loss of the disk
)

func (k *Keeper) setCause(s *host.Replica, name format.Address, cause host.Count) {
	if key := owedKey(s, name); !s.Erased() && k.h.Disk.Get(key) != nil {
		k.h.Disk.Save(key, &cause)
	}
}

func (k *Keeper) cause(s *host.Replica, name format.Address) (cause host.Count) {
	k.h.Disk.Load(owedKey(s, name), &cause)
	return cause
}

// reckon keeps the list of the chains that are owed.
func (k *Keeper) reckon(s *host.Replica, name format.Address) {
	key := owedKey(s, name)
	switch listed, owed := k.owed[s.ID] > 0 && k.h.Disk.Get(key) != nil, k.chains.Forest(name).Owed(0) != nil || k.chains.Lacks(name) > 0; {
	case owed && !listed:
		k.h.Disk.Save(key, new(host.Count))
		k.owed[s.ID]++
	case listed && !owed:
		k.h.Disk.Delete(key)
		delete(k.resumeAt, name)
		k.owed[s.ID]--
		if k.owed[s.ID] == 0 {
			delete(k.owed, s.ID)
			delete(k.lenders, s.ID)
		}
	}
}

// A batch is the parts of a pack to be.
type batch struct {
	parts  []pack.Part
	shards []*host.Replica // of each
	bytes  int
}

// open begins a chain's part, and returns its place.
func (b *batch) open(s *host.Replica, name format.Address, f pack.Forest) int {
	b.parts, b.shards = append(b.parts, pack.Part{Chain: name, Forest: f}), append(b.shards, s)
	return len(b.parts) - 1
}

func (b *batch) add(part int, block *pack.Block) {
	b.parts[part].Blocks, b.bytes = append(b.parts[part].Blocks, block), b.bytes+block.Size()
}

// Figures is how a node's archive stands.
type Figures struct {
	Packs, Bytes uint64
	Unread       uint64 // of those bytes, by the last check for a guard
	Relisted     uint64 // changes whenever a pack that another loop may list is taken over or given up
	Gone         int    // packs that are missing or damaged, and not yet counted in Owed
	Owed         int    // chains, of which some history is owed
	NoRoom       bool   // that waits, since the disk could not hold it
	Trouble      error  // why the last check or write failed, or nil
	Unchecked    bool   // the archive fails or awaits a check, so Gone may not count them all
}

// Whole reports whether the archive is known to hold all that has left the store.
func (f Figures) Whole() bool { return f.Gone+f.Owed == 0 && !f.Unchecked }

func (k *Keeper) failure() error {
	if k.hungAt != 0 && k.h.Now >= k.hungAt || k.glance.open && k.h.Now-k.glance.began >= k.patience() {
		return host.ErrArchiveHung
	}
	if err := cmp.Or(k.trouble, k.unwritten); err != nil || len(k.suspects) == 0 {
		return err
	}
	return k.suspects[sorted(k.suspects)[0]].flaw
}

func (k *Keeper) unchecked() bool {
	return k.h.Tiers.Window > 0 && !k.checked || len(k.suspects)+len(k.condemned) > 0 ||
		k.glance.alarms || k.failure() != nil
}

// Figures returns them.
func (k *Keeper) Figures() Figures {
	f := Figures{Packs: k.record.Packs, Bytes: k.record.Bytes, Gone: len(k.gone), Trouble: k.failure(), Unchecked: k.unchecked(), NoRoom: k.noRoom && len(k.owed) > 0}
	f.Unread, f.Relisted = k.proofs.unread, k.relisted
	for _, chains := range k.owed {
		f.Owed += chains
	}
	return f
}
