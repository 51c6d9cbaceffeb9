package client

import (
	"context"
	"slices"

	"noterelay.example/noterelay/internal/format/wire"
)

// standings remembers, for some notes that are in hand, what the operators said of the desks that those name.
// It must not outlive them, since a desk that is open may have left by the time of the next.
type standings map[Address]standingOrError

type standingOrError struct {
	*wire.Standing
	err error
}

func (known standings) of(ctx context.Context, c *Client, desk Address) (*wire.Standing, error) {
	answer, asked := known[desk]
	if !asked {
		answer.Standing, answer.err = c.standing(ctx, desk, true)
		known[desk] = answer
	}
	return answer.Standing, answer.err
}

// line returns a desk, its heir, that one's heir and so on, up to the first for which stop holds. The result is reported as
// ended if there is none: a desk names no heir, or they lead round in a circle, or on through another account.
//
// Money depends on the answer, so no count cuts the walk short. A true heir is of the same account, whose size bounds the line.
func (known standings) line(ctx context.Context, c *Client, desk Address, stop func(Address, *wire.Standing) bool) (line []Address, ended bool, _ error) {
	for next := &desk; next != nil && !slices.Contains(line, *next); {
		standing, err := known.of(ctx, c, *next)
		if err != nil {
			return nil, true, err
		}
		if stop(*next, standing) {
			return append(line, *next), false, nil
		}
		if standing.Account != known[desk].Account {
			break
		}
		line, next = append(line, *next), heirOf(standing)
	}
	return line, true, nil
}

func isOpen(_ Address, standing *wire.Standing) bool { return !standing.Closed }

// succeeds reports whether a desk has left, and another is among its heirs and theirs.
func (known standings) succeeds(ctx context.Context, c *Client, heir, desk Address) (bool, error) {
	line, ended, err := known.line(ctx, c, desk, func(a Address, s *wire.Standing) bool { return a == heir || isOpen(a, s) })
	return !ended && len(line) > 1 && line[len(line)-1] == heir, err
}

// successorOf follows a closed desk's heirs to one whose chain is open, or returns nil. It runs outside the loop.
//
// A stranger can have any number of returns bounce, so it walks past each closed desk only once.
// If the answer has closed since, the return bounces again, and goes on from there.
func (w *Writer) successorOf(desk Address) (heir *Address, _ error) {
	var found bool
	recall := func(a Address) bool {
		w.inLoop(func() { heir, found = w.departures.successors[a] })
		return found
	}
	if recall(desk) {
		return heir, nil
	}
	line, ended, err := standings{}.line(w.life, w.client, desk, func(a Address, s *wire.Standing) bool { return isOpen(a, s) || recall(a) })
	if err != nil {
		return nil, err
	}
	if !ended && !found {
		heir, line = &line[len(line)-1], line[:len(line)-1]
	}
	w.inLoop(func() {
		for _, closed := range line {
			w.departures.successors[closed] = heir
		}
	})
	return heir, nil
}
