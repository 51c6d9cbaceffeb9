package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/outlook"
)

const (
	loopPatience = 5 * time.Second  // before a silent loop counts as stuck
	syncPatience = 10 * time.Second // and a disk; one that has just become slow can take seconds
)

var (
	errDiskHung = errors.New("the disk does not answer")
	errUnsure   = errors.New("it has reached no majority to ask for the revoked tokens and handovers")
)

// alive fails only for a fault of this node's own, since administrators restart a node when it does.
func (p *Process) alive(ctx context.Context) error {
	if _, err := p.state(ctx); err != nil && !errors.Is(err, errNotRunning) {
		return err
	}
	if p.stalled() > syncPatience {
		return errDiskHung
	}
	return nil
}

func (p *Process) ready(ctx context.Context) error {
	s, err := p.state(ctx)
	if err != nil {
		return err
	}
	err = s.ready()
	others := s.Cluster.Contacts()
	if err != nil && s.takesCalls() == nil && len(others) > 0 && !slices.ContainsFunc(others, s.Peers.HearsOperator) {
		return fmt.Errorf("%w. No other operator reaches this node: if a load balancer is in front of it, have it check /routez", err)
	}
	return err
}

// routable is for load balancers. It never depends on other operators, since they must get through before this node can be ready.
func (p *Process) routable(ctx context.Context) error {
	s, err := p.state(ctx)
	if err != nil {
		return err
	}
	return s.takesCalls()
}

// A state is the figures of this node alone.
type state struct {
	*Node
	*report
	current, wanted int // the shards that it should hold, and those of them that are current
}

func (p *Process) state(ctx context.Context) (*state, error) {
	n := p.Running.Load()
	if n == nil {
		return nil, errNotRunning
	}
	ctx, cancel := context.WithTimeout(ctx, loopPatience)
	defer cancel()
	r := n.health(ctx)
	if r == nil {
		return nil, errors.New("the protocol's loop does not answer")
	}
	return &state{n, r, r.current.Intersection(r.wanted).Len(), r.wanted.Len()}, nil
}

// voting counts the shards in which this node votes.
func (s *state) voting() int { return s.Stance.From(int(s.Self.Operator)).Votes.Len() }

// takesCalls fails while a new connection would be better off at a sibling.
func (s *state) takesCalls() error {
	switch _, retired := s.Cluster.Holding(); {
	case s.Server.Stopping():
		return errors.New("stopping")
	case retired:
		return errors.New("retired")
	case s.Stance.Hung.Len() > 0:
		return errDiskHung
	}
	return nil
}

func (s *state) ready() error {
	switch err := s.takesCalls(); {
	case err != nil:
		return err
	case s.current < s.wanted:
		return fmt.Errorf("catching up: %d of %d shards are current", s.current, s.wanted)
	case s.Server.Learning():
		return s.Server.Unsure()
	case s.DiskFull:
		return errors.New("the disk is nearly full, so new notes are declined")
	case s.Loops.WaitsForDisk():
		return errors.New("the disk is so slow that requests are declined")
	case s.wanted == 0:
		return cmp.Or(s.forwards(), s.unsure())
	}
	if err := declines(outlook.Of(s.Network, s.Stance), s.voting()); err != nil || s.level {
		return cmp.Or(err, s.unsure())
	}
	return errors.New("catching up: fetching what it missed")
}

// unsure fails while the node declines its clients because it cannot tell which tokens have ended.
func (s *state) unsure() error {
	if s.Server.Unsure() != nil {
		return errUnsure
	}
	return nil
}

// forwards is ready for a node with no shards of its own, which passes all writes to its siblings.
func (s *state) forwards() error {
	operator := s.operatorReport(s.life, wish{})
	if !s.votes(operator) {
		return errors.New("waiting for shards, or for the operator's other nodes")
	}
	return declines(outlook.Of(s.Network, operator.Stance), s.Network.Shards)
}

// declines says why notes are not taken in all of so many shards, or is nil.
func declines(a outlook.Ability, shards int) error {
	if cutOff := shards - a.Majority.Len(); cutOff > 0 {
		return fmt.Errorf("it reaches no majority of voting operators in %d of %d shards", cutOff, shards)
	}
	if noRoom := shards - a.Notes.Len(); noRoom > 0 {
		return fmt.Errorf("too many disks are full, so new notes are declined in %d of %d shards", noRoom, shards)
	}
	return nil
}
