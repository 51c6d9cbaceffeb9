package mailbox

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Earlier formats gave a waiting run three keys in the Map: formats 1 and 2 every run, and format 3 those that had spilled
// from a full index. Such runs stay under their keys until they are consumed, and are older than all others.

// A run's key holds its size. Formats 1 and 2 kept the run itself there, which is always longer than this.
const maxSizeBytes = 10

// keyed reports whether a run that is in a block has keys.
func (s *shard) keyed(arrival uint64) bool { return arrival < uint64(s.spilled) }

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
				s := &b.shards[host.ShardOfKey(key)]
				s.hasKeys, s.hasWaiting = true, s.hasWaiting || table == host.TableMailbox
				next = int(host.ShardOfKey(key)) + 1
				return false
			})
		}
	}
}

// giveKeys reads nothing, since most mailboxes are in no cache.
func (b *Boxes) giveKeys(mailbox format.Address, r Ref, value codec.Value) {
	s := b.shardOf(mailbox)
	s.hasKeys, s.hasWaiting = true, true
	b.quota.most[s.id] += r.Bytes
	b.h.Disk.Add(b.key(host.TableMailbox, mailbox), &Usage{r.Arrival, r.Arrival + 1, r.Notes, r.Bytes})
	b.h.Disk.Insert(b.key(host.TableRun, mailbox).Uint(r.Arrival), value)
	b.h.Disk.Insert(entryKey(s.id, r.Position), &slot{mailbox, r.Arrival})
}

// keyed returns the usage of a mailbox's runs that have keys. They arrived before all others.
func (b *Boxes) keyed(s *shard, mailbox format.Address) Usage {
	if !s.hasWaiting {
		return Usage{}
	}
	var u Usage
	b.h.Disk.Load(host.TableMailbox.Key(s.id).Name(mailbox), &u)
	return u
}

// load returns the run in a slot.
func (b *Boxes) load(at slot, p format.Position) Stored {
	if at.Arrival == setAside {
		return b.loadKept(at.Mailbox, p)
	}
	if b.holds(at.Arrival) {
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
	host.MustDecode(value, &r.Run)
	return r
}

// runKeys returns the first few keys of a mailbox's runs that arrived in [from, to).
func (b *Boxes) runKeys(s *shard, mailbox format.Address, from, to uint64) []listing {
	const few = 16
	u := b.keyed(s, mailbox)
	from, to = max(from, u.Front), min(to, u.End)
	if from >= to {
		return nil
	}
	var keys []listing
	prefix := b.key(host.TableRun, mailbox)
	if from+1 < to {
		b.h.Disk.Scan(prefix.Uint(from), prefix.Uint(to), func(key, value []byte) bool {
			keys = append(keys, listing{arrival: host.LastUint(key), keyed: slices.Clone(value)})
			return len(keys) < few
		})
	} else if value := b.h.Disk.Get(prefix.Uint(from)); value != nil { // as in most wallets, and a lookup costs far less than a scan
		keys = append(keys, listing{arrival: from, keyed: value})
	}
	return keys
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
		lessen(&s.keyedBytes, r.Bytes)
	}
	u.Front = max(u.Front, front)
	if key := b.key(host.TableMailbox, mailbox); u.Notes == 0 {
		b.h.Disk.Delete(key)
	} else {
		b.h.Disk.Save(key, new(u))
	}
}
