package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/banking"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/wallets"
)

var (
	// ErrNotBank is an ErrInvalid: no treasury that the network file trusts names the key as a bank.
	ErrNotBank = partition.ErrNotBank
	// ErrUnknownPayout is an ErrUnknownKey: the bank has credited no payout with that note's id. That closes nothing.
	ErrUnknownPayout = banking.ErrUnknownPayout
)

// Deposit has a bank bring money into a treasury, at a desk or in a wallet's account. A wallet's is in the treasury
// that p.From names, or else the first of which the key is a bank. The id is required, and works as Pay's.
// It credits once even if the operators have lost the bank's last transitions.
//
// Saved means that it is on its way. If it is not credited, the bank gets a note that DeclinesDeposit, with its Ref.
func (w *Writer) Deposit(ctx context.Context, id string, p Payment) (Result, error) {
	return banking.Deposit(ctx, w.writer, id, p)
}

// SettlePayout tells a payout's payer that the bank has paid it outside. It takes the id of the note, which a writer
// with Bank or KeepPayouts must have credited. Repeating it is safe. It is refused once the payout was returned.
func (w *Writer) SettlePayout(ctx context.Context, payout NoteID) (Result, error) {
	return banking.SettlePayout(ctx, w.writer, payout)
}

// ReturnPayout gives such a payout back, even one that was settled. Repeating it is safe, and the first reason stands.
func (w *Writer) ReturnPayout(ctx context.Context, payout NoteID, reason string) (Result, error) {
	return banking.ReturnPayout(ctx, w.writer, payout, reason)
}

// IsBank reports whether an address is a bank of any treasury whose tellers the network file lists.
func (c *Client) IsBank(ctx context.Context, address Address) (bool, error) {
	return c.conn.IsBank(ctx, address)
}

// EverBank is IsBank, and also reports a bank that was removed. That still has its last day to settle.
func (c *Client) EverBank(ctx context.Context, address Address) (bool, error) {
	now, formerly, err := c.conn.BankOf(ctx, address)
	if len(now)+len(formerly) > 0 {
		return true, nil
	}
	return false, err
}

// Allowance reads from a teller's chain what a bank may deposit to its wallets. With no Limits that is nothing.
func (c *Client) Allowance(ctx context.Context, teller Key, bank Address) (Controls, error) {
	return wallets.Allowance(ctx, c.conn, teller, bank)
}

// SetAllowance has a running teller record that. Give it what Allowance returned, with other Limits.
// If another call has set it since, it is ErrRefused. After ErrInDoubt, read and set it again.
func (c *Client) SetAllowance(ctx context.Context, teller Key, bank Address, allowed Controls) error {
	return wallets.SetAllowance(ctx, c.conn, teller, bank, allowed)
}

// PayoutOf returns the payout that a bank's settlement or return is about, given the ID that it has in events.
func PayoutOf(id string) (payout NoteID, is bool) { return api.PayoutIn(id) }
