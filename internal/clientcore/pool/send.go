package pool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A batch takes no further note past either of these.
const (
	batchNotes = retry.FullBatch
	batchBytes = 1 << 20
)

// A Verdict is the end of one note's attempts. With no Err, it has a verified Receipt.
type Verdict struct {
	Receipt format.Receipt
	Err     error
	Doubt   bool // some attempt may have been admitted
}

// A Posting is the notes of one Post.
type Posting struct {
	notes  []format.Note
	states []posted
	report func(int, Verdict)
}

// posted is the state of one note. It may be refused only if open is 0 and doubt is false.
type posted struct {
	*Posting
	index   int
	batch   *sendBatch
	tag     uint64 // part of the id's hash, to find the note quickly
	open    int    // attempts that have not answered it
	doubt   bool   // one that did may have admitted it
	settled bool
}

func (n *posted) note() *format.Note { return &n.notes[n.index] }

func tagOf(id *format.NoteID) uint64 { return binary.LittleEndian.Uint64(id[24:]) }

// A sendBatch is direct notes that travel together.
type sendBatch struct {
	retrier
	notes    []*posted
	left     int // that are not settled
	bytes    int
	guessed  bool // as in a wire.Send
	attempts []sending
}

// A sending is an attempt, with the notes that it has not answered.
type sending struct {
	*Attempt
	waiting []*posted
}

// Post sends well-formed notes, and reports on each once. Again says that they may have been sent before.
func (p *Pool) Post(notes []format.Note, again bool, report func(int, Verdict)) *Posting {
	return p.PostSend(wire.Send{Notes: notes}, again, report)
}

// PostSend is Post for notes whose dates may be guessed, or whose answers are awaited.
func (p *Pool) PostSend(send wire.Send, again bool, report func(int, Verdict)) *Posting {
	notes := send.Notes
	p.orders = p.orders || send.Awaited
	if send.Awaited && p.resting() { // it fares as in a new visit, or it would end as busy without a try
		p.crowd = crowd{}
	}
	var skip set
	if again {
		p.noteReposts(notes)
		skip = p.favourite()
	}
	posting := &Posting{notes: notes, states: make([]posted, len(notes)), report: report}
	for i := 0; i < len(notes); {
		b := &sendBatch{notes: make([]*posted, 0, min(len(notes)-i, batchNotes)), guessed: send.Guessed}
		b.retrier = retrier{pool: p, task: b, kind: retry.Notes, prefer: None, skip: skip, awaited: send.Awaited}
		for ; i < len(notes) && b.left < batchNotes && b.bytes < batchBytes; i++ {
			posting.states[i] = posted{Posting: posting, index: i, tag: tagOf(&notes[i].ID), doubt: again}
			b.add(&posting.states[i])
		}
		b.start()
	}
	return posting
}

// Abort ends the notes that have not been reported.
func (posting *Posting) Abort(cause error) {
	for i := range posting.states {
		posting.states[i].fail(cause)
	}
}

// favourite returns the operator that a new request would go to.
func (p *Pool) favourite() set {
	if p.closed || len(p.operators) == 1 {
		return 0
	}
	o := p.choose(None, 0)
	if o == nil {
		return 0
	}
	return 1 << o.number
}

func (b *sendBatch) add(n *posted) {
	n.batch = b
	b.notes = append(b.notes, n)
	b.left++
	b.bytes += n.note().Size()
}

// absorb joins two batches that waited at a gate. They end at the earlier deadline, so those must be close.
func (b *sendBatch) absorb(t task, size int) bool {
	other := t.(*sendBatch)
	fits := b.left+other.left <= min(size, batchNotes) && b.bytes+other.bytes <= batchBytes
	idle := len(b.open)+len(other.open) == 0
	if !fits || !idle || b.guessed != other.guessed || b.awaited != other.awaited || b.began.Sub(other.began).Abs() > b.pool.Timeout/10 {
		return false
	}
	for _, n := range other.notes {
		if !n.settled {
			b.add(n)
		}
	}
	if other.began.Before(b.began) {
		b.began = other.began
	}
	other.end()
	return true
}

func (b *sendBatch) request() (codec.Value, func(*Attempt)) {
	b.notes = slices.DeleteFunc(b.notes, func(n *posted) bool { return n.settled })
	// A copy, because the caller may reuse a settled note while a hedge still waits to be written.
	notes := make([]format.Note, len(b.notes))
	for i, n := range b.notes {
		notes[i] = *n.note()
	}
	return &wire.Send{Notes: notes, Guessed: b.guessed, Awaited: b.awaited}, b.sent
}

func (b *sendBatch) sent(a *Attempt) {
	for _, n := range b.notes {
		n.open++
	}
	b.attempts = append(b.attempts, sending{a, slices.Clone(b.notes)})
}

// strike takes a note off an attempt. It returns nil if the attempt does not wait for it.
func (s *sending) strike(id *format.NoteID) *posted {
	tag := tagOf(id)
	for i, n := range s.waiting {
		if n.tag == tag && (n.settled || n.note().ID == *id) {
			s.waiting[i] = s.waiting[0]
			s.waiting = s.waiting[1:]
			n.open--
			return n
		}
	}
	return nil
}

func (b *sendBatch) take(a *Attempt, answer Answer) {
	at := slices.IndexFunc(b.attempts, func(s sending) bool { return s.Attempt == a })
	s := &b.attempts[at]
	problem, _ := answer.Reply.(*wire.Problem)
	if receipts, ok := answer.Reply.(*wire.Receipts); ok {
		b.takeReceipts(s, receipts)
	} else if problem != nil {
		for i := range problem.Notes {
			s.strike(&problem.Notes[i]).turnedDown(problem, answer.Action)
		}
	}
	if a.left > 0 {
		return
	}
	if problem != nil && len(problem.Notes) > 0 {
		problem = nil // it is not about the rest, which will get no answer
	}
	for _, n := range s.waiting {
		n.open--
		n.turnedDown(problem, answer.Action)
	}
	b.attempts = slices.Delete(b.attempts, at, at+1)
}

func (b *sendBatch) takeReceipts(s *sending, receipts *wire.Receipts) {
	for i := range receipts.Notes {
		saved := &receipts.Notes[i]
		if n := s.strike(&saved.ID); n != nil {
			n.settle(Verdict{Receipt: format.Receipt{Path: saved.Path, Proof: receipts.Proof}})
		}
	}
	if !b.done {
		return
	}
	// An operator that lost to a hedge is shunned, unless it has saved something since it was asked.
	for _, loser := range b.open {
		if loser.Sent.Before(s.Sent) && loser.gate().served.Before(loser.Sent) {
			loser.conn.owner.shun(2 * time.Second)
		}
	}
}

// turnedDown takes an attempt's failure, which is nil if no answer came. n may be nil.
func (n *posted) turnedDown(problem *wire.Problem, action retry.Action) {
	switch {
	case n == nil:
	case problem == nil || problem.Reason == wire.InDoubt:
		n.doubt = true
	case action == retry.Stop && (problem.Reason == wire.Behind || saysBusy(problem)):
		n.fail(fmt.Errorf("%w: %w", ErrBusy, problem))
	case action == retry.Stop:
		n.fail(problem)
	}
}

func (n *posted) settle(verdict Verdict) {
	if n.settled {
		return
	}
	n.settled = true
	n.batch.left--
	if n.batch.left == 0 {
		n.batch.end()
	}
	n.report(n.index, verdict)
}

// fail ends a note unsaved. It is refused only if every attempt was declined.
func (n *posted) fail(cause error) {
	if !n.settled {
		_, reposted := n.batch.pool.reposts.at[n.note().ID]
		doubt := n.doubt || n.open > 0 || reposted
		if !doubt {
			cause = WhyRefused(cause)
		}
		n.settle(Verdict{Err: cause, Doubt: doubt})
	}
}

func (b *sendBatch) refusable() bool {
	return slices.ContainsFunc(b.notes, func(n *posted) bool { return !n.settled && !n.doubt })
}

func (b *sendBatch) abandon(cause error) {
	for _, n := range b.notes {
		n.fail(cause)
	}
}

// reposts remembers the notes sent again for as long as their first batch could still be refused.
type reposts struct {
	at      map[format.NoteID]time.Time
	sweepAt int
}

func (p *Pool) noteReposts(notes []format.Note) {
	r := &p.reposts
	if r.at == nil {
		r.at = map[format.NoteID]time.Time{}
	}
	if len(r.at) >= r.sweepAt {
		maps.DeleteFunc(r.at, func(_ format.NoteID, at time.Time) bool { return p.since(at) > 2*(p.Timeout+Grace) })
		r.sweepAt = 2*len(r.at) + 16
	}
	for i := range notes {
		r.at[notes[i].ID] = p.Now
	}
}

// CheckReply verifies the receipts in a reply. It needs no state, so a driver
// runs it outside the pool's turn, and passes the result to Heard.
func CheckReply(net *format.Network, reply codec.Value) error {
	receipts, ok := reply.(*wire.Receipts)
	if !ok {
		return nil
	}
	if len(receipts.Notes) == 0 {
		return errors.New("it sent receipts for no notes")
	}
	var proved format.Hash
	for i := range receipts.Notes {
		saved := &receipts.Notes[i]
		batch, err := saved.Path.Root(saved.ID)
		if err == nil && (i == 0 || batch != proved) {
			err = receipts.Proof.VerifyBatch(net, batch)
		}
		if err != nil {
			return err
		}
		proved = batch
	}
	return nil
}
