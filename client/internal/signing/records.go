package signing

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
)

// recordHanded remembers a leaving desk's outputs to its heir. The desk may close only once the heir has consumed them,
// or a return could get there before the records that prove it.
func recordHanded(p *folder.Pending, outputs []Output) {
	if p.Leaving == nil || p.Leaving.Heir == nil || p.Final {
		return
	}
	for i, out := range outputs {
		if out.To == *p.Leaving.Heir && out.Route.Returns == nil {
			api.ExtrasOf(p.Event).Edits[ledger.HandedKey(p.Signed.Number, uint16(i))] = codec.Encode(&ledger.Handed{To: out.To, Note: *out.ID})
		}
	}
}

// knowsIDs reports whether the store has any idempotency key, its own or inherited.
func knowsIDs(b *folder.Book) (bool, error) {
	for _, letter := range []string{layout.IDPrefix, layout.PayoutPrefix} {
		if _, value, err := b.Store.Next(letter, string(letter[0]+1)); err != nil || value != nil {
			return true, err
		}
	}
	return false, nil
}

// Payouts returns what a transition records of its payments.
func Payouts(p *folder.Pending, net *format.Network) (payouts []ledger.Payout) {
	for i, batch := range folder.Batches(p.Event) {
		for j, paid := range batch {
			if paid.ID != "" {
				payouts = append(payouts, ledger.Payout{Key: api.BatchKey(net, paid.ID, j), Terms: [16]byte(p.Payments[i].Terms[:]), Note: paid.NoteID})
			}
		}
	}
	for _, declined := range p.Declined() {
		terms, note := keyed.Refusal(declined.Terms), api.RefusalOf(declined.Declined).NoNote()
		payouts = append(payouts, ledger.Payout{Key: api.PayoutKey(net, declined.ID), Terms: [16]byte(terms[:]), Note: note})
	}
	return payouts
}
