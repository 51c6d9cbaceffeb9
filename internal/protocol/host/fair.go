package host

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// A FairQueue keeps work in order for each token, and has the tokens take turns. So a token waits behind its own backlog only.
type FairQueue[T any] struct {
	waiting map[format.TokenID][]T
	turns   []format.TokenID // those that have work; it is the first one's turn
}

// Empty reports whether nothing waits.
func (q *FairQueue[T]) Empty() bool { return len(q.turns) == 0 }

// Push adds work behind the token's other work.
func (q *FairQueue[T]) Push(token format.TokenID, work T) {
	if q.waiting == nil {
		q.waiting = map[format.TokenID][]T{}
	}
	if len(q.waiting[token]) == 0 {
		q.turns = append(q.turns, token)
	}
	q.waiting[token] = append(q.waiting[token], work)
}

// NextTurn returns the token whose turn it is, and puts it behind the others. The queue must not be empty.
func (q *FairQueue[T]) NextTurn() format.TokenID {
	token := q.turns[0]
	q.turns = append(q.turns[1:], token)
	return token
}

// Pop takes a token's oldest work, if it has any.
func (q *FairQueue[T]) Pop(token format.TokenID) (work T, found bool) {
	own := q.waiting[token]
	if len(own) == 0 {
		return work, false
	}
	own[0], work = work, own[0]
	q.waiting[token] = own[1:]
	if len(own) == 1 {
		delete(q.waiting, token)
		q.drop(token)
	}
	return work, true
}

// drop looks from the back, where a token is once it has had its turn.
func (q *FairQueue[T]) drop(token format.TokenID) {
	for i, other := range slices.Backward(q.turns) {
		if other == token {
			q.turns = slices.Delete(q.turns, i, i+1)
			return
		}
	}
}
