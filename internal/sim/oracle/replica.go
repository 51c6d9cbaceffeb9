package oracle

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/fold"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
	"noterelay.example/noterelay/internal/protocol/pack"
	"noterelay.example/noterelay/internal/protocol/replica"
	"noterelay.example/noterelay/internal/sim/disk"
)

const tableShard = 'C'

// A Replica reads what is durable on one node's disk.
type Replica struct {
	Archive      func() pack.Bucket // the node's, as it is now
	EverArchived pack.Bucket        // every pack that it has stored

	id    wire.NodeID
	o     *Oracle
	image *disk.Image

	// Readers that have loaded nothing, and so answer from the image every time.
	disk     *host.Disk
	chains   *chain.Chains
	accounts *fold.Accounts

	shards []shardRecord
	stops  []stop // on this disk, and on those that it replaced
	copies map[format.NoteID]int

	blocks   map[uint64][]mailbox.Stored
	inBlocks map[entry]int
}

type shardRecord struct {
	*host.Replica
	rolledBack bool // the record is from a restored disk, so its kind means nothing
	oldImage   bool // and its mark is of a stop that was past by then

	lostBefore format.Epoch // the highest claim that had gone with a disk when its catch-up began
}

// Watch adds a node whose durable disk is image, which is empty so far.
func (o *Oracle) Watch(id wire.NodeID, image *disk.Image) *Replica {
	h := host.New(o.net, format.Key{}, id, image, rand.New(rand.NewPCG(0, 0)))
	r := &Replica{id: id, o: o, image: image, disk: h.Disk, chains: chain.New(h, nil, nil, nil, nil), accounts: fold.New(h, nil, nil)}
	r.Replaced()
	o.replicas[id.Operator] = append(o.replicas[id.Operator], r)
	return r
}

// Replaced says that the disk was wiped or rolled back.
func (r *Replica) Replaced() {
	for i := range r.shards {
		lost := &r.o.lost[r.id.Operator][i]
		*lost = max(*lost, r.shards[i].Last())
	}
	r.shards, r.copies = make([]shardRecord, r.o.net.Shards), map[format.NoteID]int{}
	for i := range r.shards {
		s := &r.shards[i]
		s.Replica, s.rolledBack = replica.Blank(nil, format.Shard(i)), true
		r.disk.Load(host.Table(tableShard).Key(format.Shard(i)), s.Replica)
		s.oldImage = r.holdsOldMark(format.Shard(i))
		r.disk.ScanAll(host.TableKept.Key(format.Shard(i)), func(key, value []byte) { r.count(keptRun(key, value), 1) })
	}
	r.blocks, r.inBlocks = map[uint64][]mailbox.Stored{}, map[entry]int{}
	r.disk.ScanAll(host.TableBlock.Key(0), func(key, _ []byte) { r.readBlock(host.LastUint(key)) })
}

// readBlock reads a block again, and returns the runs that it has gained and lost.
func (r *Replica) readBlock(number uint64) (added, removed []format.Run) {
	before, now := r.blocks[number], mailbox.ReadBlock(r.disk, number)
	r.blocks[number] = now
	if len(now) == 0 {
		delete(r.blocks, number)
	}
	removed, added = r.countMissing(before, now, -1), r.countMissing(now, before, 1)
	return added, removed
}

// countMissing counts and returns the runs that others lacks.
func (r *Replica) countMissing(runs, others []mailbox.Stored, by int) (missing []format.Run) {
	for _, run := range runs {
		_, found := slices.BinarySearchFunc(others, run.Arrival, func(s mailbox.Stored, arrival uint64) int { return cmp.Compare(s.Arrival, arrival) })
		if !found {
			missing = append(missing, r.count(codec.Encode(&run.Run), by))
			r.inBlocks[entry{r.o.net.ShardOf(run.Mailbox()), run.Position}] += by
		}
	}
	return missing
}

func (r *Replica) count(value []byte, by int) (run format.Run) {
	if value != nil {
		host.MustDecode(value, &run)
	}
	for i := range run.Notes {
		r.copies[run.Notes[i].ID] += by
	}
	return run
}

// Wrote takes the writes of a round that has become durable.
func (r *Replica) Wrote(writes []disk.Write) {
	var added, removed []format.Run
	var reborn []format.Shard
	for _, w := range writes {
		switch shard := format.Shard(w.Key[1])<<8 | format.Shard(w.Key[2]); host.Table(w.Key[0]) {
		case host.TableKept:
			added = append(added, r.count(keptRun([]byte(w.Key), w.New), 1))
			removed = append(removed, r.count(keptRun([]byte(w.Key), w.Old), -1))
		case host.TableBlock:
			gained, lost := r.readBlock(host.LastUint(w.Key))
			added, removed = append(added, gained...), append(removed, lost...)
		case tableShard:
			if r.setShard(shard, w.New) {
				reborn = append(reborn, shard)
			}
		}
	}
	for _, w := range writes {
		if host.Table(w.Key[0]) == host.TableChain && r.holdsShard(host.FirstName(w.Key)) {
			r.o.stored(r, host.FirstName(w.Key))
		} else if host.Table(w.Key[0]) == host.TableTransition {
			r.checkDropped(w)
		}
	}
	added, removed = without(added, removed), without(removed, added) // setting aside only moves a run
	for i := range added {
		r.o.arrived(r, &added[i])
	}
	for i := range removed {
		r.o.deleted(r, &removed[i])
	}
	for _, shard := range reborn {
		r.o.checkShard(shard)
	}
}

// without takes one copy out of runs for each in others. A run that is set aside and
// deleted in one round is removed twice and added once, and so still counts as removed.
func without(runs, others []format.Run) []format.Run {
	runs = slices.Clone(runs)
	for _, other := range others {
		if i := slices.IndexFunc(runs, func(run format.Run) bool { return reflect.DeepEqual(run, other) }); i >= 0 {
			runs = slices.Delete(runs, i, i+1)
		}
	}
	return runs
}

// setShard reports whether the replica has just become current.
func (r *Replica) setShard(shard format.Shard, value []byte) bool {
	s := &r.shards[shard]
	old := s.Replica
	s.Replica = replica.Blank(nil, shard)
	if value != nil {
		host.MustDecode(value, s.Replica)
	}
	claimed := &r.o.claimed[r.id.Operator][shard]
	*claimed = max(*claimed, s.Mine())
	r.checkRank(shard, old)
	reborn := s.Current() && (s.rolledBack || !old.Current() || old.Mine() != s.Mine())
	r.checkMark(shard, old, reborn)
	s.rolledBack = false
	if reborn {
		r.o.voted[r.id.Operator][shard] = max(r.o.voted[r.id.Operator][shard], s.Mine())
	}
	return reborn
}

// checkRank fails a catch-up that a late message from an earlier, lost disk could undo.
func (r *Replica) checkRank(shard format.Shard, old *host.Replica) {
	switch s := &r.shards[shard]; {
	case old.Mine() == 0 || old.Current() || s.rolledBack:
		s.lostBefore = r.o.lost[r.id.Operator][shard]
	case old.Withholds(): // it goes on in its old life, as if it had only been down
	case s.Current() && s.Mine() != s.Inherited()+1 && s.Mine() < s.lostBefore: // an heir has not caught up
		Fail("outranked by a lost disk", "node %v caught up in shard %d in epoch %d, below %d", r.id, shard, s.Mine(), s.lostBefore)
	}
}

func (s *shardRecord) held() bool { return s.Epochs() != nil && !s.Erased() }

func (r *Replica) holdsShard(name [32]byte) bool { return r.shards[r.o.net.ShardOf(name)].held() }

// Believed says that a start took the disk for current. From now on it is held to that.
func (r *Replica) Believed() {
	for i := range r.shards {
		if r.shards[i].rolledBack {
			r.shards[i].rolledBack = false
			r.o.checkShard(format.Shard(i))
		}
	}
}

// Shard returns the durable record of a shard. One that is not here is bad.
func (r *Replica) Shard(id format.Shard) *host.Replica { return r.shards[id].Replica }

// Holds reports whether the note's body is here.
func (r *Replica) Holds(id format.NoteID) bool { return r.copies[id] > 0 }

// Chain returns where this replica of a chain stands.
func (r *Replica) Chain(name format.Address) wire.Summary { return r.chains.Summary(name) }

// Account returns what this replica holds of an account.
func (r *Replica) Account(id format.Hash) wire.AccountState {
	return r.accounts.State(&host.Replica{ID: r.o.net.ShardOf(id)}, id)
}

// Entry returns the hash of a transition in this replica's log, committed or not, or zero.
func (r *Replica) Entry(name format.Address, number uint64) format.Hash {
	var h format.Header
	if _, err := codec.DecodePrefix(r.disk.Get(host.TableTransition.Key(r.o.net.ShardOf(name)).Name(name).Uint(number)), &h); err != nil {
		return format.Hash{}
	}
	return h.Hash(r.o.net)
}

// Length returns how much of a lane this replica holds.
func (r *Replica) Length(shard format.Shard, lane format.Lane) uint64 {
	var end format.Position
	if !r.disk.Load(host.TableLane.Key(shard).Lane(lane), &end) {
		return 0
	}
	entries := host.TableEntry.Key(shard).Lane(lane)
	r.disk.Scan(entries.Uint(end.Seq+1), entries.End(), func(key, _ []byte) bool {
		end.Seq = host.LastUint(key)
		return true
	})
	for next := (entry{shard, format.Position{Lane: lane, Seq: end.Seq + 1}}); r.inBlocks[next] > 0; next.Seq++ {
		end.Seq = next.Seq
	}
	return end.Seq
}

// Keys counts the keys of a shard in one table.
func (r *Replica) Keys(table host.Table, shard format.Shard) (count int) {
	r.disk.ScanAll(table.Key(shard), func(_, _ []byte) { count++ })
	return count
}
