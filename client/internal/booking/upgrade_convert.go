package booking

import (
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// book applies the rules to one note.
func (d *Draft) book(note *money.Note) money.Verdict {
	if !d.Teller && upgrade.Concerns(note) {
		return d.Earlier.Book(d.Draft, d.Facts, note)
	}
	if upgrade.IsCollected(d, d.Facts, note) {
		d.PaidAsWallet = true
		return money.Verdict{Why: slip.Why{Reason: slip.AtHome, Words: "it was paid to this desk's account at a teller, and will come as a payment from there"}}
	}
	verdict := d.Book(note)
	d.PaidAsWallet = d.PaidAsWallet || !d.Teller && d.Earlier.NoteAccount(d, note, verdict)
	return verdict
}
