package access

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	askAgain     = 100 * time.Millisecond
	tryShardFor  = time.Second     // before a node that is learning turns to another that it does not hold
	confirmAfter = 3 * time.Second // at most, since it waits for every operator
)

// A poll asks the homes of some shards until enough of their voters have answered.
type poll struct {
	question
	wants   func(format.Shard) bool
	enough  func() bool
	done    func()
	tallies []tally                       // by shard
	accord  accord                        // of all its answers
	asked   map[wire.NodeID]time.Duration // when each was last
	paged   time.Duration                 // when it began, or last got part of a long list
}

// A tally is the answers of one shard's voters, in the latest era that any has named.
type tally struct {
	era   uint64
	lives []life // by operator
}

type life struct{ voted, newest format.Epoch }

// voters leaves out one that answered in an old life: its successor may never have heard what it heard.
func (t tally) voters() (operators wire.OperatorSet) {
	for operator, life := range t.lives {
		if life.voted != 0 && life.voted >= life.newest {
			operators = operators.With(uint8(operator))
		}
	}
	return operators
}

func (a *Access) hasMajority(t tally) bool { return t.voters().Len() >= a.h.Net.Majority() }

func (a *Access) poll(number uint64) *poll {
	if i := slices.IndexFunc(a.polls, func(p *poll) bool { return p.Poll == number }); i >= 0 {
		return a.polls[i]
	}
	return nil
}

func (a *Access) start(p *poll) {
	a.questions++
	p.Poll, p.paged, p.tallies = a.questions, a.h.Now, make([]tally, a.h.Net.Shards)
	p.asked = map[wire.NodeID]time.Duration{}
	a.polls = append(a.polls, p)
	a.askHomes(p)
	a.h.Repeat(askAgain, func() bool { return a.askHomes(p) })
}

// askHomes reports whether the poll is still open.
func (a *Access) askHomes(p *poll) bool {
	if a.poll(p.Poll) == nil {
		return false
	}
	var seen wire.OperatorSet
	var last [format.MaxOperators]uint32 // of each that is seen: most shards have the same homes as the one before
	for shard := range format.Shard(len(p.tallies)) {
		if !p.wants(shard) {
			continue
		}
		for operator := range (wire.AllOperators(a.h.Net) &^ p.tallies[shard].voters()).All {
			if home := a.h.Home(operator, shard); !seen.Has(operator) || last[operator] != home.Index {
				seen, last[operator] = seen.With(operator), home.Index
				a.askHome(p, home)
			}
		}
	}
	return true
}

// askHome asks a node again only once it has dealt with the last question, since each answer lists all its shards.
func (a *Access) askHome(p *poll, home wire.NodeID) {
	at, asked := p.asked[home]
	if (!asked || at < a.h.Now && a.h.Received(home, at)) && a.h.Reach(home) {
		p.asked[home] = a.h.Now
		a.ask(home, p.question)
	}
}

func (a *Access) count(p *poll, from wire.NodeID, votes []vote) {
	for _, v := range votes {
		if int(v.Shard) >= len(p.tallies) || len(v.Epochs) != int(a.h.Operators()) {
			return
		}
		tallied := &p.tallies[v.Shard]
		if v.Era < tallied.era {
			continue
		}
		if tallied.lives == nil || v.Era > tallied.era {
			*tallied = tally{v.Era, make([]life, len(v.Epochs))}
		}
		t := tallied.lives
		t[from.Operator].voted = max(t[from.Operator].voted, v.Epochs[from.Operator])
		for operator, epoch := range v.Epochs {
			t[operator].newest = max(t[operator].newest, epoch)
		}
	}
	if p.enough() {
		a.finish(p)
	}
}

func (a *Access) finish(p *poll) {
	if i := slices.Index(a.polls, p); i >= 0 {
		a.polls = slices.Delete(a.polls, i, i+1)
		p.done()
	}
}

// Learn calls done once the node holds every revocation and handover that was safe when it was called.
// That takes a majority, however long it is in coming.
func (a *Access) Learn(done func()) Learning {
	p, began := new(poll), a.h.Now
	p.wants = func(shard format.Shard) bool { // a node may hold no shard that has a majority, and still forward to one
		turn := uint64(a.h.Self.Index) + uint64((a.h.Now-began)/tryShardFor)
		return a.h.Shard(shard) != nil || uint64(shard) == turn%uint64(a.h.Net.Shards)
	}
	p.enough = func() bool { return slices.ContainsFunc(p.tallies, a.hasMajority) }
	p.done = done
	a.start(p)
	return Learning{a, p}
}

// LearnAtStart is the Learn that a node's clients wait for.
func (a *Access) LearnAtStart(done func()) Learning {
	a.unsure = true
	return a.Learn(func() {
		a.unsure = false
		done()
	})
}

// Unsure reports whether they still wait.
func (a *Access) Unsure() bool { return a.unsure }

// A Learning is one call of Learn.
type Learning struct {
	access *Access
	poll   *poll
}

// Hopeful reports whether it has just begun or is getting on, so that its wait is no sign of a missing majority.
func (l Learning) Hopeful() bool { return l.access.h.Now-l.poll.paged <= wire.DeclineAfter }

// Cancel ends it, and done is then never called.
func (l Learning) Cancel() {
	l.poll.done = func() {}
	l.access.finish(l.poll)
}

// A Spread is how far a revocation, or a mark, has got.
type Spread struct {
	Unconfirmed []int `json:"unconfirmed"` // the operators that have not said that a voter of theirs has saved it
	Partial     []int `json:"partial"`     // the others, if that is so in some shards
	Safe        bool  `json:"safe"`        // a majority has, in every shard
}

// Revoke puts a revocation in force, and calls done once every voter has saved it, or a few seconds have passed.
func (a *Access) Revoke(r Revocation, done func(Spread)) error {
	gives := []Revocation{r}
	if err := a.add(gives); err != nil {
		return err
	}
	a.confirm(gives, done)
	return nil
}

// confirm has every voter save some revocations, and this node's mark.
func (a *Access) confirm(gives []Revocation, done func(Spread)) {
	p := &poll{question: question{Gives: gives}, wants: func(format.Shard) bool { return true }}
	p.enough = func() bool {
		return !slices.ContainsFunc(p.tallies, func(t tally) bool { return t.voters() != wire.AllOperators(a.h.Net) })
	}
	p.done = func() { done(a.spreadOf(p)) }
	a.start(p)
	a.h.After(confirmAfter, func() { a.finish(p) })
}

func (a *Access) spreadOf(p *poll) Spread {
	spread, all := Spread{Safe: true}, wire.AllOperators(a.h.Net)
	somewhere, everywhere := wire.OperatorSet(0), all
	for _, t := range p.tallies {
		somewhere, everywhere = somewhere|t.voters(), everywhere&t.voters()
		spread.Safe = spread.Safe && a.hasMajority(t)
	}
	for operator := range all.All {
		if !somewhere.Has(operator) {
			spread.Unconfirmed = append(spread.Unconfirmed, int(operator))
		} else if !everywhere.Has(operator) {
			spread.Partial = append(spread.Partial, int(operator))
		}
	}
	return spread
}
