package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/reconciling"
	"noterelay.example/noterelay/client/internal/tracing"
)

var (
	// ErrUnreconciled stops a payer whose chain has not answered for the network's last recovery. Reconcile ends that.
	// A member's Writer stops at its claim, and a lone key's when it is to pay from its own balance.
	ErrUnreconciled = api.ErrUnreconciled
	// ErrUnheard ends a Reconcile that has booked nothing, since Reconciled.Unheard have not listed what they hold.
	ErrUnheard = reconciling.ErrUnheard
)

// A Survivor is a payment's note, a return, a sweep or an estate, as its recipient has it.
type Survivor = api.Survivor

// A Listing is what one key has of another's transitions, in its mailbox and its chain.
type Listing = api.Listing

// A Holder is a key that has, or may have, notes of a payer's lost transitions.
type Holder = partition.Holder

// ReconcileOptions give Reconcile its evidence.
type ReconcileOptions = reconciling.ReconcileOptions

// Reconciled is what Reconcile found and did.
type Reconciled = reconciling.Reconciled

// Restated is what kept a thief out until a recovery lost it, and what Reconcile has written again.
type Restated = reconciling.Restated

// A Reconciliation is how a chain stands with the network's last recovery.
type Reconciliation = reconciling.Reconciliation

// Reconcile lets key pay again after a recovery from too many old disks. It debits the payments whose notes have outlasted
// their transitions, records their ids, and makes no new note for them.
// First it restates what the chain has lost of key's replacement, and of the controls and custodies in a teller's
// folder.
// It is safe to repeat, also with listings that come late.
func (c *Client) Reconcile(ctx context.Context, key Key, options ReconcileOptions) (Reconciled, error) {
	return reconciling.Reconcile(ctx, c.opener(), key, options)
}

// ListSurvivors lists the money that key has from a payer's transitions after a number, for that payer's Reconcile.
// It writes nothing, so key need not be reconciled itself.
func (c *Client) ListSurvivors(ctx context.Context, key Key, payer Address, after uint64) (*Listing, error) {
	return tracing.ListSurvivors(ctx, c.conn, key, payer, after)
}

// Reconciliation says whether key must be reconciled before it pays. It fences no writer.
func (c *Client) Reconciliation(ctx context.Context, key Key) (Reconciliation, error) {
	return reconciling.ReadReconciliation(ctx, c.opener(), key)
}

// Reconciliation is the client's, for a standby. It fences nobody, and reads little more than Prepare.
func (w *Writer) Reconciliation(ctx context.Context) (Reconciliation, error) {
	return reconciling.ReconciliationOf(ctx, w.writer)
}

// AwaitReconciled returns once key can pay again, with a new Writer. It outwaits outages, and fences no writer.
func (c *Client) AwaitReconciled(ctx context.Context, key Key) error {
	return reconciling.AwaitReconciled(ctx, c.opener(), key)
}

// SetAsideIfAstray is SetStateAside for a folder that has a lost transition. For any other, or one that is in use, it returns "".
func (c *Client) SetAsideIfAstray(ctx context.Context, key Key, state string) (string, error) {
	return folder.SetAsideIfAstray(ctx, c.conn, key, state)
}

// RecoveryMark returns the mark of the last recovery that payers must answer for, in Unix milliseconds, or 0.
func (c *Client) RecoveryMark(ctx context.Context, key Key) (uint64, error) {
	return c.conn.RecoveryFence(ctx, key.Address())
}
