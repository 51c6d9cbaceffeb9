// Package feed lists a replica's chains and accounts in the order of their last
// change. A peer reads on from where it stopped, so catching up costs what was
// missed, and not what is stored.
package feed

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// An Item names a chain or an account.
type Item struct {
	Account bool
	Name    [32]byte
}

// Code implements codec.Value.
func (i *Item) Code(c *codec.Coder) {
	c.Bool(&i.Account)
	c.Fixed(i.Name[:])
}

// Feeds is the feeds of all a node's shards.
type Feeds struct {
	h      *host.Host
	shards []*feed
}

type feed struct {
	head   host.Count
	served uint64 // no peer has read past this
	lives  lives
	recent
}

// New opens the feeds.
func New(h *host.Host) *Feeds {
	f := &Feeds{h, make([]*feed, h.Net.Shards)}
	h.OnErase = append(h.OnErase, func(s *host.Replica) { f.shards[s.ID] = nil })
	return f
}

func (f *Feeds) of(s *host.Replica) *feed {
	if f.shards[s.ID] == nil {
		fd := new(feed)
		f.h.Disk.Load(host.TableFeedHead.Key(s.ID), &fd.head)
		fd.served = uint64(fd.head)
		f.h.Disk.Load(livesKey(s), &fd.lives)
		f.shards[s.ID] = fd
	}
	return f.shards[s.ID]
}

// Head is the place of the shard's latest item.
func (f *Feeds) Head(s *host.Replica) uint64 { return uint64(f.of(s).head) }

// TouchAccount notes that an account changed. *at is its place, 0 at first, which the caller stores with it.
func (f *Feeds) TouchAccount(s *host.Replica, id format.Hash, at *uint64) {
	f.touch(s, &entry{Item: Item{Account: true, Name: id}}, at)
}

// TouchChain is TouchAccount for a chain. It must follow every change of the chain's summary.
func (f *Feeds) TouchChain(s *host.Replica, summary wire.Summary, at *uint64) {
	f.touch(s, &entry{Item: Item{Name: summary.Tail.Partition}, summary: summary}, at)
}

func (f *Feeds) touch(s *host.Replica, e *entry, at *uint64) {
	f.h.Stir(s)
	fd := f.of(s)
	old := fd.at(*at)
	if *at > fd.served { // every peer has yet to come to it
		if old != nil {
			*old = *e
		}
		return
	}
	f.enter(s, fd)
	if old != nil {
		old.moved = true
	}
	if *at != 0 {
		f.h.Disk.Delete(host.TableFeed.Key(s.ID).Uint(*at))
	}
	fd.head++
	fd.add(e, f.h.Scale(recentPlaces))
	*at = uint64(fd.head)
	f.h.Disk.Insert(host.TableFeed.Key(s.ID).Uint(*at), &fd.at(*at).Item)
	f.h.Disk.Save(host.TableFeedHead.Key(s.ID), &fd.head)
}

// A Visitor is given an item, and a chain's summary if that is at hand. It reports whether it wants more.
type Visitor func(Item, *wire.Summary) bool

// Read visits the items past a mark. It returns the place that it reached.
func (f *Feeds) Read(s *host.Replica, mark wire.FeedMark, visit Visitor) (through uint64) {
	fd := f.of(s)
	f.enter(s, fd)
	switch after := fd.lives.place(mark); {
	case after >= uint64(fd.head):
		through = uint64(fd.head)
	case fd.at(after+1) != nil:
		through = fd.readRecent(after, visit)
	default:
		through = f.readStored(s, after, visit)
	}
	fd.served = max(fd.served, through)
	return through
}

func (fd *feed) readRecent(after uint64, visit Visitor) (through uint64) {
	for through = after + 1; through <= uint64(fd.head); through++ {
		if e := fd.at(through); !e.moved && !visit(e.Item, &e.summary) {
			return through
		}
	}
	return uint64(fd.head)
}

func (f *Feeds) readStored(s *host.Replica, after uint64, visit Visitor) (through uint64) {
	through = f.Head(s)
	prefix := host.TableFeed.Key(s.ID)
	f.h.Disk.Scan(prefix.Uint(after+1), prefix.End(), func(key, value []byte) bool {
		var item Item
		host.MustDecode(value, &item)
		more := visit(item, nil)
		if !more {
			through = host.LastUint(key)
		}
		return more
	})
	return through
}
