package read

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

const (
	historyPages = 4
	historyBytes = wire.MaxPageBytes / 2 // of changes, after which a page takes no more
)

// A quiet chain gets a small block each time that the node archives. With a round trip for each, a takeover would last longer every day.
// So a read that begins where its connection's last page ended gets more blocks than that had. Any other pays for just one.
const (
	maxWalks   = 4096
	walkGrowth = 4
	walkBlocks = 64
	walkTime   = wire.DoubtAfter / 6 // for a page at the last one's pace, so that it is not taken for hung
)

// walks says how many blocks to read at the ends of the latest pages.
type walks = *simplelru.LRU[pageEnd, int]

type pageEnd struct {
	conn  host.Caller
	chain format.Address
	next  uint64
}

func newWalks() walks {
	w, _ := simplelru.NewLRU[pageEnd, int](maxWalks, nil) // fails only for a size below 1
	return w
}

// blocksAfter returns how many blocks the next page may have.
func blocksAfter(blocks int, took time.Duration) int {
	inTime := walkTime * time.Duration(blocks) / max(took, time.Millisecond)
	return max(min(walkGrowth*blocks, walkBlocks, int(inTime)), 1)
}

// history replies with a page of a chain, from the store or from the archive.
func (rs *Reads) history(s *host.Replica, caller host.Caller, token format.TokenID, m *wire.ReadChain, reply func(host.Caller, codec.Value)) {
	at, began := pageEnd{connection(caller), m.Partition, m.From}, rs.h.Now
	most, _ := rs.walks.Get(at)
	var late atomic.Bool // the archive may have slowed down since the last page
	if most > 1 {
		rs.h.After(walkTime, func() { late.Store(true) })
	}
	var blocks int
	read := func(r *pack.Reading, f pack.Forest) (joined *pack.Block, err error) {
		joined, blocks, err = r.Blocks(f, m.From, func(count int) bool { return count < most && !late.Load() })
		return joined, err
	}
	rs.chains.RecallWith(s, m.Partition, m.From, token, read, func(block *pack.Block, problem *wire.Problem) {
		rs.walks.Remove(at)
		if problem != nil {
			rs.h.ReplyNow(caller, problem)
			return
		}
		if block != nil {
			at.next = block.Certificate.Number + 1
			rs.walks.Add(at, blocksAfter(blocks, rs.h.Now-began))
		}
		reply(caller, rs.historyPage(s, m, block))
	})
}

// historyPage returns headers up to a certificate, and the changes of as many of them as fit. With a block, it holds just that.
func (rs *Reads) historyPage(s *host.Replica, m *wire.ReadChain, block *pack.Block) *wire.History {
	reply := &wire.History{Head: rs.chains.Committed(m.Partition), Account: rs.chains.Account(s, m.Partition)}
	next, bytes, scanned := m.From, 0, 0
	if next == 0 {
		next = max(reply.Head, 1)
	}
	take := func(change []byte) {
		scanned += len(change) // a header is stored with its change
		if m.Changes && bytes < historyBytes {
			reply.Changes, bytes = append(reply.Changes, slices.Clone(change)), bytes+len(change)
		}
	}
	if block != nil {
		reply.Stretch = *block.Stretch(take)
		return reply
	}
	for pages := 0; pages == 0 || next <= reply.Head && pages < historyPages && bytes < historyBytes; pages++ {
		page := rs.chains.StretchWith(m.Partition, next, take)
		reply.Stretch = format.Stretch{Headers: append(reply.Stretch.Headers, page.Headers...), Certificate: page.Certificate}
		for i := range page.Headers {
			rs.built += host.KeyCost + 8*len(page.Headers[i].Marks)
			next++
		}
	}
	rs.built += scanned
	rs.chains.Sent(bytes)
	return reply
}
