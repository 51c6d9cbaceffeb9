package remote

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A lone chain is not begun for its policy alone, since the key could then never join an account.
// So a policy that is stated before the first note waits on a side chain.

func (c *Conn) EarlyPolicyKey(key format.Key) format.Key { return keyed.SideKey(c.Net, key, "policy") }

// EarlyPolicy returns what SetEarlyPolicy last stored, or nil. It stands in while key's chain records no policy.
func (c *Conn) EarlyPolicy(ctx context.Context, key format.Key) (*ledger.Policy, error) {
	policy := new(ledger.Policy)
	last, err := c.ReadSide(ctx, c.EarlyPolicyKey(key), policy)
	if err != nil || last.Number == 0 {
		return nil, err
	}
	return policy, nil
}

// SetEarlyPolicy keeps a policy at the operators, for a key whose chain has not begun.
// It does not wait for room if every disk is full, since the key's notes are what can free some.
func (c *Conn) SetEarlyPolicy(ctx context.Context, key format.Key, policy *ledger.Policy) error {
	if err := api.CheckLimits(policy); err != nil {
		return api.Invalid(err)
	}
	for side := c.EarlyPolicyKey(key); ; {
		last, err := c.ReadSide(ctx, side, new(ledger.Policy))
		if err != nil {
			return err
		}
		if won, err := c.appendBy(ctx, link.Call{Key: &side, UnlessFull: true}, last, api.SortedPolicy(policy)); err != nil || won != nil {
			return err
		}
	}
}
