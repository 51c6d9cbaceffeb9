package demo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/pause"
)

// check waits for the traffic to settle, and then checks it against the clients' own record and the published root.
func (s *show) check(ctx context.Context) (Summary, error) {
	s.say("\nChecking, with operator %d still down.", victim)
	total, err := s.settle(ctx)
	if err != nil {
		return total.Summary, err
	}
	if total.Saved == 0 {
		return total.Summary, errors.New("no note was saved")
	}
	s.say("  ok  %d payments were saved, and each arrived exactly once (%d refused, %d in doubt)", total.Saved, total.Refused, total.InDoubt)

	root, err := s.audit(ctx)
	if err != nil {
		return total.Summary, err
	}
	total.Height = root.Height()
	s.say("  ok  the auditor verified root %.16s… and all %d transitions under it, with no desk's key", root.Tree(s.watcher.Network()).Root(), total.Height)

	if left := s.forger.State().Balances.Of(asset); !left.Equals64(deposit) {
		return total.Summary, fmt.Errorf("the forger has %v of its %d made-up cents", left, deposit)
	}
	s.say("  ok  desks took %d purchases that tellers had paid, and sent all %d of a forger's back", total.purchases, total.sentBack)
	if err := s.checkTrades(ctx, total); err != nil {
		return total.Summary, err
	}
	return total.Summary, s.closeBooks(ctx)
}

func (s *show) settle(ctx context.Context) (total totals, _ error) {
	err := await(ctx, "every saved payment has arrived", func() (bool, error) {
		total = s.book.totals()
		return total.unanswered == 0 && total.waiting == 0, total.failure
	})
	return total, err
}

// audit waits for a root that covers every commit, and audits it from the start.
func (s *show) audit(ctx context.Context) (*client.Root, error) {
	err := await(ctx, "a root covers every commit", func() (bool, error) {
		root, err := s.watcher.Root(ctx, s.auditor, s.account)
		if err != nil {
			return false, err
		}
		for _, leaf := range root.Leaves {
			if head, err := s.watcher.Head(ctx, s.auditor, leaf.Partition); err != nil || leaf.Number < head.Number {
				return false, err
			}
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	return s.watcher.Audit(ctx, s.auditor, s.account, nil, nil)
}

func (s *show) closeBooks(ctx context.Context) error {
	began, deposited := time.Now(), fmt.Sprint(deposit*len(s.desks))
	verdict, _, err := s.watcher.CloseBooks(ctx, s.auditor, s.account, client.CloseOptions{Wait: patience, Expect: map[string]string{asset: deposited, euros.Asset: fmt.Sprint(deposit)}})
	switch {
	case err != nil:
		return fmt.Errorf("close the books: %w", err)
	case len(verdict.Faults) > 0:
		return errors.New(verdict.Faults[0].Text)
	case len(verdict.Waits) > 0:
		return fmt.Errorf("the close still waits for %v: %s", verdict.Waits[0].Member, verdict.Waits[0].Why)
	}
	s.say("  ok  the auditor closed the books of %d desks and %d tellers in %.1f s, and saw no desk's balance:", verdict.Desks, verdict.Tellers, time.Since(began).Seconds())
	for _, total := range verdict.Totals {
		s.say("      of the %v %s cents that the bank paid in, desks hold %v and %v are at tellers", total.Total, total.Asset, total.Held, total.Owed)
	}
	return nil
}

func await(ctx context.Context, what string, holds func() (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := pause.Until(ctx, 50*time.Millisecond, holds); err != nil {
		return fmt.Errorf("wait until %s: %w", what, err)
	}
	return nil
}
