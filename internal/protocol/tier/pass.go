package tier

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A pass visits each chain that is due, in the order of their shards. It is spread over the window.
type pass struct {
	*Keeper
	began int64 // by the time of day
	found bool  // any chain that was due
	left  []chain.Due
	at    *visit // whose transitions are being read
	batch *batch
	tidy  []*visit // once the batch is stored

	// What is still to do: transitions to read, and chains to tidy.
	unread, untidied int

	limit    int   // bytes, of the batch
	borrowed int64 // bytes that it has written beyond the spare room
	resting  bool  // it writes no more, and only drops
}

// A visit is one chain's turn.
type visit struct {
	shard *host.Replica
	name  format.Address
	was   uint64    // archived before this pass
	reach pack.Rank // of that
	next  uint64    // to read
	goal  uint64
	part  int // in the batch, or -1
}

func (k *Keeper) hurried() bool { return k.lanes.Space != lane.Roomy || k.cramped }

func (k *Keeper) passDue() bool {
	every := k.h.Tiers.Window
	if k.hurried() || k.unwritten != nil {
		every = k.pause()
	} else if k.h.AtPeak() {
		return false
	}
	since := k.sincePass()
	return k.chains.KnowsDue() && (since >= every || since < 0)
}

func (k *Keeper) sincePass() time.Duration {
	return time.Duration(k.h.Clock()-int64(k.record.Passed)) * time.Millisecond
}

// pass follows a check, so that nothing is dropped for a pack that has gone since it was written.
func (k *Keeper) pass() {
	if len(k.gone) > 0 {
		k.end()
		return
	}
	p := &pass{Keeper: k, began: k.h.Clock(), batch: new(batch)}
	p.measure(0)
	k.queue = k.spread(p.costLeft).Background
	list := k.chains.TakeDue()
	k.h.Tiers.Beside(func() { p.left = list() }, func() {
		p.found, p.untidied = len(p.left) > 0, len(p.left)
		for _, due := range p.left {
			p.unread += int(due.New)
		}
		k.queue(p.step)
	})
}

// spread paces a pass that begins now. The time by which it is late counts as spent, or a node that restarts often
// would never end one. But what a peak has put off gets more time, or it would all come at once when the peak ends.
func (k *Keeper) spread(left func() int) *host.Spread {
	window := k.h.Tiers.Window
	late := max(k.sincePass()-window, 0)
	putOff := min(late, k.h.PeakTime()-k.peakTime, k.h.UsualSpan())
	k.peakTime = k.h.PeakTime()
	return &host.Spread{Host: k.h, Began: k.h.Now - late + putOff, Period: window + putOff/2, Left: left}
}

// What a chain costs a pass. Most are wallets, which no cache has.
const (
	visitCost      = 8 * host.KeyCost
	tidyCost       = 24 * host.KeyCost
	transitionCost = 3 * host.KeyCost // to read one, and to drop one of the window before
)

// pressed reports whether the disk is low or the archive needs care. The keeper does one thing at a time, so it
// then takes no rests.
func (k *Keeper) pressed() bool {
	doubts := !k.checked || k.glance.alarms || len(k.gone)+len(k.suspects) > 0
	return doubts || k.hurried() || k.mendDue() || k.surveyDue()
}

func (p *pass) costLeft() int {
	if p.pressed() {
		return 0
	}
	return len(p.left)*visitCost + p.untidied*tidyCost + max(p.unread, 0)*transitionCost
}

// measure fits the next pack to the room, after one of so many bytes. A store gives room back only some seconds after a drop.
// So a pass that has used up its loan leaves the rest to the next.
func (p *pass) measure(written int) {
	room, full := p.h.Tiers.Room(), int64(p.h.Tiers.PackBytes)
	if room.Spare < room.Loan {
		p.borrowed += int64(written)
	}
	p.cramped = room.Spare < max(2*full, 4*room.Loan)
	p.resting = p.borrowed > 0 && p.borrowed >= room.Loan
	p.limit = int(min(full, max(room.Spare-room.Loan, room.Loan-p.borrowed, 1)))
}

func (p *pass) step() (cost int) {
	switch {
	case p.batch.bytes >= p.limit:
		p.flush(func() { p.queue(p.step) })
		return 0
	case p.at != nil:
		cost = p.read(p.at)
	case len(p.left) > 0:
		due := p.left[0]
		p.at, p.left, cost = p.visit(due.Name), p.left[1:], visitCost
		p.unread -= int(due.New)
		if p.at == nil {
			p.untidied--
		} else {
			p.unread += int(p.at.goal - p.at.was)
		}
	default:
		p.flush(p.finish)
		return 0
	}
	p.queue(p.step)
	return cost
}

func (p *pass) visit(name format.Address) *visit {
	s := p.h.ShardOf(name)
	if s == nil || p.chains.AwaitsRefill(s, name) {
		return nil
	}
	_, archived, committed := p.chains.Tiers(name)
	v := &visit{shard: s, name: name, was: archived, reach: p.chains.Forest(name).Reach(), next: archived + 1, goal: committed, part: -1}
	if committed-archived < p.h.Tiers.Run && !p.chains.Outlived(s, name) {
		v.goal = archived
	}
	if v.goal == 0 { // its shard has been away, and is not back yet
		return nil
	}
	return v
}

// read adds a chain's next block to the batch, or ends its visit.
func (p *pass) read(v *visit) (cost int) {
	if v.next > v.goal || p.resting || v.shard.Erased() {
		p.at, p.tidy = nil, append(p.tidy, v)
		return 0
	}
	if v.part < 0 {
		v.part = p.batch.open(v.shard, v.name, p.chains.Forest(v.name))
	}
	block := p.chains.HotBlock(v.name, v.next)
	p.batch.add(v.part, block)
	p.unread -= len(block.Transitions)
	v.next = block.Certificate.Number + 1
	return block.Size() + len(block.Transitions)*host.KeyCost
}

// flush stores the batch, and tidies the chains whose visits have ended. It tries until that works, unless the disk
// is low: what is archived already must then be dropped, since that may be what makes room for the batch.
func (p *pass) flush(then func()) {
	if len(p.batch.parts) == 0 {
		p.tidyUp(then)
		return
	}
	p.store(p.batch, func(err error) {
		p.measure(p.batch.bytes)
		if err != nil && !p.hurried() {
			p.h.After(p.pause(), func() { p.flush(then) })
			return
		}
		p.batch, p.resting = new(batch), p.resting || err != nil
		if p.at != nil {
			p.at.part = -1
		}
		p.tidyUp(then)
	})
}

// tidyUp leaves the store a window's worth of what is archived, unless the disk is low.
func (p *pass) tidyUp(then func()) {
	visits, old := p.tidy, pack.RankAt(p.began-p.h.Tiers.Window.Milliseconds())
	p.tidy = nil
	if p.at != nil && p.hurried() {
		visits = append(visits, p.at)
	}
	p.each(len(visits), func(i int, next func()) {
		v := visits[i]
		upTo, reach, below := v.was, v.reach, old
		if p.hurried() {
			upTo, reach = v.next-1, p.chains.Forest(v.name).Reach()
		}
		if _, archived, _ := p.chains.Tiers(v.name); archived < v.goal { // to prune its ids would read all the rest
			below = 0
		}
		if p.glance.alarms || len(p.gone)+len(p.suspects) > 0 { // the check before a long pass is old by now
			upTo, below = 0, 0
		}
		if v != p.at {
			p.untidied--
		}
		p.chains.Tidy(v.shard, v.name, upTo, reach, below, p.queue, next)
	}, then)
}

func (p *pass) finish() {
	p.record.Passed, p.queue = uint64(p.began), p.h.Background
	if p.found { // an idle node writes nothing
		p.h.Disk.Save(recordKey(), &p.record)
	}
	if !p.resting && len(p.owed) == 0 {
		p.unwritten = nil
	}
	p.end()
}
