package tier

import (
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// History that is owed is fetched by chain and number: from the store if it is still there, from what can
// still be read of this archive, or else from a peer. It goes into new packs. The replica votes all the while.

const (
	mendedAtOnce = 32 // chains
	answerWithin = wire.DoubtAfter
)

// A mending gathers one pack of what is owed.
type mending struct {
	*Keeper
	batch
	open    int  // chains that are being fetched
	early   int  // of those, the ones begun before a pass fell due
	lapped  bool // it has come to the end of the list
	storing bool
	gained  bool // some history, with no pack
	room    func() host.Room

	skimmedIDs int
}

// A debt is what is being fetched of one chain.
type debt struct {
	*mending
	shard      *host.Replica
	name       format.Address
	forest     pack.Forest
	next, last uint64
	part       int
	sources    []source // that have not failed yet
	offers     []uint64 // where those that have failed could go on
	unpaid     bool     // all were asked for the next block, and none gave it
	late       bool     // begun while a pass was due
}

// A source is a node that may have a chain's history.
type source struct {
	wire.NodeID
	shared bool // in this node's own archive, where this node's own are the strays
}

// A question is a request for a page that is out to a peer.
type question struct {
	answered func(*wire.Past) // or nil
}

func (k *Keeper) mendDue() bool { return len(k.owed) > 0 && k.h.Now >= k.mendAt }

func (k *Keeper) mend() {
	k.noRoom = false
	(&mending{Keeper: k, room: sync.OnceValue(k.h.Tiers.Room)}).fill()
}

func (m *mending) full() bool { return m.bytes >= m.h.Tiers.PackBytes }

// fill takes on more chains, or stores the pack once all have ended.
// A pass that is due must wait for the chains begun before it. A long one takes many round trips, so the other places stay in use until then.
func (m *mending) fill() {
	for m.open < mendedAtOnce && !m.full() && !m.lapped && (m.early > 0 || !m.passDue()) {
		m.takeNext()
	}
	if m.open > 0 || m.storing {
		return
	}
	m.storing = true
	if len(m.parts) == 0 {
		if m.lapped && !m.gained {
			m.mendWait = min(max(2*m.mendWait, time.Second), m.pause())
			m.mendAt = m.h.Now + m.mendWait
		}
		m.busy = m.surveyDue()
		if m.busy {
			m.goOnSurveying()
		}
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
	forest := m.chains.Forest(name)
	next, last := m.nextHole(name, forest)
	if s := m.h.ShardOf(name); s != nil && next > 0 {
		d := &debt{mending: m, shard: s, name: name, forest: forest, next: next, last: last, part: -1, sources: m.sourcesOf(s, name), late: m.passDue()}
		m.open++
		if !d.late {
			m.early++
		}
		d.soon()
	}
}

func (d *debt) soon() { d.h.Background(d.step) }

// sourcesOf lists where to look for a chain's history. Chains begin with different operators, so that all four serve.
// The other siblings come last: one that was outranked keeps its copy for as long as this one owes.
func (k *Keeper) sourcesOf(s *host.Replica, name format.Address) (sources []source) {
	lender, moving := k.lenders[s.ID]
	if moving {
		sources = append(sources, source{NodeID: lender, shared: true})
	}
	before := len(sources)
	sources = append(sources, source{NodeID: k.h.Self})
	if moving {
		sources = append(sources, source{NodeID: lender})
	}
	if k.strays[s.ID] != nil || k.cause(s, name) == strayed {
		if k.isNewHere(s) {
			before = len(sources)
		}
		sources = slices.Insert(sources, before, source{NodeID: k.h.Self, shared: true})
	}
	for i := range k.h.Operators() {
		if operator := (name[len(name)-1]%k.h.Operators() + i) % k.h.Operators(); k.h.Others(operator) {
			sources = append(sources, source{NodeID: k.h.Home(operator, s.ID)})
		}
	}
	for _, index := range k.h.Met(k.h.Self.Operator) {
		if sibling := (source{NodeID: wire.NodeID{Operator: k.h.Self.Operator, Index: index}}); !slices.Contains(sources, sibling) {
			sources = append(sources, sibling)
		}
	}
	return sources
}

func (d *debt) step() (cost int) {
	if d.unpaid {
		d.stepOver()
		return 0
	}
	if d.next > d.last || d.full() || d.shard.Erased() || len(d.sources) == 0 {
		d.open--
		if !d.late {
			d.early--
		}
		d.fill()
		return 0
	}
	before := d.bytes
	switch from := d.sources[0]; {
	case from.shared && from.NodeID == d.h.Self:
		d.reuse()
	case from.shared:
		d.ask(from, d.name, d.next, d.next, d.share)
	case d.lacksRoom():
		d.lookDeeper(d.shard.ID)
		d.skim(from)
	default:
		d.fetch(from, d.next, d.last, d.takeOffer)
	}
	return d.bytes - before
}

// lacksRoom reports whether the next block would go into the disk's reserve. One that the store has may, since the store then drops it.
// So may one that the node missed, for as long as it would have stored that had it been there.
func (d *debt) lacksRoom() bool {
	room := d.room()
	if int64(d.bytes) < room.Spare {
		return false
	}
	dropped, _, _ := d.chains.Tiers(d.name)
	borrows := d.next > dropped || d.lanes.Space < lane.Critical && d.cause(d.shard, d.name) == missed
	lacks := !borrows || int64(d.bytes) >= room.Loan
	d.noRoom = d.noRoom || lacks
	return lacks
}

// putOff leaves the rest of the debt to a later mending.
func (d *debt) putOff() {
	d.sources = nil
	delete(d.resumeAt, d.name)
	d.soon()
}

// fetch gives then a source's block from a number on, or a later one, or nil. Latest is as in ask.
func (d *debt) fetch(from source, number, latest uint64, then func(*pack.Block)) {
	if from.NodeID == d.h.Self {
		d.chains.Block(d.name, number, then)
	} else {
		d.ask(from, d.name, number, latest, func(m *wire.Past) { then(blockOf(m)) })
	}
}

func blockOf(m *wire.Past) *pack.Block {
	if m == nil || len(m.Entries) == 0 {
		return nil
	}
	return &pack.Block{Transitions: m.Entries, Certificate: m.Certificate}
}

// take goes on after a block, or with nil to the next source. A forest never holds what its own replica has not committed.
func (d *debt) take(block *pack.Block) {
	defer d.soon()
	if block != nil && !d.shard.Erased() {
		block = d.chains.Fit(d.name, d.next, block)
	}
	if block == nil || d.shard.Erased() {
		d.sources = d.sources[1:]
		if len(d.sources) == 0 {
			d.lookDeeper(d.shard.ID)
		}
		return
	}
	if d.part < 0 {
		d.part = d.batch.open(d.shard, d.name, d.forest)
	}
	d.add(d.part, block)
	d.next = block.Certificate.Number + 1
}

// ask gives then a source's answer about a chain's history from a number on, or nil. A source that owes that may begin as late as latest.
func (k *Keeper) ask(from source, name format.Address, number, latest uint64, then func(*wire.Past)) {
	asked, q := wire.AskPast{Partition: name, From: number, Aside: max(k.chains.Aside(name, number), latest-number), Shared: from.shared}, new(question)
	q.answered = func(m *wire.Past) {
		q.answered = func(*wire.Past) {}
		if k.asked[asked] == q {
			delete(k.asked, asked)
		}
		then(m)
	}
	k.asked[asked] = q
	var wait time.Duration
	if k.h.Reach(from.NodeID) {
		wait = answerWithin
		k.h.SendNode(from.NodeID, &asked)
	}
	k.h.After(wait, func() { q.answered(nil) })
}

// OnPast takes a peer's answer. A gap takes even a late one, since a slow node may get no others.
func (k *Keeper) OnPast(m *wire.Past) {
	k.offer(m.Partition, blockOf(m))
	if q := k.asked[m.AskPast]; q != nil {
		q.answered(m)
	}
}

type pastAsked struct {
	by wire.NodeID
	wire.AskPast
}

// OnAskPast answers a peer that is owed, behind live traffic.
func (k *Keeper) OnAskPast(from wire.NodeID, m *wire.AskPast) {
	if m.Shared {
		forest := k.chains.Forest(m.Partition)
		k.h.SendNode(from, &wire.Past{AskPast: *m, Refs: codec.Encode(&forest)})
		return
	}
	k.chains.NextBlock(m.Partition, m.From, m.From+m.Aside-1, func(block *pack.Block) {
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
