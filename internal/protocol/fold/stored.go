package fold

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// An account is written whole only when it is new or amended. A fold changes few of its leaves, so
// from then on each leaf that changes has a key of its own, and so has the root's proof.
// Loading lays those over the first record.

// state is all that a replica keeps of an account.
type state struct {
	wire.AccountState
	FeedAt uint64
}

func (s *state) Code(c *codec.Coder) {
	s.AccountState.Code(c)
	codec.Uint(c, &s.FeedAt)
}

// A rootRecord is the part of a state that belongs to no one partition.
type rootRecord struct {
	FeedAt uint64
	Proof  format.Proof // empty until a root is published
}

func (r *rootRecord) Code(c *codec.Coder) {
	codec.Uint(c, &r.FeedAt)
	r.Proof.Code(c)
}

// A leafRecord is one partition's part of a state.
type leafRecord struct {
	Accepted  format.Stretch
	Published format.Leaf
}

func (l *leafRecord) Code(c *codec.Coder) {
	l.Accepted.Code(c)
	l.Published.Code(c)
}

// onDisk is the numbers of each partition's leaves, as they were last saved.
type onDisk struct {
	version             uint64
	accepted, published []uint64
}

func (s *state) numbers() *onDisk {
	numbers := &onDisk{s.Account.Version(), make([]uint64, len(s.Cut)), make([]uint64, len(s.Cut))}
	for i := range s.Cut {
		numbers.accepted[i], numbers.published[i] = s.Cut.Number(i), s.publishedLeaf(i).Number
	}
	return numbers
}

func (s *state) publishedLeaf(i int) format.Leaf {
	if s.Published == nil || i >= len(s.Published.Leaves) {
		return format.Leaf{Partition: s.Account.Partitions[i]}
	}
	return s.Published.Leaves[i]
}

func load(disk *host.Disk, shard format.Shard, id format.Hash) (s state, found bool) {
	if !disk.Load(host.TableAccount.Key(shard).Name(id), &s) {
		return s, false
	}
	var root rootRecord
	key := host.TableFolded.Key(shard).Name(id)
	if !disk.Load(key, &root) {
		return s, true
	}
	leaves := make([]format.Leaf, len(s.Cut))
	for i := range leaves {
		leaves[i] = s.publishedLeaf(i)
	}
	disk.Scan(key.Uint(0), key.Uint(uint64(len(leaves))), func(key, value []byte) bool {
		var leaf leafRecord
		host.MustDecode(append([]byte(nil), value...), &leaf) // a copy, since the scan reuses its memory
		i := host.LastUint(key)
		s.Cut[i], leaves[i] = leaf.Accepted, leaf.Published
		return true
	})
	s.FeedAt = root.FeedAt
	if len(root.Proof) > 0 {
		s.Published = &format.Root{Account: id, Leaves: s.Account.Trim(leaves), Proof: root.Proof}
	}
	return s, true
}

// save writes what has changed. It keeps what it wrote in place of the original, which would keep a whole frame alive.
func (a *account) save() {
	if a.onDisk == nil || a.onDisk.version != a.Account.Version() {
		a.state = store(a.h.Disk, host.TableAccount.Key(a.shard.ID).Name(a.id), &a.state)
	}
	if a.onDisk == nil {
		a.onDisk = a.numbers()
		return
	}
	key, now := host.TableFolded.Key(a.shard.ID).Name(a.id), a.numbers()
	var leaf leafRecord
	a.Cut = append(wire.Cut(nil), a.Cut...) // a message may still hold the old one
	for i := range a.onDisk.accepted {      // any further leaves are in the whole record
		leaf = leafRecord{a.Cut[i], a.publishedLeaf(i)}
		if now.accepted[i] != a.onDisk.accepted[i] {
			a.Cut[i] = store(a.h.Disk, key.Uint(uint64(i)), &leaf).Accepted
		} else if now.published[i] != a.onDisk.published[i] {
			a.h.Disk.Save(key.Uint(uint64(i)), &leaf)
		}
	}
	a.onDisk = now
	if a.Published == nil {
		a.h.Disk.Save(key, &rootRecord{FeedAt: a.FeedAt})
		return
	}
	proof := store(a.h.Disk, key, &rootRecord{a.FeedAt, a.Published.Proof}).Proof
	a.Published = &format.Root{Account: a.id, Leaves: a.Published.Leaves, Proof: proof}
}

// store saves a value, and returns a copy that shares no memory with it.
func store[T any, P interface {
	*T
	codec.Value
}](disk *host.Disk, key host.Key, value P) (copied T) {
	data := codec.Encode(value)
	disk.Put(key, data)
	host.MustDecode(data, P(&copied))
	return copied
}
