package lane

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	resendAfter = time.Second // a peer that has passed a batch without signing is most likely fetching what came before it
	lookEvery   = resendAfter / 4
	maxUnsigned = 1024
)

// A batch is an Append that waits for a majority.
type batch struct {
	wire.Append
	route   []wire.NodeID
	shards  []*host.Replica // by run or repeat
	callers []host.Caller   // by note
	bytes   int
	began   time.Duration
	tree    format.Tree
	held    []*wire.Held // by operator
}

// add returns the batch's own copy of the run.
func (b *batch) add(run format.Run, s *host.Replica, callers []host.Caller) *format.Run {
	b.Runs, b.shards = append(b.Runs, run), append(b.shards, s)
	b.callers, b.bytes = append(b.callers, callers...), b.bytes+run.Size()
	return &b.Runs[len(b.Runs)-1]
}

func (b *batch) addRepeat(r wire.Repeat, s *host.Replica, caller host.Caller) {
	b.Repeats, b.shards, b.callers = append(b.Repeats, r), append(b.shards, s), append(b.callers, caller)
}

func (b *batch) full() bool {
	return b.bytes >= maxBatchBytes || len(b.callers) > wire.MaxSendNotes-format.MaxRun
}

// counts reports whether an operator has acknowledged the batch, in its newest life in every shard.
func (b *batch) counts(operator uint8) bool {
	m := b.held[operator]
	for i, s := range b.shards {
		if m == nil || m.Epochs[i][operator] < s.Epochs()[operator] && !objects(m, i) {
			return false
		}
	}
	return true
}

func (l *Lanes) send(b *batch, began time.Duration) {
	b.ID, b.tree, b.held = l.h.Nonce(), b.Tree(), make([]*wire.Held, l.h.Operators())
	b.Root, b.Salt = b.tree.Root(), l.h.Salt()
	l.batches[b.ID] = b
	l.offer(b, func(wire.NodeID) bool { return true })
	l.OnAppend(l.h.Self, &b.Append) // its own signature waits for this round, like any other mail
	b.began = began
	id, offered := b.ID, l.h.Now // the timer must not keep the notes alive
	var look func()
	look = func() {
		b := l.batches[id]
		switch {
		case b == nil:
		case l.h.Hopeless(b.shards[0], began):
			l.doubt(b)
		case !l.leaveIfStuck(b):
			if l.h.Now-offered >= resendAfter {
				l.offer(b, func(node wire.NodeID) bool { return l.h.Passed(node, offered) })
				offered = l.h.Now
			}
			l.h.After(min(lookEvery, began+wire.DoubtAfter-l.h.Now), look)
		}
	}
	l.h.After(min(2*lookEvery, began+wire.DoubtAfter-l.h.Now), look)
}

func (l *Lanes) offer(b *batch, wanted func(wire.NodeID) bool) {
	for _, node := range b.route {
		if l.h.Others(node.Operator) && !b.counts(node.Operator) && wanted(node) && l.h.Offer(b.shards[0], node) {
			l.h.SendAhead(node, wire.Message{Body: &b.Append})
		}
	}
}

// A confirmation is an Append that this node will sign once it holds all the runs.
type confirmation struct {
	from   wire.NodeID
	id     uint64
	root   format.Hash
	shards []*host.Replica
	ends   []wire.Repeat // a run's has no id
	held   int           // of the runs, from the first
}

// OnAppend stores the runs that come next in their lanes, and signs for the batch if it holds them all.
func (l *Lanes) OnAppend(from wire.NodeID, m *wire.Append) {
	if len(m.Repeats) > 0 {
		l.onRepeats(from, m)
		return
	}
	l.salts[from] = m.Salt
	l.traffic.add(l.h.Now, len(m.Runs))
	c, lagging := &l.confirming, l.h.Lagging()
	*c = confirmation{from: from, id: m.ID, root: m.Root, shards: c.shards[:0], ends: c.ends[:0]}
	for i := range m.Runs {
		r := &m.Runs[i]
		s, epoch := l.h.ShardOf(r.Mailbox()), m.EpochOf(r)
		if !s.Current() || r.Lane.Operator != from.Operator || epoch < s.Epochs()[from.Operator] {
			continue
		}
		s.LearnEpoch(from.Operator, epoch)
		c.shards, c.ends = append(c.shards, s), append(c.ends, wire.Repeat{Position: r.Position, Mailbox: r.Mailbox()})
		ln := l.of(s).lane(r.Lane)
		ln.epoch = epoch
		switch {
		case r.Seq <= ln.length:
		case l.Space >= Critical:
			l.LeaveOut(s)
		case r.Seq == ln.length+1:
			l.addNew(ln, r)
			if lagging { // so one peer's mail may be far ahead of another's
				l.mix(ln.shard)
			}
			l.addEarly(ln)
			l.checkBarriers(ln.shard)
		default:
			l.keep(ln, r)
			ln.wanted, ln.source = max(ln.wanted, r.Seq), from
			l.storeEarly(ln, 2*r.Size()) // so that a busy lane comes to an end
			l.h.Missed(s, 1)
			l.pullPages(ln, 1)
		}
	}
	if len(c.shards) == len(m.Runs) {
		l.confirmSoon(c)
	}
}

func (l *Lanes) addNew(ln *lane, r *format.Run) {
	l.add(ln, r)
	for i := range r.Notes {
		l.remember(r.Notes[i].ID, r.Position)
	}
}

// confirmSoon signs for a batch now, or once its gaps are repaired. It does not keep c.
func (l *Lanes) confirmSoon(c *confirmation) {
	if !l.confirm(c) {
		kept := *c
		kept.shards, kept.ends = slices.Clone(c.shards), slices.Clone(c.ends)
		l.unsigned = append(l.unsigned[max(0, len(l.unsigned)-maxUnsigned):], &kept)
	}
}

func (l *Lanes) confirm(c *confirmation) bool {
	for ; c.held < len(c.shards); c.held++ {
		if s := c.shards[c.held]; !s.Current() || !l.Holds(s, c.ends[c.held].Position) {
			return false
		}
	}
	if slices.ContainsFunc(c.shards, func(s *host.Replica) bool { return !s.Current() || l.h.Unjudged(s, c.from) }) {
		return false
	}
	m := &wire.Held{ID: c.id, Root: c.root, Epochs: make([]format.Epochs, len(c.shards))}
	for i, s := range c.shards {
		m.Epochs[i] = l.epochsFor(s, &c.ends[i])
	}
	l.h.Attest(&m.Attestation, nil, format.HeldStatement(l.h.Net, c.root))
	l.h.SendNode(c.from, m)
	l.tell(c)
	return true
}

// OnHeld counts an acknowledgment, and hands out the receipts once a majority has signed.
func (l *Lanes) OnHeld(from wire.NodeID, m *wire.Held) {
	b := l.batches[m.ID]
	if b == nil || m.Root != b.Root || len(m.Epochs) != len(b.shards) {
		return
	}
	b.held[from.Operator] = m
	for i, s := range b.shards {
		if s.Erased() {
			return
		}
		s.LearnEpochs(from.Operator, m.Epochs[i])
	}
	var proof format.Proof
	for operator := range l.h.Operators() {
		if b.counts(operator) {
			proof = append(proof, b.held[operator].Attestation)
		}
	}
	if len(proof) < l.h.Net.Majority() {
		return
	}
	if !l.h.Coherent(proof, func() format.Hash { return format.HeldStatement(l.h.Net, b.Root) }) {
		l.doubt(b)
		return
	}
	l.giveReceipts(b, proof)
}

// giveReceipts answers each caller once. Most have a single note, so the replies share their memory.
func (l *Lanes) giveReceipts(b *batch, proof format.Proof) {
	for _, caller := range b.callers {
		l.receiving[caller] = receiver{notes: l.receiving[caller].notes + 1}
	}
	replies, saved := make([]wire.Receipts, len(l.receiving)), make([]wire.Saved, len(b.callers))
	var siblings []byte
	objected := b.objected()
	l.finish(b, func(i int, caller host.Caller, id format.NoteID) {
		if objected[i] {
			l.h.ReplyNow(caller, tooLate(id))
			return
		}
		to := l.receiving[caller]
		if to.reply == nil {
			to.reply, replies = &replies[0], replies[1:]
			to.reply.Proof, to.reply.Notes, saved = proof, saved[:0:to.notes], saved[to.notes:]
			l.receiving[caller] = to
			l.h.ReplyNow(caller, to.reply)
		}
		var path format.Path
		if caller.IsClient() { // nobody checks an output's receipt
			path, siblings = b.tree.PathIn(siblings, i)
		}
		to.reply.Notes = append(to.reply.Notes, wire.Saved{ID: id, Path: path})
	})
	clear(l.receiving)
}

// A receiver is one caller's part of a batch.
type receiver struct {
	notes int
	reply *wire.Receipts
}

func (l *Lanes) doubt(b *batch) {
	replies := map[host.Caller]*wire.Problem{}
	l.finish(b, func(_ int, caller host.Caller, id format.NoteID) {
		if replies[caller] == nil {
			replies[caller] = wire.Problemf(wire.InDoubt, "the note was admitted, but no majority confirmed it in time")
			l.h.ReplyNow(caller, replies[caller])
		}
		replies[caller].Notes = append(replies[caller].Notes, id)
	})
}

// finish forgets a batch, after visiting each of its notes.
func (l *Lanes) finish(b *batch, visit func(i int, caller host.Caller, id format.NoteID)) {
	i := 0
	for _, r := range b.Runs {
		for j := range r.Notes {
			visit(i, b.callers[i], r.Notes[j].ID)
			i++
		}
	}
	for j := range b.Repeats {
		visit(j, b.callers[j], b.Repeats[j].ID)
	}
	delete(l.batches, b.ID)
	l.load -= b.bytes
}
