package tier

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// History that is owed is fetched by chain and number: from the store if it is still there, from what can
// still be read of this archive, or else from a peer. It goes into new packs. The replica votes all the while.

const (
	mendedAtOnce = 16 // chains
	answerWithin = wire.DoubtAfter
)

// A mending gathers one pack of what is owed.
type mending struct {
	*Keeper
	batch
	open    int  // chains that are being fetched
	lapped  bool // it has come to the end of the list
	storing bool
}

// A debt is what is being fetched of one chain.
type debt struct {
	*mending
	shard      *host.Replica
	name       format.Address
	forest     pack.Forest
	next, last uint64
	part       int
	source     uint8 // how many have failed: first this node, and then each other operator
}

// A question is a request for a page that is out to a peer.
type question struct {
	from     uint64
	answered func(*pack.Block)
}

func (k *Keeper) mend() { (&mending{Keeper: k}).fill() }

func (m *mending) full() bool { return m.bytes >= m.h.Tiers.PackBytes }

// fill takes on more chains, or stores the pack once all have ended.
func (m *mending) fill() {
	for m.open < mendedAtOnce && !m.full() && !m.lapped && !m.passDue() {
		m.takeNext()
	}
	if m.open > 0 || m.storing {
		return
	}
	m.storing = true
	if len(m.parts) == 0 {
		if m.lapped {
			m.mendAt = m.h.Now + m.pause()
		}
		m.busy = false
		return
	}
	m.store(&m.batch, func(err error) {
		if err != nil {
			m.fail(err)
		} else {
			m.end()
		}
	})
}

func (m *mending) takeNext() {
	var name format.Address
	m.lapped = true
	m.h.Disk.Scan(m.mendFrom, host.TableOwed.Key(format.Shard(m.h.Net.Shards)), func(key, _ []byte) bool {
		name, m.lapped = host.FirstName(key), false
		return false
	})
	if m.lapped {
		m.mendFrom = host.TableOwed.Key(0)
		return
	}
	m.mendFrom = host.TableOwed.Key(m.h.Net.ShardOf(name)).Name(name).End()
	if s := m.h.ShardOf(name); s != nil {
		forest := m.chains.Forest(name)
		lost := forest.Owed(0)
		m.open++
		(&debt{mending: m, shard: s, name: name, forest: forest, next: lost.First, last: lost.Last, part: -1}).soon()
	}
}

func (d *debt) soon() { d.h.Background(d.step) }

func (d *debt) step() (cost int) {
	if d.next > d.last || d.full() || d.shard.Erased() || d.source == d.h.Operators() {
		d.open--
		d.fill()
		return 0
	}
	before := d.bytes
	if d.source == 0 {
		d.own(d.name, d.next, d.take)
	} else {
		d.ask(d.h.Home((d.h.Self.Operator+d.source)%d.h.Operators(), d.shard.ID))
	}
	return d.bytes - before
}

// own gives then this node's block of a chain from a number on, out of its store or its archive, or nil.
func (k *Keeper) own(name format.Address, from uint64, then func(*pack.Block)) {
	s := k.h.ShardOf(name)
	if s == nil || from == 0 || from > k.chains.Committed(name) {
		then(nil)
		return
	}
	k.chains.Recall(s, name, from, format.TokenID{}, func(block *pack.Block, problem *wire.Problem) {
		if block == nil && problem == nil {
			block = k.chains.HotBlock(name, from)
		}
		then(block)
	})
}

// take goes on after a block, or with nil to the next source. A forest never holds what its own replica has not committed.
func (d *debt) take(block *pack.Block) {
	defer d.soon()
	if block != nil && !d.shard.Erased() {
		block = d.chains.UpToHead(d.name, block)
	}
	if block == nil || d.shard.Erased() {
		d.source++
		return
	}
	if d.part < 0 {
		d.part = d.batch.open(d.shard, d.name, d.forest)
	}
	d.add(d.part, block)
	d.next = block.Certificate.Number + 1
}

func (d *debt) ask(peer wire.NodeID) {
	q := &question{from: d.next}
	q.answered = func(block *pack.Block) {
		if d.asked[d.name] == q {
			delete(d.asked, d.name)
			d.take(block)
		}
	}
	d.asked[d.name] = q
	var wait time.Duration
	if d.h.Reach(peer) {
		wait = answerWithin
		d.h.SendNode(peer, &wire.AskPast{Partition: d.name, From: d.next})
	}
	d.h.After(wait, func() { q.answered(nil) })
}

// OnPast takes a peer's answer.
func (k *Keeper) OnPast(m *wire.Past) {
	switch q := k.asked[m.Partition]; {
	case q == nil || q.from != m.From:
	case len(m.Entries) == 0:
		q.answered(nil)
	default:
		q.answered(&pack.Block{Transitions: m.Entries, Certificate: m.Certificate})
	}
}

type pastAsked struct {
	by wire.NodeID
	wire.AskPast
}

// OnAskPast answers a peer that is owed, behind live traffic.
func (k *Keeper) OnAskPast(from wire.NodeID, m *wire.AskPast) {
	k.own(m.Partition, m.From, func(block *pack.Block) {
		k.h.ServePage(from, pastAsked{from, *m}, func() (cost int) {
			past := &wire.Past{AskPast: *m}
			if block != nil {
				past.Entries, past.Certificate, cost = block.Transitions, block.Certificate, block.Size()
			}
			k.h.SendNode(from, past)
			return cost
		})
	})
}
