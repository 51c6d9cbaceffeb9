package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/earlier"
	"noterelay.example/noterelay/client/internal/folder"
)

// Unspent returns what one desk still owes of its first release's payments. It needs a Tally of each of the account's
// desks, past ones too, since a wallet may have spent its money at any.
func Unspent(account *Account, desk Address, tallies ...*Tally) ([]Debt, error) {
	return earlier.Unspent(account, desk, tallies...)
}

// Uncarried is Unspent for a desk that has left to an heir, without what it has carried over itself.
// If that heir has left too, the last of the heirs takes its place.
func (c *Client) Uncarried(ctx context.Context, account *Account, desk, heir Address, tallies ...*Tally) ([]Debt, error) {
	return earlier.Uncarried(ctx, c.conn, account, desk, heir, tallies...)
}

// TallyOf reads a desk's transitions up to number head from its state folders. Together they must have every one
// that may count, since a missing credit would let a wallet spend its money twice.
func TallyOf(account *Account, head uint64, folders ...*Records) (*Tally, error) {
	opened := make([]*folder.Records, len(folders))
	for i, f := range folders {
		opened[i] = f.records
	}
	return earlier.TallyOf(account, head, opened...)
}
