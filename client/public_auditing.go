package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/auditing"
)

// Audit checks the latest root, and every header between it and since, which is
// the root that the last audit returned, or nil for the start. It returns the
// root to save for the next audit. Proof of a fault is an ErrAudit. Progress
// may be nil; it is told how many headers were checked. It waits up to the client's timeout
// for a first root. Without one the error is ErrEmptyRoot: no desk has joined, or account is not the one that they joined.
func (c *Client) Audit(ctx context.Context, key Key, account *Account, since *Root, progress func(done, total uint64)) (*Root, error) {
	return auditing.Audit(ctx, c.conn, key, account, since, progress)
}

// CloseOptions adjust CloseBooks.
type CloseOptions = auditing.CloseOptions

// CloseBooks has an auditor close an account's books at its latest root, or go on with a close that still waits.
// The report is nil while the verdict waits for a member, or for AcceptOpenings to end its Doubts.
// False books are no error: the verdict has their Faults.
func (c *Client) CloseBooks(ctx context.Context, auditor Key, account *Account, options CloseOptions) (*Verdict, *Report, error) {
	return auditing.CloseBooks(ctx, c.conn, auditor, account, options)
}

// OwedAt is Client.OwedAt.
func (r *Records) OwedAt(ctx context.Context, root *Root) (Balances, error) {
	return auditing.OwedAtByFolder(ctx, r.records, root)
}

// Underway is the payments and returns that a root shows as made to a desk, and not as consumed. No balance at that root has their money.
type Underway = auditing.Underway

// Underway returns what was on its way to a desk from its account's desks, at a root. It does not disturb a running writer.
func (c *Client) Underway(ctx context.Context, key Key, root *Root) (u Underway, _ error) {
	return auditing.ReadUnderway(ctx, c.conn, key, root)
}

// Owed returns the debts of earlier releases that a desk had not yet swept after its transition number, but for the void ones.
// It reads the chain from the archive before that, and does not disturb a running writer.
func (c *Client) Owed(ctx context.Context, key Key, number uint64) (Balances, error) {
	return auditing.Owed(ctx, c.conn, key, number)
}

// OwedAt is Owed at a root. A payee that had not joined by then is still a wallet, so a saved root keeps its total.
func (c *Client) OwedAt(ctx context.Context, key Key, root *Root) (Balances, error) {
	return auditing.OwedAt(ctx, c.conn, key, root)
}
