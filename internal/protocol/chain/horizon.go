package chain

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// What is pruned never reads as empty. Below a chain's horizon, an id that its spent set lacks is unknown, until
// the archive has been searched for it. Whoever would serve it, consume it, send it back or answer about it must wait for that.
// Only a voter does not: the owner of the term has searched, and one archive's outage must stop no other's write.

const (
	// MaxUnknown is how many ids a caller should gather for one search.
	MaxUnknown = format.MaxConsumed

	maxVerdicts = 8 * MaxUnknown
	searchAgain = 2 * time.Second // for a sweep, after a failure
)

// A verdict is what the archive said of an id. It is about committed transitions, and so stays true.
type verdict struct {
	spent   bool
	through uint64 // the last transition that was searched
}

type noteOf struct {
	chain format.Address
	id    format.NoteID
}

type verdicts = simplelru.LRU[noteOf, verdict]

func newVerdicts() *verdicts {
	known, _ := simplelru.NewLRU[noteOf, verdict](maxVerdicts, nil) // fails only for a size below 1
	return known
}

// A Test says whether a committed transition of a chain consumed a note. If that is not known, Search finds out.
type Test func(format.NoteID) (consumed, known bool)

// Knows reports whether the test has an answer.
func (t Test) Knows(id format.NoteID) bool {
	_, known := t(id)
	return known
}

// Surely reports whether a note is known to be consumed. Its false means nothing by itself.
func (t Test) Surely(id format.NoteID) bool {
	consumed, _ := t(id)
	return consumed
}

// consumed is the chain's Test.
func (c *chain) consumed(id format.NoteID) (consumed, known bool) {
	if c.spentSet().Has(id, c.committed()) {
		return true, true
	}
	return c.pruned(id)
}

// pruned is the Test for the ids that the spent set has forgotten.
func (c *chain) pruned(id format.NoteID) (consumed, known bool) {
	if pack.RankOf(id) < c.Gap.Horizon {
		return false, false
	}
	if pack.RankOf(id) >= c.Cold.Horizon {
		return false, true
	}
	v, found := c.verdicts.Get(noteOf{c.name, id})
	return v.spent, found && (v.spent || v.through >= c.Cold.Searched)
}

// Search looks for ids in a chain's archive, at a token's expense. If then gets no problem, a Test knows them, unless more was pruned meanwhile.
func (cs *Chains) Search(s *host.Replica, name format.Address, ids []format.NoteID, token format.TokenID, then func(*wire.Problem)) {
	if below := cs.peek(name).Gap.Horizon; slices.ContainsFunc(ids, func(id format.NoteID) bool { return pack.RankOf(id) < below }) {
		then(host.NotReady())
		return
	}
	var spent map[format.NoteID]bool
	var through uint64
	cs.search(s, name, token, func(r *pack.Reading, f pack.Forest) (err error) {
		spent, err = r.Spent(f, ids)
		through = f.Last()
		return err
	}, func() {
		for _, id := range ids {
			cs.verdicts.Add(noteOf{name, id}, verdict{spent[id], through})
		}
	}, then)
}

// Fate gives then the answer of a Test, after a Search if it needs one, or else why there is none.
func (cs *Chains) Fate(s *host.Replica, name format.Address, id format.NoteID, token format.TokenID, then func(consumed bool, problem *wire.Problem)) {
	if consumed, known := cs.Consumed(s, name)(id); known {
		then(consumed, nil)
		return
	}
	cs.Search(s, name, []format.NoteID{id}, token, func(problem *wire.Problem) {
		var consumed, known bool
		if problem == nil {
			consumed, known = cs.Consumed(s, name)(id)
			if !known {
				problem = unreadable()
			}
		}
		then(consumed, problem)
	})
}

// spendsPruned is the owner's check of a transition's ids against the archive. It returns why the transition
// is declined, or else reports whether the queue waits for a search.
func (c *chain) spendsPruned(q *call) (problem *wire.Problem, waits bool) {
	if c.horizon() == 0 {
		return nil, false
	}
	var spent, unknown []format.NoteID
	for _, id := range q.t.Consumed {
		if consumed, known := c.pruned(id); consumed {
			spent = append(spent, id)
		} else if !known {
			unknown = append(unknown, id)
		}
	}
	switch {
	case len(spent) > 0:
		return spentAgain(spent), false
	case len(unknown) == 0:
		return nil, false
	case q.unsearched != nil:
		return q.unsearched, false
	}
	c.gated = true
	c.Search(c.shard, c.name, unknown, q.Token, func(problem *wire.Problem) {
		c.h.After(0, func() { // a search that cannot begin ends at once, inside resume
			c.gated, q.unsearched = false, problem
			c.resume()
		})
	})
	return nil, true
}

func spentAgain(ids []format.NoteID) *wire.Problem {
	return &wire.Problem{Reason: wire.Spent, Notes: ids, Detail: "the transition consumes notes that are spent"}
}

// appendUnknown adds the ids of the notes that a Test does not know.
func (c *chain) appendUnknown(ids []format.NoteID, notes []format.Note) []format.NoteID {
	for i := 0; i < len(notes) && len(ids) < MaxUnknown && c.horizon() > 0; i++ {
		if !Test(c.consumed).Knows(notes[i].ID) {
			ids = append(ids, notes[i].ID)
		}
	}
	return ids
}

// HasUnknown reports whether the first notes of a mailbox are so old that only the archive can tell if they are consumed.
func (cs *Chains) HasUnknown(s *host.Replica, name format.Address) bool {
	c := cs.get(s, name)
	return c.oldestWaiting() < c.Cold.Horizon
}

// LearnSpent has the mailbox swept of the notes that a block of dropped history consumed, and returns how many those are.
func (cs *Chains) LearnSpent(s *host.Replica, name format.Address, b *pack.Block) (ids int) {
	c := cs.get(s, name)
	for _, t := range b.Transitions {
		if t.Number > c.Cold.Dropped { // its notes may be kept
			break
		}
		for _, id := range t.Consumed {
			cs.verdicts.Add(noteOf{name, id}, verdict{spent: true})
		}
		ids += len(t.Consumed)
	}
	c.sweepSoon()
	return ids
}

// sweepAfterSearch sweeps again once it is known whether some old notes are late copies.
func (c *chain) sweepAfterSearch(unknown []format.NoteID) {
	if len(unknown) == 0 || c.searching {
		return
	}
	c.searching = true
	c.Search(c.shard, c.name, slices.Clip(unknown), format.TokenID{}, func(problem *wire.Problem) {
		var wait time.Duration
		if problem != nil {
			wait = searchAgain
		}
		c.h.After(wait, func() {
			c.searching = false
			if !c.gone {
				c.sweepSoon()
			}
		})
	})
}
