package mailbox

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// What a start has to read counts against the index's memory: this much for each listed run, and for each list.
const (
	listedBytes  = 40
	listingBytes = 512
)

// contents lists a filed block's runs, so that a start can rebuild the index without reading
// any segment. The list may still have runs that were removed, and goes once all its runs have spilled.
type contents []listedRun

type listedRun struct {
	mailbox format.Address
	Ref
}

func (l *contents) Code(c *codec.Coder) {
	codec.List(c, (*[]listedRun)(l), kv.BlockSlots)
}

func (r *listedRun) Code(c *codec.Coder) {
	r.mailbox.Code(c)
	r.Position.Code(c)
	codec.Uint(c, &r.Arrival)
	codec.Uint(c, &r.Notes)
	codec.Uint(c, &r.Bytes)
}

// A listing is a block whose contents are on disk.
type listing struct {
	block uint64
	cost  int
}

func contentsKey(block uint64) host.Key { return host.TableContents.Key(0).Uint(block) }

func (b *Boxes) findListing(block uint64) (at int, found bool) {
	return slices.BinarySearchFunc(b.listings, block, func(l listing, block uint64) int { return cmp.Compare(l.block, block) })
}

func (b *Boxes) addListing(block uint64, listed contents) {
	at, _ := b.findListing(block)
	l := listing{block, listingBytes + listedBytes*len(listed)}
	b.listings = slices.Insert(b.listings, at, l)
	b.listedBytes += l.cost
}

func (b *Boxes) saveContents(k *block, listed contents) {
	b.h.Disk.Insert(contentsKey(k.number), &listed)
	b.addListing(k.number, listed)
}

func (b *Boxes) dropContents(block uint64) {
	if at, found := b.findListing(block); found {
		b.h.Disk.Delete(contentsKey(block))
		b.listedBytes -= b.listings[at].cost
		b.listings = slices.Delete(b.listings, at, at+1)
	}
}

// trimContents takes the runs that were removed out of a block's list, if they are most of it.
func (b *Boxes) trimContents(k *block) {
	at, found := b.findListing(k.number)
	if !found || b.listings[at].cost < listingBytes+2*listedBytes*k.live.Len() {
		return
	}
	var listed contents
	b.h.Disk.Load(contentsKey(k.number), &listed)
	b.dropContents(k.number)
	b.saveContents(k, slices.DeleteFunc(listed, func(r listedRun) bool { return !k.holds(r.Arrival) }))
}

func (k *block) holds(arrival uint64) bool {
	_, slot := blockOf(arrival)
	return k.live.Has(slot)
}

// loadListed begins to rebuild the index. It adds a shard's runs some at a time, since most of the cost is cache misses.
func (b *Boxes) loadListed() {
	const together = 128
	waiting := make([]contents, len(b.shards))
	add := func(shard int) {
		for i := range waiting[shard] {
			b.index(&waiting[shard][i].mailbox, waiting[shard][i].Ref)
		}
		waiting[shard] = waiting[shard][:0]
	}
	b.h.Disk.ScanAll(host.TableContents.Key(0), func(key, value []byte) {
		var listed contents
		host.MustDecode(value, &listed)
		k := b.block(host.LastUint(key))
		b.addListing(k.number, listed)
		for _, r := range listed {
			if s := b.shardOf(r.mailbox); k.holds(r.Arrival) && r.Arrival >= uint64(s.spilled) {
				waiting[s.id] = append(waiting[s.id], r)
				if len(waiting[s.id]) == together {
					add(int(s.id))
				}
			}
		}
	})
	for shard := range waiting {
		add(shard)
	}
}
