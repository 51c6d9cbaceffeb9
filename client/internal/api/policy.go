package api

import (
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// SortedPolicy returns the one form in which a policy is recorded.
func SortedPolicy(p *ledger.Policy) *ledger.Policy {
	if p == nil {
		return nil
	}
	senders := slices.SortedFunc(slices.Values(p.Senders), format.Address.Compare)
	return &ledger.Policy{Anyone: p.Anyone, Senders: slices.Compact(senders), Label: p.Label, Removed: p.Removed}
}

func CheckLimits(p *ledger.Policy) error {
	if p != nil && (len(p.Senders) > ledger.MaxSenders || len(p.Label) > ledger.MaxLabel) {
		return fmt.Errorf("a policy has at most %d senders, and a label of at most %d bytes", ledger.MaxSenders, ledger.MaxLabel)
	}
	if p != nil && p.Removed != nil && len(p.Removed.Senders) > ledger.MaxRemoved {
		return fmt.Errorf("a policy remembers at most %d removed senders", ledger.MaxRemoved)
	}
	return nil
}

// AcceptFrom returns a WriterOptions.Accept that credits messages, the notes of these senders and of the desk's banks,
// what the desks and tellers of the account with this id paid, and a wallet's payment of an earlier
// release out of what this desk owes it. The zero id is no account. Prefer WriterOptions.Credit, which a standby inherits.
func AcceptFrom(account format.Hash, senders ...format.Address) func(*Incoming) bool {
	trusted := make(map[format.Address]bool, len(senders))
	for _, sender := range senders {
		trusted[sender] = true
	}
	return func(note *Incoming) bool {
		colleague := account != (format.Hash{}) && !note.Direct() && note.Stamp.Account == account
		note.inner.Listed = note.inner.Listed || trusted[note.From]
		return note.Amount == 0 || note.inner.Listed || colleague || note.PassTo != nil
	}
}

// AcceptAll is a WriterOptions.Accept that lets anyone with a token add any amount to the balance.
func AcceptAll(*Incoming) bool { return true }
