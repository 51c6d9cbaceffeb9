package mailbox

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

// When the index is full its runs spill: each gets keys in the Map, and its notes stay in their block.
// One shard spills at a time, so those keys are close together, and the Map has little to merge.
const (
	spillStep    = 3 // runs that spill for each that is added
	droppedLists = 2 // and lists of contents that go
	evictStep    = 256

	// A run's key holds its size. Formats 1 and 2 kept the run itself there, which is always longer than this.
	maxSizeBytes = 10
)

// A shard is what the mailboxes know of one.
type shard struct {
	index
	id       format.Shard
	spilled  host.Count // the runs that arrived before this have left the index
	dirty    bool
	hasKeys  bool     // it may have runs with keys of their own
	evicting host.Key // where evict goes on, or zero
}

// spill is how far the spilling has come.
type spill struct {
	victim  *shard // or nil
	until   uint64 // the arrival at which the victim is done
	floor   uint64 // every shard has spilled up to here
	changed []*shard
}

// A slot is a run's place in its mailbox.
type slot struct {
	Mailbox format.Address
	Arrival uint64
}

func (s *slot) Code(c *codec.Coder) {
	s.Mailbox.Code(c)
	codec.Uint(c, &s.Arrival)
}

func entryKey(shard format.Shard, p format.Position) host.Key {
	return host.TableEntry.Key(shard).Lane(p.Lane).Uint(p.Seq)
}

func (b *Boxes) loadShards() {
	b.shards = make([]shard, b.h.Net.Shards)
	for i := range b.shards {
		b.shards[i].id = format.Shard(i)
	}
	b.h.Disk.Scan(host.TableSpilled.Key(0), host.TableSpilled.Key(format.Shard(len(b.shards))), func(key, value []byte) bool {
		host.MustDecode(value, &b.shards[host.ShardOfKey(key)].spilled)
		return true
	})
	for _, table := range []host.Table{host.TableEntry, host.TableMailbox} {
		for next, end := 0, table.Key(format.Shard(len(b.shards))); next < len(b.shards); {
			from := table.Key(format.Shard(next))
			next = len(b.shards)
			b.h.Disk.Scan(from, end, func(key, _ []byte) bool {
				b.shards[host.ShardOfKey(key)].hasKeys = true
				next = int(host.ShardOfKey(key)) + 1
				return false
			})
		}
	}
}

// index adds a run to its shard's index.
func (b *Boxes) index(mailbox *format.Address, r Ref) {
	s := b.shardOf(*mailbox)
	b.indexBytes -= s.size()
	s.add(mailbox, r)
	b.indexBytes += s.size()
}

// makeRoom spills a little if the index is full, before the latest run is added to a shard's.
func (b *Boxes) makeRoom(s *shard) {
	if s.runs == maxIndexed {
		b.spillRun(s, s.oldest())
	}
	if b.spill.victim != nil || max(b.indexBytes, b.listedBytes) > b.limits.IndexBytes {
		b.spillSome()
	}
}

func (b *Boxes) spillSome() {
	p := &b.spill
	if p.victim == nil {
		p.victim = b.longestUnspilled()
		p.floor, p.until = uint64(p.victim.spilled), b.Arrived()-1
	}
	for range droppedLists {
		if first, _ := blockOf(p.floor); len(b.listings) > 0 && b.listings[0].block < first {
			b.dropContents(b.listings[0].block)
		}
	}
	s := p.victim
	for range spillStep {
		i := s.oldest()
		if i == 0 || s.entries[i].arrival >= p.until {
			b.setSpilled(s, p.until)
			b.shrink(s)
			p.victim = nil
			return
		}
		b.spillRun(s, i)
	}
}

func (b *Boxes) longestUnspilled() *shard {
	first := &b.shards[0]
	for i := range b.shards {
		if b.shards[i].spilled < first.spilled {
			first = &b.shards[i]
		}
	}
	return first
}

func (b *Boxes) shrink(s *shard) {
	b.indexBytes -= s.size()
	s.shrink()
	b.indexBytes += s.size()
}

// spillRun must be given a shard's oldest entry.
func (b *Boxes) spillRun(s *shard, i id) {
	r := s.ref(i)
	b.giveKeys(*s.mailbox(i), r, (*host.Count)(&r.Bytes))
	s.remove(i)
	b.setSpilled(s, r.Arrival+1)
}

func (b *Boxes) setSpilled(s *shard, arrival uint64) {
	s.spilled = max(s.spilled, host.Count(arrival))
	if !s.dirty {
		s.dirty = true
		b.spill.changed = append(b.spill.changed, s)
	}
}

func (b *Boxes) saveSpilled() {
	for _, s := range b.spill.changed {
		s.dirty = false
		b.h.Disk.Save(host.TableSpilled.Key(s.id), &s.spilled)
	}
	b.spill.changed = b.spill.changed[:0]
}

// giveKeys reads nothing, since most mailboxes are in no cache.
func (b *Boxes) giveKeys(mailbox format.Address, r Ref, value codec.Value) {
	s := b.shardOf(mailbox)
	s.hasKeys = true
	b.quota.most[s.id] += r.Bytes
	b.h.Disk.Add(b.key(host.TableMailbox, mailbox), &Usage{r.Arrival, r.Arrival + 1, r.Notes, r.Bytes})
	b.h.Disk.Insert(b.key(host.TableRun, mailbox).Uint(r.Arrival), value)
	b.h.Disk.Insert(entryKey(s.id, r.Position), &slot{mailbox, r.Arrival})
}

// keyed returns the usage of a mailbox's runs that have keys. They arrived before all those in the index.
func (b *Boxes) keyed(s *shard, mailbox format.Address) (u Usage) {
	if s.hasKeys {
		b.h.Disk.Load(host.TableMailbox.Key(s.id).Name(mailbox), &u)
	}
	return u
}

// load returns the run in a slot.
func (b *Boxes) load(at slot, p format.Position) Stored {
	if at.Arrival == setAside {
		return b.loadKept(at.Mailbox, p)
	}
	if number, _ := blockOf(at.Arrival); b.block(number).holds(at.Arrival) {
		return b.read(at.Arrival)
	}
	value := b.h.Disk.Get(b.key(host.TableRun, at.Mailbox).Uint(at.Arrival))
	if value == nil {
		host.Damaged("a lane points to a run that is gone")
	}
	return b.follow(at.Arrival, value)
}

// follow returns the run that a mailbox's key stands for.
func (b *Boxes) follow(arrival uint64, value []byte) Stored {
	if len(value) <= maxSizeBytes {
		return b.read(arrival)
	}
	r := Stored{Arrival: arrival}
	host.MustDecode(slices.Clone(value), &r.Run)
	return r
}

// scanRunKeys visits the keys of a mailbox's runs that arrived in [from, to).
func (b *Boxes) scanRunKeys(s *shard, mailbox format.Address, from, to uint64, visit func(arrival uint64, value []byte) bool) {
	u := b.keyed(s, mailbox)
	from, to = max(from, u.Front), min(to, u.End)
	if from >= to {
		return
	}
	prefix := b.key(host.TableRun, mailbox)
	if from+1 < to {
		b.h.Disk.Scan(prefix.Uint(from), prefix.Uint(to), func(key, value []byte) bool { return visit(host.LastUint(key), value) })
	} else if value := b.h.Disk.Get(prefix.Uint(from)); value != nil { // as in most wallets, and a lookup costs far less than a scan
		visit(from, value)
	}
}

func (b *Boxes) removeKeyed(s *shard, mailbox format.Address, refs []Ref, front uint64) {
	if len(refs) == 0 && front == 0 {
		return
	}
	u := b.keyed(s, mailbox)
	if len(refs) == 0 && (front <= u.Front || u.Notes == 0) {
		return
	}
	for _, r := range refs {
		b.h.Disk.Delete(b.key(host.TableRun, mailbox).Uint(r.Arrival))
		b.h.Disk.Delete(entryKey(s.id, r.Position))
		u.Notes, u.Bytes = u.Notes-r.Notes, u.Bytes-r.Bytes
	}
	u.Front = max(u.Front, front)
	if key := b.key(host.TableMailbox, mailbox); u.Notes == 0 {
		b.h.Disk.Delete(key)
	} else {
		b.h.Disk.Save(key, &u)
	}
}

// evict lets go of some of the runs of a shard that is being erased, and reports
// whether it has let go of all. It leaves their keys to the caller.
func (b *Boxes) evict(id format.Shard) (done bool) {
	s := &b.shards[id]
	if s.runs > 0 {
		for range min(s.runs, evictStep) {
			i := s.oldest()
			b.free(s.entries[i].arrival, uint64(s.entries[i].bytes))
			s.remove(i)
		}
		return false
	}
	if s.evicting == (host.Key{}) {
		s.evicting = host.TableRun.Key(id)
	}
	left := evictStep
	b.h.Disk.Scan(s.evicting, host.TableRun.Key(id).End(), func(key, value []byte) bool {
		s.evicting = host.TableRun.Key(id).Name(host.FirstName(key)).Uint(host.LastUint(key) + 1)
		if len(value) <= maxSizeBytes {
			var bytes host.Count
			host.MustDecode(value, &bytes)
			b.free(host.LastUint(key), uint64(bytes))
		}
		left--
		return left > 0
	})
	if left > 0 {
		s.evicting = host.Key{}
		b.shrink(s)
	}
	return left > 0
}
