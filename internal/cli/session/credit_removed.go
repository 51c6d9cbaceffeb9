package session

import (
	"slices"

	"noterelay.example/noterelay/client"
)

// Nothing says which of two key files is newer. So its lines only add senders, and never one whose removal the chain records.

// withKeyFile amends a policy with the lines of the key file, less what was removed.
func (p *StatedPolicy) withKeyFile(recorded *client.Policy) *client.Policy {
	next := amended(recorded, p.keyFile)
	if len(next.Senders) == 0 && len(recorded.Senders) > 0 {
		next.Senders = slices.Clone(recorded.Senders)
		p.report("The key file says none, but its lines remove no listed sender. To remove them all, give --credit-from none.")
	}
	if recorded.Removed.IsEmpty() {
		return next
	}
	for _, sender := range recorded.Removed.Senders {
		if i := slices.Index(next.Senders, sender); i >= 0 && !slices.Contains(recorded.Senders, sender) {
			next.Senders = slices.Delete(next.Senders, i, i+1)
			p.report("The key file names %v, but that sender was removed. To list it again, give --credit-from %[1]v.", sender)
		}
	}
	if next.Anyone && !recorded.Anyone { // it would credit the removed senders too
		next.Anyone = false
		p.report("The key file names anyone, but that was narrowed. To credit anyone again, give --credit-from anyone.")
	}
	return next
}
