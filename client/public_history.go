package client

import (
	"context"
	"iter"
	"time"

	"noterelay.example/noterelay/client/internal/history"
)

// A Posting is what a chain itself says of one transition.
type Posting = history.Posting

// Postings yields the transitions after one number up to another, or for 0 to the chain's head.
// It needs only the key, and does not disturb a running writer.
func (c *Client) Postings(ctx context.Context, key Key, after, upTo uint64) iter.Seq2[*Posting, error] {
	return history.Postings(ctx, c.conn, key, after, upTo)
}

// SignedBefore returns the last transition that was signed before a time, of those up to a number, or 0. Undated says that it has no time, and
// only counts as earlier: an earlier release wrote it, or a thief. The search leaps back, so its reads grow with the logarithm of the distance.
// Transitions that a wrong clock has dated count with those around them, so give the chain's head as the number.
func (c *Client) SignedBefore(ctx context.Context, key Key, t time.Time, upTo uint64) (number uint64, undated bool, _ error) {
	return history.SignedBefore(ctx, c.conn, key, t, upTo)
}

// A Cut is where a time divides a chain.
type Cut = history.Cut

// CutAt is SignedBefore that also tells whether the cut is clean.
func (c *Client) CutAt(ctx context.Context, key Key, t time.Time, upTo uint64) (cut Cut, _ error) {
	return history.CutAt(ctx, c.conn, key, t, upTo)
}

// BalancesAfter returns what key's chain held after a transition. That leaves out a wallet's accounts.
func (c *Client) BalancesAfter(ctx context.Context, key Key, number uint64) (Balances, error) {
	return history.BalancesAfter(ctx, c.conn, key, number)
}

// AccountStates yields a wallet's account as it was after one transition of its teller, with no Time,
// and then after each that edited it, up to another. For a key that is not the wallet's home it yields ErrInvalid.
func (c *Client) AccountStates(ctx context.Context, teller Key, wallet Address, after, upTo uint64) iter.Seq2[AccountState, error] {
	return history.AccountStates(ctx, c.conn, teller, wallet, after, upTo)
}
