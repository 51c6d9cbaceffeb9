package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/trading"
)

// NewRecoveryKey returns a random recovery key for a desk. Save it, and then have the chain name it with WriterOptions.Recovery.
func NewRecoveryKey(desk Key) RecoveryKey {
	return members.NewRecoveryKey(desk)
}

// LoadRecoveryKey reads a recovery key's file.
func LoadRecoveryKey(path string) (RecoveryKey, error) {
	return members.LoadRecoveryKey(path)
}

// SaveRecoveryKey creates a file that only its owner can read. It never overwrites one.
func SaveRecoveryKey(path string, key RecoveryKey) error {
	return members.SaveRecoveryKey(path, key)
}

// EnsureRecoveryKey returns a desk's recovery key from a file, which it creates if that is missing.
func EnsureRecoveryKey(path string, desk Key) (RecoveryKey, error) {
	return members.EnsureRecoveryKey(path, desk)
}

// RecoveryOf returns the address of the recovery key that key's chain names, or the zero Address.
func (c *Client) RecoveryOf(ctx context.Context, key Key) (Address, error) {
	return members.RecoveryOf(ctx, c.conn, key)
}

// Recover stops every earlier key of a desk for good, and returns its new key, which has the same address.
// What those keys have committed stands, but their offers end. The chain forgets whom it credits, since a thief may have changed that.
// With ErrOffersMayStand the key is good, and its writers end those offers as soon as they can.
// After any other error, call it again.
func (c *Client) Recover(ctx context.Context, recovery RecoveryKey) (Key, error) {
	key, err := members.Recover(ctx, c.conn, recovery)
	if err != nil {
		return key, err
	}
	return key, trading.DisownOffers(ctx, c.opener(), key)
}

// ErrOffersMayStand reports a Recover that has stopped the earlier keys, whose offers may still be taken: some teller
// has
// yet to get the new key's word, as on full disks. It is an ErrInDoubt too.
var ErrOffersMayStand = trading.ErrOffersMayStand

// ErrStranded reports a desk whose leaving could lose money for good. Nothing has changed.
var ErrStranded = members.ErrStranded

// Leavers returns the desks that a proposal removes.
func Leavers(p *Proposal) []Address {
	return members.Leavers(p)
}

// CheckLeavers returns an ErrInvalid if a proposal removes a desk that has not bound its chain to the account.
// Such a chain could not be closed, and the desk could still bind it afterwards.
func (c *Client) CheckLeavers(ctx context.Context, key Key, p *Proposal) error {
	return members.CheckLeavers(ctx, c.conn, key, p)
}

// ErrSuperseded reports a proposal whose account has been amended in another way since. Propose it again.
var ErrSuperseded = members.ErrSuperseded

// Unjoined returns the listed desks to which nothing was on its way at a root, since they have not joined even now.
// Such a key is paid at a teller. The root alone cannot tell that: it may hold a payment, and lack its payee's join.
func (c *Client) Unjoined(ctx context.Context, account *Account, root *Root) (desks []Address, _ error) {
	return members.Unjoined(ctx, c.conn, account, root)
}
