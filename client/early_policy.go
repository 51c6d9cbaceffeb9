package client

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/keyed"
)

// A lone chain is not begun for its policy alone, since the key could then never join an account.
// So a policy that is stated before the first note waits on a side chain.

func (c *Client) earlyPolicyKey(key Key) Key { return keyed.SideKey(c.net, key, "policy") }

// EarlyPolicy returns what SetEarlyPolicy last stored, or nil. It stands in while key's chain records no policy.
func (c *Client) EarlyPolicy(ctx context.Context, key Key) (*Policy, error) {
	policy := new(Policy)
	last, err := c.readSide(ctx, c.earlyPolicyKey(key), policy)
	if err != nil || last.Number == 0 {
		return nil, err
	}
	return policy, nil
}

// SetEarlyPolicy keeps a policy at the operators, for a key whose chain has not begun.
// It does not wait for room if every disk is full, since the key's notes are what can free some.
func (c *Client) SetEarlyPolicy(ctx context.Context, key Key, policy *Policy) error {
	if err := checkLimits(policy); err != nil {
		return invalid(err)
	}
	for side := c.earlyPolicyKey(key); ; {
		last, err := c.readSide(ctx, side, new(Policy))
		if err != nil {
			return err
		}
		if won, err := c.appendBy(ctx, link.Call{Key: &side, UnlessFull: true}, last, sortedPolicy(policy)); err != nil || won != nil {
			return err
		}
	}
}

// learnEarlyPolicy has a wallet with no policy take on the early one, if there is any. It runs outside the loop.
func (w *Writer) learnEarlyPolicy(ctx context.Context) error {
	lacks := w.options.Accept == nil && !w.options.Opaque && w.account.Load() == nil
	if lacks {
		w.inLoop(func() { lacks = w.duties.policy == nil })
	}
	if !lacks {
		return nil
	}
	early, err := w.client.EarlyPolicy(ctx, w.key)
	if early != nil {
		w.inLoop(func() {
			w.duties.early = early
			w.reviewDuties()
		})
	}
	return err
}

// fromStranger reports a note whose fate a policy could change. Most wallets never get one, and so never ask for theirs.
func (w *Writer) fromStranger(note Incoming) bool {
	return !note.byDesk() || !slices.Contains(w.client.net.Trusted, note.Stamp.Account)
}
