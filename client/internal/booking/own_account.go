package booking

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// AccountKey is present if a desk was paid as a wallet and cannot turn that down: an earlier release paid it, or its account at a teller is open.
const AccountKey = "za"

// noteAccount reports whether a note that a desk has booked tells of such money.
func (d *Draft) noteAccount(note *money.Note, verdict money.Verdict) bool {
	if d.AccountID == (format.Hash{}) || note.Stamp == nil || note.Stamp.Account != d.AccountID {
		return false
	}
	advice, is := note.Slip.(*slip.Advice)
	holds := verdict.Reason == slip.AtHome || is && advice.Open && (len(advice.Balances) > 0 || advice.Partial)
	if holds {
		d.Set(AccountKey, []byte{1})
	}
	return holds
}

// isCollected reports the advice of a credit that a desk must not turn down, since it has that whole account paid to itself.
func (d *Draft) isCollected(note *money.Note) bool {
	facts := d.Facts
	advice, is := note.Slip.(*slip.Advice)
	return is && advice.Event == slip.Credited && facts.Account != nil && note.Stamp.Account == facts.Treasury && facts.Account.IsTeller(note.From) && d.Get(AccountKey) != nil
}
