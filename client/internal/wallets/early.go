package wallets

import (
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// earlyAnswers are a teller's answers that a look at the mailbox can miss: each came during that look, or was not
// yet on a majority when it began. A look that rebuilds the purse must take them in again.
type earlyAnswers struct {
	mu      sync.Mutex
	list    []earlyAnswer
	looking bool
}

type earlyAnswer struct {
	note *api.Incoming
	at   time.Time
}

func (e *earlyAnswers) add(note *api.Incoming) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.looking {
		e.dropSettled()
	}
	e.list = append(e.list, earlyAnswer{note, time.Now()})
}

// hold keeps every answer until a look has ended.
func (e *earlyAnswers) hold() (release func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.dropSettled()
	e.looking = true
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.looking = false
	}
}

// dropSettled drops the oldest answers, which any look that begins now will find in the mailbox or the chain.
func (e *earlyAnswers) dropSettled() {
	for len(e.list) > 0 && time.Since(e.list[0].at) >= wire.DoubtAfter {
		e.list[0], e.list = earlyAnswer{}, e.list[1:]
	}
}

func (e *earlyAnswers) has(mark format.NoteMark) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.ContainsFunc(e.list, func(a earlyAnswer) bool { return a.note.ID.Mark() == mark })
}

// besides drops the answers that a look has found, and returns the others.
func (e *earlyAnswers) besides(found map[format.NoteMark]bool) (notes []api.Incoming) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.list = slices.DeleteFunc(e.list, func(a earlyAnswer) bool { return found[a.note.ID.Mark()] })
	for _, answer := range e.list {
		notes = append(notes, *answer.note)
	}
	return notes
}
