package remote

import (
	"context"
	"slices"
	"sync"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// Standings remembers, for some notes that are in hand, what the operators said of the desks that those name.
// It must not outlive them, since a desk that is open may have left by the time of the next.
type Standings struct {
	Asked map[format.Address]StandingOrError
	// closed has the standings that hold for ever. A stranger can have any number of returns bounce, so a writer walks past each closed desk only once.
	Closed *sync.Map
}

func NewStandings() Standings { return Standings{map[format.Address]StandingOrError{}, new(sync.Map)} }

type StandingOrError struct {
	*wire.Standing
	err error
}

func (known Standings) of(ctx context.Context, c *Conn, desk format.Address) (*wire.Standing, error) {
	if standing, closed := known.Closed.Load(desk); closed {
		return standing.(*wire.Standing), nil
	}
	answer, asked := known.Asked[desk]
	if !asked {
		answer.Standing, answer.err = c.Standing(ctx, desk, true)
		known.Asked[desk] = answer
	}
	if answer.err == nil && answer.Closed {
		known.Closed.Store(desk, answer.Standing)
	}
	return answer.Standing, answer.err
}

// Line returns a desk, its heir, that one's heir and so on, up to the first for which stop holds. The result is reported as
// ended if there is none: a desk names no heir, or they lead round in a circle, or on through another account.
//
// Money depends on the answer, so no count cuts the walk short. A true heir is of the same account, whose size bounds the line.
func (known Standings) Line(ctx context.Context, c *Conn, desk format.Address, stop func(format.Address, *wire.Standing) bool) (line []format.Address, ended bool, _ error) {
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
		line, next = append(line, *next), HeirOf(standing)
	}
	return line, true, nil
}

func IsOpen(_ format.Address, standing *wire.Standing) bool { return !standing.Closed }

// Succeeds reports whether a desk has left, and another is among its heirs and theirs.
func (known Standings) Succeeds(ctx context.Context, c *Conn, heir, desk format.Address) (bool, error) {
	line, ended, err := known.Line(ctx, c, desk, func(a format.Address, s *wire.Standing) bool { return a == heir || IsOpen(a, s) })
	return !ended && len(line) > 1 && line[len(line)-1] == heir, err
}

// HeirsOf answers money.Heirs.
func (known Standings) HeirsOf(ctx context.Context, c *Conn, desk format.Address) (money.Answer, error) {
	line, ended, err := known.Line(ctx, c, desk, IsOpen)
	if err != nil {
		return money.Answer{}, err
	}
	first, err := known.of(ctx, c, desk)
	return money.Answer{Yes: !ended, Heirs: line[1:], Treasury: first.Account}, err
}
