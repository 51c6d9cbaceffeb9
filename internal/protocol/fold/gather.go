package fold

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A header has a mark for each desk, so the headers of a backlog grow with the square of an account's width.
// A fold therefore has a budget. It reads on from its cut if that fits, and otherwise only the end of each chain:
// a root needs none of the headers that it passes over, and all chains' heads together are a consistent cut.
const (
	gatherBytes = 16 << 20 // of headers in memory, for one fold

	// A node reads twice that for all folds in this time. Then it gives only heads, whatever it is asked for.
	servePeriod = 250 * time.Millisecond
)

// served is what a node has lately read for folds.
type served struct {
	since time.Duration
	bytes int
}

// headerSize is about what a header of an account with so many desks takes in memory.
func headerSize(desks int) int { return 320 + 8*desks }

func (a *account) gather() {
	a.began, a.lastFold, a.gathered, a.missing = a.h.Now, a.h.Now, make([]format.Stretch, len(a.Cut)), map[int]bool{}
	lacking := func(i int) uint64 { return min(a.heads[i]-min(a.heads[i], a.Cut.Number(i)), headersAtOnce) }
	room, wanted := uint64(gatherBytes/headerSize(len(a.Cut))), uint64(0)
	for i := range a.heads {
		wanted += lacking(i)
	}
	for i, head := range a.heads {
		if lacking(i) == 0 {
			continue
		}
		from := a.Cut.Number(i) + 1
		if wanted > room {
			from = head + 1 - max(lacking(i)*room/wanted, 1)
		}
		a.missing[i] = true
		a.askHeaders(i, from)
	}
	if len(a.missing) == 0 {
		a.fold()
	}
}

// OnAskHeaders answers with a chain's head, and its headers from a number unless that is 0.
func (as *Accounts) OnAskHeaders(from wire.NodeID, m *wire.AskHeaders) {
	reply := &wire.Headers{AskHeaders: *m}
	s := as.h.ShardOf(m.Partition)
	if s != nil {
		if head := as.chains.Committed(m.Partition); head > 0 && as.chains.BoundTo(m.Partition, head) == m.ID {
			reply.Head = head
		}
	}
	if m.From == 0 || m.From > reply.Head {
		as.h.SendNode(from, reply)
		return
	}
	as.chains.Recall(s, m.Partition, m.From, format.TokenID{}, func(block *pack.Block, problem *wire.Problem) {
		switch {
		case block != nil: // the root is a hot window behind
			reply.Stretch = *block.Stretch(nil)
		case problem == nil:
			reply.Stretch = as.headers(m.Partition, m.From, reply.Head)
		case !s.Erased():
			head := as.chains.Committed(m.Partition)
			reply.Stretch = as.headers(m.Partition, head, head)
		}
		as.h.SendNode(from, reply)
	})
}

// headers reads a chain from a number on, or only its head if the node has read enough for now.
func (as *Accounts) headers(partition format.Address, from, head uint64) (s format.Stretch) {
	if as.h.Now-as.served.since >= servePeriod {
		as.served = served{since: as.h.Now}
	}
	if as.served.bytes >= 2*gatherBytes {
		from = head
	}
	for from <= head && len(s.Headers) < headersAtOnce {
		page := as.chains.Stretch(partition, from)
		s = format.Stretch{Headers: append(s.Headers, page.Headers...), Certificate: page.Certificate}
		from = page.Certificate.Number + 1
	}
	as.served.bytes += len(s.Headers) * headerSize(len(s.Headers[0].Marks))
	return s
}
