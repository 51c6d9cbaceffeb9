// Package feed lists a replica's chains and accounts in the order of their last
// change. A peer reads on from where it stopped, so catching up costs what was
// missed, and not what is stored.
package feed

import (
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

// Touch notes that an item changed. *at is its place, 0 at first, which the caller stores with it.
func (f *Feeds) Touch(s *host.Replica, item Item, at *uint64) {
	fd := f.of(s)
	if *at > fd.served { // every peer has yet to come to it
		return
	}
	f.enter(s, fd)
	if *at != 0 {
		f.h.Disk.Delete(host.TableFeed.Key(s.ID).Uint(*at))
	}
	fd.head++
	*at = uint64(fd.head)
	f.h.Disk.Insert(host.TableFeed.Key(s.ID).Uint(*at), &item)
	f.h.Disk.Save(host.TableFeedHead.Key(s.ID), &fd.head)
}

// Read visits the items past a mark, until visit returns false. It returns the place that it reached.
func (f *Feeds) Read(s *host.Replica, mark wire.FeedMark, visit func(Item) bool) (through uint64) {
	fd := f.of(s)
	f.enter(s, fd)
	after := fd.lives.place(mark)
	through = uint64(fd.head)
	if prefix := host.TableFeed.Key(s.ID); after < through {
		f.h.Disk.Scan(prefix.Uint(after+1), prefix.End(), func(key, value []byte) bool {
			var item Item
			host.MustDecode(value, &item)
			more := visit(item)
			if !more {
				through = host.LastUint(key)
			}
			return more
		})
	}
	fd.served = max(fd.served, through)
	return through
}
