package client

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/words"
)

// Words are a wallet's twelve recovery words. Whoever has them can take the wallet over, so store them on no device.
type Words = words.Words

// NewWords draws words at random. Show their List, have the owner type them back, and then call Protect.
func NewWords() Words { return words.New() }

// ParseWords reads words in any case, with any spaces, marks or numbers between. Its ErrInvalid names a misspelt one.
func ParseWords(text string) (Words, error) {
	w, err := words.Parse(text)
	if err != nil {
		return w, api.Invalid(err)
	}
	return w, nil
}

var (
	// ErrUnknownWords is also ErrInvalid. The words are well spelt, and protect no wallet.
	ErrUnknownWords = wallets.ErrUnknownWords
	// ErrKeyReplaced says that the wallet was recovered since this key was made. An order is then in doubt, since an
	// earlier try may have been paid. Repeat its id with the new key.
	ErrKeyReplaced error = slip.ReplacedKey
)

// IsProtected asks a wallet's tellers whether any has recovery words for it.
func (c *Client) IsProtected(ctx context.Context, key Key) (bool, error) {
	return wallets.IsProtected(ctx, c.conn, key)
}

// Protect gives a wallet its recovery words, for good. Save the key that it returns in place of the one that was given:
// that also names them to the tellers of treasuries that the network file gets later.
// It is ErrRefused if a teller has other words, or has frozen the wallet. After ErrInDoubt, repeat it with the same
// words.
func (c *Client) Protect(ctx context.Context, key Key, w Words) (Key, error) {
	return wallets.Protect(ctx, c.conn, key, w)
}

// RecoveredWallet is what RecoverWallet has come to.
type RecoveredWallet = wallets.Recovered

// RecoverWallet makes a new key for the wallet that has these words, and has its tellers shut out all earlier ones.
// Others go on paying the key's Wallet, which is the old address. Its Address is only the mailbox for tellers' advices.
// Direct notes still come to its First key, so give that to Inbox or a Writer to read them.
//
// The result comes with ErrInDoubt if a teller has not answered, and with ErrRefused if one does not have the words.
// Keep its key then too: other tellers may heed it already, and any use of it tells the rest again.
func (c *Client) RecoverWallet(ctx context.Context, w Words) (*RecoveredWallet, error) {
	return wallets.Recover(ctx, c.conn, w)
}

// An EarlierMovement is a Movement with the earlier key's Generation, and its Number in that key's chain.
type EarlierMovement = history.EarlierMovement

// UnderEarlierKeys returns the changes to a recovered wallet's accounts from before its key, oldest first.
// Whoever has an earlier key can hide or falsify those, but not the balance.
func (c *Client) UnderEarlierKeys(ctx context.Context, key Key) ([]EarlierMovement, error) {
	return history.UnderEarlierKeys(ctx, c.conn, key)
}

// PaysFromAccount reports whether an id is bound to an account. A recovered wallet's other ids are its First key's to
// Find.
func (c *Client) PaysFromAccount(ctx context.Context, key Key, id string) (bool, error) {
	if _, named := keyed.ClaimedSource(id, c.conn.Treasuries()); named {
		return true, nil
	}
	record, err := c.conn.FindRecord(ctx, key, id)
	return record != nil && record.Treasury != Hash{}, err
}

type (
	// A StaffKey sets wallets' Controls until it ends. It can neither pay, nor read a balance.
	StaffKey = slip.StaffKey
	// A WalletReport says how a wallet stands at its teller.
	WalletReport = slip.Report
)

// NewStaffKey derives one from some tellers' keys, and asks nobody. Replacing a teller's key voids it there.
func NewStaffKey(network *Network, name string, until time.Time, tellers ...Key) (*StaffKey, error) {
	return wallets.NewStaffKey(network, name, until, tellers...)
}

// ReportOn asks a wallet's teller how it stands. It is ErrRefused if the staff key has ended.
func (c *Client) ReportOn(ctx context.Context, staff *StaffKey, wallet Address) (*WalletReport, error) {
	return wallets.AskAsStaff(ctx, c.conn, staff, slip.Control{Wallet: wallet})
}

// SetControlsAsStaff is SetControls for the Controls that ReportOn returned, with your changes. With limitsOnly it is
// SetLimits.
func (c *Client) SetControlsAsStaff(
	ctx context.Context, staff *StaffKey, wallet Address, controls Controls, limitsOnly bool,
) (*WalletReport, error) {
	controls.Version++
	return wallets.AskAsStaff(ctx, c.conn, staff, slip.Control{Wallet: wallet, Controls: controls, LimitsOnly: limitsOnly})
}
