package lane

import (
	"math/bits"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A reader that waits needs to know when a run is on a majority. To ask takes a round trip after the run has come, and eight messages for each
// reader. So a replica that stores a batch says so to the peers that listen, and they know it as soon as its writer does.
//
// The news names the batch by a digest of its positions, and of the epochs that its sender knows in their shards. So it counts only between
// replicas that know the same lives of all five, just as their answers to a survey would. Any others fall back on surveys.

// newsLasts is how long a batch is remembered, and so how long one that never came has readers survey.
const newsLasts = time.Second

// news is what this node has heard of the latest batches.
type news struct {
	of     map[format.Hash]*holding
	order  []*holding
	missed int // batches that a majority holds, and this node does not
}

// A holding is who has stored one batch.
type holding struct {
	name    format.Hash
	since   time.Duration
	holders uint64 // a bit for each operator
	ends    []end  // from when this node holds it, until a majority does
	missed  bool
}

type end struct {
	lane   *lane
	seq    uint64
	epochs format.Epochs
}

// A waiter is a reader that waits for the news of an entry.
type waiter struct {
	seq  uint64
	done func(ok bool)
}

// Listen has the peers tell this node of what they store. It reports whether, for all that they have told, a replica holds what a majority does.
func (l *Lanes) Listen(s *host.Replica) (inStep bool) {
	l.h.Listen()
	l.forgetOldNews()
	return l.news.missed == 0 && l.Space < Critical && !l.h.LacksRuns() && l.h.IsTold(s)
}

// AwaitStable calls done once an entry is Stable, or else after a Barrier.
func (l *Lanes) AwaitStable(s *host.Replica, p format.Position, done func(ok bool)) {
	if !l.Listen(s) {
		l.Barrier(s, done)
		return
	}
	ln, w := l.of(s).lane(p.Lane), &waiter{p.Seq, done}
	ln.waiters = append(ln.waiters, w)
	l.h.After(pullDelay+2*l.h.Pace(s), func() { // the others may never have had the entry
		if i := slices.Index(ln.waiters, w); i >= 0 {
			ln.waiters = slices.Delete(ln.waiters, i, i+1)
			l.Barrier(s, done)
		}
	})
}

// tell passes on that this node holds a batch, once this round is durable.
func (l *Lanes) tell(c *confirmation) {
	var m *wire.Stored
	l.h.Listeners(c.shards[0], func(node wire.NodeID) { // a batch's shards have the same nodes
		if m == nil {
			m = &wire.Stored{Batch: l.nameOf(c)}
		}
		l.h.SendNode(node, m)
	})
	if !l.h.Listening() {
		return
	}
	if m == nil {
		m = &wire.Stored{Batch: l.nameOf(c)}
	}
	k := l.holding(m.Batch)
	k.holders |= 1 << l.h.Self.Operator // which is durable by the time that a page leaves
	k.ends = make([]end, len(c.shards))
	for i, s := range c.shards {
		k.ends[i] = end{l.of(s).lane(c.ends[i].Lane), c.ends[i].Seq, s.Epochs()}
	}
	l.setMissed(k, false)
	if l.onMajority(k) {
		l.h.After(0, func() { l.settle(k) }) // a reader may write to the lanes, which are in use
	}
}

func (l *Lanes) nameOf(c *confirmation) format.Hash {
	return l.h.Net.Digest("stored", func(coder *codec.Coder) {
		c.root.Code(coder)
		for i, s := range c.shards {
			epochs := s.Epochs()
			codec.Uint(coder, &s.ID)
			c.ends[i].Position.Code(coder)
			epochs.Code(coder)
		}
	})
}

// OnStored counts a peer's word that it holds a batch.
func (l *Lanes) OnStored(from wire.NodeID, m *wire.Stored) {
	if !l.h.Others(from.Operator) || !l.h.Listening() {
		return
	}
	k := l.holding(m.Batch)
	k.holders |= 1 << from.Operator
	switch {
	case !l.onMajority(k):
	case k.holders>>l.h.Self.Operator&1 == 1:
		l.settle(k)
	case !k.missed:
		l.setMissed(k, true)
		l.OnMissed()
	}
}

func (l *Lanes) onMajority(k *holding) bool { return bits.OnesCount64(k.holders) >= l.h.Net.Majority() }

// settle makes a batch's entries Stable, in the shards where no holder has since begun a new life.
func (l *Lanes) settle(k *holding) {
	ends := k.ends
	k.ends = nil
	var woken []*waiter
	for _, e := range ends {
		ln := e.lane
		if !ln.shard.Current() || !slices.Equal(e.epochs, ln.shard.Epochs()) {
			continue
		}
		ln.stable = max(ln.stable, e.seq)
		ln.waiters = slices.DeleteFunc(ln.waiters, func(w *waiter) bool {
			if w.seq <= ln.stable {
				woken = append(woken, w)
			}
			return w.seq <= ln.stable
		})
	}
	for _, w := range woken {
		w.done(true)
	}
}

func (l *Lanes) holding(name format.Hash) *holding {
	l.forgetOldNews()
	k := l.news.of[name]
	if k == nil {
		k = &holding{name: name, since: l.h.Now}
		l.news.of[name], l.news.order = k, append(l.news.order, k)
	}
	return k
}

func (l *Lanes) forgetOldNews() {
	for n := &l.news; len(n.order) > 0 && l.h.Now-n.order[0].since >= newsLasts; {
		l.setMissed(n.order[0], false)
		delete(n.of, n.order[0].name)
		n.order[0], n.order = nil, n.order[1:]
	}
}

func (l *Lanes) setMissed(k *holding, missed bool) {
	switch {
	case missed && !k.missed:
		l.news.missed++
	case k.missed && !missed:
		l.news.missed--
	}
	k.missed = missed
}
