package tier

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A pass visits each chain that is due, in the order of their shards.
type pass struct {
	*Keeper
	began int64 // by the time of day
	found bool  // any chain that was due
	shard int   // the next to take the chains of
	left  []format.Address
	at    *visit // whose transitions are being read
	batch *batch
	tidy  []*visit // once the batch is stored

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
	}
	since := time.Duration(k.h.Clock()-int64(k.record.Passed)) * time.Millisecond
	return k.chains.KnowsDue() && (since >= every || since < 0)
}

// pass follows a check, so that nothing is dropped for a pack that has gone since it was written.
func (k *Keeper) pass() {
	if len(k.gone) > 0 {
		k.end()
		return
	}
	p := &pass{Keeper: k, began: k.h.Clock(), batch: new(batch)}
	p.measure(0)
	k.h.Background(p.step)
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
		p.flush(func() { p.h.Background(p.step) })
		return 0
	case p.at != nil:
		cost = p.read(p.at)
	case len(p.left) > 0:
		p.at, p.left = p.visit(p.left[0]), p.left[1:]
		cost = 8 * host.KeyCost // most are wallets, which no cache has
	case p.shard < p.h.Net.Shards:
		for ; len(p.left) == 0 && p.shard < p.h.Net.Shards; p.shard++ {
			p.left = p.chains.TakeDue(format.Shard(p.shard))
			p.found = p.found || len(p.left) > 0
		}
	default:
		p.flush(p.finish)
		return 0
	}
	p.h.Background(p.step)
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
		if len(p.gone)+len(p.suspects) > 0 {
			upTo, below = 0, 0
		}
		p.chains.Tidy(v.shard, v.name, upTo, reach, below, next)
	}, then)
}

func (p *pass) finish() {
	p.record.Passed = uint64(p.began)
	if p.found { // an idle node writes nothing
		p.h.Disk.Save(recordKey(), &p.record)
	}
	if !p.resting && len(p.owed) == 0 {
		p.unwritten = nil
	}
	p.end()
}
