package client

import (
	"context"
	"slices"
	"sync"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// standings remembers, for some notes that are in hand, what the operators said of the desks that those name.
// It must not outlive them, since a desk that is open may have left by the time of the next.
type standings struct {
	asked map[Address]standingOrError
	// closed has the standings that hold for ever. A stranger can have any number of returns bounce, so a writer walks past each closed desk only once.
	closed *sync.Map
}

func newStandings() standings { return standings{map[Address]standingOrError{}, new(sync.Map)} }

func (w *Writer) standings() standings {
	return standings{map[Address]standingOrError{}, &w.departures.closed}
}

type standingOrError struct {
	*wire.Standing
	err error
}

func (known standings) of(ctx context.Context, c *Client, desk Address) (*wire.Standing, error) {
	if standing, closed := known.closed.Load(desk); closed {
		return standing.(*wire.Standing), nil
	}
	answer, asked := known.asked[desk]
	if !asked {
		answer.Standing, answer.err = c.standing(ctx, desk, true)
		known.asked[desk] = answer
	}
	if answer.err == nil && answer.Closed {
		known.closed.Store(desk, answer.Standing)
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
		if first, _ := known.of(ctx, c, desk); standing.Account != first.Account {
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

// heirsOf answers money.Heirs.
func (known standings) heirsOf(ctx context.Context, c *Client, desk Address) (money.Answer, error) {
	line, ended, err := known.line(ctx, c, desk, isOpen)
	if err != nil {
		return money.Answer{}, err
	}
	first, err := known.of(ctx, c, desk)
	return money.Answer{Yes: !ended, Heirs: line[1:], Treasury: first.Account}, err
}
