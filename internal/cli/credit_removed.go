package cli

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Nothing says which of two key files is newer. So the chain remembers what the flags removed, and no lines list that again.

// withKeyFile amends a policy with the lines of the key file, less what a flag has removed.
func (p *statedPolicy) withKeyFile(recorded *client.Policy) *client.Policy {
	next := amended(recorded, p.keyFile)
	if recorded.Removed.IsEmpty() {
		return next
	}
	for _, sender := range recorded.Removed.Senders {
		if i := slices.Index(next.Senders, sender); i >= 0 && !slices.Contains(recorded.Senders, sender) {
			next.Senders = slices.Delete(next.Senders, i, i+1)
			p.report("The key file names %v, but a flag has removed that sender. To list it again, give --credit-from %[1]v.", sender)
		}
	}
	if next.Anyone && !recorded.Anyone { // it would credit the removed senders too
		next.Anyone = false
		p.report("The key file names anyone, but a flag has narrowed that. To credit anyone again, give --credit-from anyone.")
	}
	return next
}

// removed returns what the flags of this run and earlier ones have removed, and is not listed now. Unflagged is chosen before these flags.
func (p *statedPolicy) removed(recorded, unflagged, chosen *client.Policy) *client.Removed {
	earlier := cmp.Or(recorded.Removed, new(client.Removed))
	anyone, senders := earlier.Anyone, slices.Concat(earlier.Senders, p.stop)
	if p.flag != nil && !p.flag.Anyone {
		anyone = anyone || recorded.Anyone || unflagged.Anyone
		if len(p.flag.Senders) == 0 {
			senders = slices.Concat(senders, recorded.Senders, unflagged.Senders)
		}
	}
	next := &client.Removed{Anyone: anyone && !chosen.Anyone}
	for _, sender := range senders {
		if !slices.Contains(chosen.Senders, sender) && !slices.Contains(next.Senders, sender) {
			next.Senders = append(next.Senders, sender)
		}
	}
	next.Senders = next.Senders[max(0, len(next.Senders)-ledger.MaxRemoved):]
	if next.Equal(recorded.Removed) {
		return recorded.Removed
	}
	return next
}
