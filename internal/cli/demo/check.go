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

	held, desksErr := s.disclosedSum(ctx, root, s.keys)
	inWallets, tellersErr := s.disclosedSum(ctx, root, s.tellers)
	if err := errors.Join(desksErr, tellersErr); err != nil {
		return total.Summary, err
	}
	deposited := uint64(deposit * len(s.desks))
	if !held.Add(inWallets).Equals64(deposited) {
		return total.Summary, fmt.Errorf("the desks hold %v cents and the tellers %v, but the bank paid in %d", held, inWallets, deposited)
	}
	s.say("  ok  what %d desks and %d tellers disclose against that root adds up to the %d cents that the bank paid in", len(s.desks), len(s.tellers), deposited)

	if left := s.forger.State().Balances.Of(asset); !left.Equals64(deposit) {
		return total.Summary, fmt.Errorf("the forger has %v of its %d made-up cents", left, deposit)
	}
	s.say("  ok  desks took %d purchases that tellers had paid, and sent all %d of a forger's back", total.purchases, total.sentBack)
	return total.Summary, nil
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

func (s *show) disclosedSum(ctx context.Context, root *client.Root, keys []client.Key) (sum client.Amount, err error) {
	for _, key := range keys {
		disclosure, err := s.traders.Disclose(ctx, key, root)
		if err == nil {
			err = disclosure.Verify(s.watcher.Network(), s.account, root)
		}
		if err != nil {
			return sum, fmt.Errorf("disclose the balance of %v: %w", key.Address(), err)
		}
		sum = sum.Add(disclosure.Balances.Of(asset))
	}
	return sum, nil
}

func await(ctx context.Context, what string, holds func() (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := pause.Until(ctx, 50*time.Millisecond, holds); err != nil {
		return fmt.Errorf("wait until %s: %w", what, err)
	}
	return nil
}
