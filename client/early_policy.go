package client

import (
	"context"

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
func (c *Client) SetEarlyPolicy(ctx context.Context, key Key, policy *Policy) error {
	if err := checkLimits(policy); err != nil {
		return invalid(err)
	}
	for side := c.earlyPolicyKey(key); ; {
		last, err := c.readSide(ctx, side, new(Policy))
		if err != nil {
			return err
		}
		if won, err := c.appendSide(ctx, side, last, sortedPolicy(policy)); err != nil || won != nil {
			return err
		}
	}
}
