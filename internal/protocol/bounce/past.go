package bounce

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A payment can come years after its chain has closed, and a bounce years after its payment. Both then need the archive.

// awaitsSearch reports whether the job now waits to learn if the first payment of its queue was consumed.
func (j *job) awaitsSearch(test chain.Test) bool {
	if test.Knows(j.queue[0].note) {
		return false
	}
	var ids []format.NoteID
	for _, at := range j.queue[:min(len(j.queue), chain.MaxUnknown)] {
		if !test.Knows(at.note) {
			ids = append(ids, at.note)
		}
	}
	j.chains.Search(j.shard, j.name, ids, format.TokenID{}, j.resume)
	return true
}

func (j *job) resume(problem *wire.Problem) {
	if problem != nil {
		j.retry()
	} else {
		j.step()
	}
}

// paidIn returns the transition of this chain whose salt a note's successor needs, or 0.
func paidIn(note *format.Note) uint64 {
	if !note.Stamp.IsBounce() || note.Stamp.Inherited() {
		return 0
	}
	paid, _, err := note.Bounced()
	if err != nil {
		return 0
	}
	return paid.Stamp.Number
}

func (j *job) hasRecalled(number uint64) bool {
	return j.recalled != nil && j.recalled.First() <= number && number <= j.recalled.Certificate.Number
}

// knowsSalt reports whether successor can take a note without waiting.
func (j *job) knowsSalt(note *format.Note) bool {
	number := paidIn(note)
	if number == 0 {
		return true
	}
	dropped, _, _ := j.chains.Tiers(j.name)
	return number > dropped || j.hasRecalled(number)
}

func (j *job) recallSalt(note *format.Note) {
	j.chains.Recall(j.shard, j.name, paidIn(note), format.TokenID{}, func(block *pack.Block, problem *wire.Problem) {
		j.recalled = block
		j.resume(problem)
	})
}

func (j *job) saltOf(number uint64) format.Salt {
	if j.hasRecalled(number) {
		return j.recalled.From(number).Transitions[0].Public().Salt
	}
	public, _, _ := format.SplitChange(j.chains.Change(j.name, number)) // its voters have read it
	return public.Salt
}
