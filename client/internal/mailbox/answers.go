package mailbox

import (
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// LastAnswers has the answers that a client has just had. One may not be on a majority yet, so a fetch could miss it.
type LastAnswers struct {
	mu   sync.Mutex
	list []LastAnswer
}

type LastAnswer struct {
	to format.Address
	ID format.NoteID
	At time.Time
}

const maxLastAnswers = 16

func (l *LastAnswers) Add(to format.Address, id format.NoteID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.list = append(l.list[max(len(l.list)+1-maxLastAnswers, 0):], LastAnswer{to, id, time.Now()})
}

func (l *LastAnswers) Of(to format.Address) (answers []LastAnswer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.list {
		if a.to == to && time.Since(a.At) < wire.DoubtAfter {
			answers = append(answers, a)
		}
	}
	return answers
}

func (l *LastAnswers) Forget(answers ...LastAnswer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.list = slices.DeleteFunc(l.list, func(a LastAnswer) bool { return slices.Contains(answers, a) })
}
