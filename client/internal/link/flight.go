package link

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

const flightNotes = 256

// A Verdict is the end of one note's attempts. With no Err, it has a verified Receipt.
type Verdict struct {
	Receipt format.Receipt
	Err     error
	Doubt   bool // some attempt may have been admitted
}

// A flight is direct notes that travel together.
type flight struct {
	errand
	notes  []format.Note
	states []noteState
	left   int
	first  int // index of notes[0] for report
	report func(int, Verdict)
}

type noteState struct {
	tag     uint64 // part of the id's hash, to find the note quickly
	settled bool
	doubt   bool
}

func tagOf(id *format.NoteID) uint64 { return binary.LittleEndian.Uint64(id[24:]) }

// Post sends well-formed notes, and reports on each once. Again says that they
// may have been sent before. The function returned gives up on them.
func (p *Pool) Post(notes []format.Note, again bool, report func(int, Verdict)) (abort func(error)) {
	var skip Set
	if again {
		p.noteReposts(notes)
		skip = p.favourite()
	}
	var flights []*flight
	for first := 0; first < len(notes); {
		n := 0
		for size := 0; first+n < len(notes) && n < flightNotes && size < frameBytes; n++ {
			size += notes[first+n].Size()
		}
		f := &flight{notes: notes[first : first+n], states: make([]noteState, n), left: n, first: first, report: report}
		for i := range f.notes {
			f.states[i] = noteState{tag: tagOf(&f.notes[i].ID), doubt: again}
		}
		f.errand = errand{pool: p, task: f, prefer: None, skip: skip, hedged: true}
		f.start()
		flights, first = append(flights, f), first+n
	}
	return func(cause error) {
		for _, f := range flights {
			f.abort(cause)
		}
	}
}

func (f *flight) request(a *attempt) codec.Value {
	a.waiting = make([]int, 0, f.left)
	for i := range f.states {
		if !f.states[i].settled {
			a.waiting = append(a.waiting, i)
		}
	}
	// A copy, because the caller may reuse a settled note while a hedge still waits to be written.
	notes := make([]format.Note, len(a.waiting))
	for j, i := range a.waiting {
		notes[j] = f.notes[i]
	}
	return &wire.Send{Notes: notes}
}

// answer strikes a note off an attempt, and returns its index, or -1.
func (f *flight) answer(a *attempt, id *format.NoteID) int {
	tag := tagOf(id)
	for j, i := range a.waiting {
		if f.states[i].tag == tag && (f.states[i].settled || f.notes[i].ID == *id) {
			a.waiting[j] = a.waiting[0]
			a.waiting = a.waiting[1:]
			return i
		}
	}
	return -1
}

func (f *flight) hear(a *attempt, reply codec.Value) (over bool, err error) {
	if receipts, ok := reply.(*wire.Receipts); ok && len(receipts.Notes) > 0 {
		err = f.takeReceipts(a, receipts)
	} else {
		err = f.takeFailure(a, reply)
	}
	if f.left == 0 {
		f.end()
		if err == nil {
			f.learn(a)
		}
	}
	return len(a.waiting) == 0, err
}

func (f *flight) learn(winner *attempt) {
	f.pool.Served(winner.operator, time.Since(winner.sent))
	for _, a := range f.open {
		if a.sent.Before(winner.sent) {
			f.pool.outrun(a.operator, a.sent)
		}
	}
}

func (f *flight) takeReceipts(a *attempt, receipts *wire.Receipts) (failure error) {
	var proved *format.Hash
	for j := range receipts.Notes {
		saved := &receipts.Notes[j]
		i := f.answer(a, &saved.ID)
		if i < 0 || f.states[i].settled {
			continue
		}
		batch, err := saved.Path.Root(saved.ID)
		if err == nil && (proved == nil || batch != *proved) {
			err = receipts.Proof.VerifyBatch(f.pool.Network, batch)
			if err == nil {
				proved = new(batch)
			}
		}
		if err != nil {
			f.states[i].doubt, failure = true, err
			continue
		}
		f.settle(i, Verdict{Receipt: format.Receipt{Path: saved.Path, Proof: receipts.Proof}})
	}
	return failure
}

func (f *flight) takeFailure(a *attempt, reply codec.Value) error {
	problem, _ := reply.(*wire.Problem)
	var answered []int
	if notesIn(reply) == 0 {
		answered, a.waiting = a.waiting, nil
	} else {
		for j := range problem.Notes {
			answered = append(answered, f.answer(a, &problem.Notes[j]))
		}
	}
	for _, i := range answered {
		switch {
		case i < 0 || f.states[i].settled:
		case problem == nil || problem.Reason == wire.InDoubt:
			f.states[i].doubt = true
		case final(problem):
			f.fail(i, problem)
		}
	}
	return Failure(reply)
}

func (f *flight) settle(i int, verdict Verdict) {
	f.states[i].settled = true
	f.left--
	f.report(f.first+i, verdict)
}

// fail ends a note unsaved. It is refused only if every attempt was declined.
func (f *flight) fail(i int, cause error) {
	unanswered := slices.ContainsFunc(f.open, func(a *attempt) bool { return slices.Contains(a.waiting, i) })
	f.settle(i, Verdict{Err: cause, Doubt: f.states[i].doubt || unanswered || f.pool.wasReposted(f.notes[i].ID)})
}

func (f *flight) refusable() bool {
	return slices.ContainsFunc(f.states, func(s noteState) bool { return !s.settled && !s.doubt })
}

func (f *flight) giveUp(cause error) {
	for i := range f.states {
		if !f.states[i].settled {
			f.fail(i, cause)
		}
	}
}

// reposts remembers the notes sent again for as long as their first flight could still be refused.
type reposts struct {
	at      map[format.NoteID]time.Time
	sweepAt int
}

func (p *Pool) noteReposts(notes []format.Note) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r, now := &p.reposts, time.Now()
	if r.at == nil {
		r.at = map[format.NoteID]time.Time{}
	}
	if len(r.at) >= r.sweepAt {
		maps.DeleteFunc(r.at, func(_ format.NoteID, at time.Time) bool { return now.Sub(at) > 2*(p.Timeout+Grace) })
		r.sweepAt = 2*len(r.at) + 16
	}
	for i := range notes {
		r.at[notes[i].ID] = now
	}
}

func (p *Pool) wasReposted(id format.NoteID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, found := p.reposts.at[id]
	return found
}
