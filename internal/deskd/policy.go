package deskd

import (
	"fmt"

	"noterelay.example/noterelay/client"
)

// A Policy says whose notes a desk credits. The zero value credits only what the
// desks of its own account paid, since only that is known to have been debited
// from the same books. A direct note debits nothing, and an outside chain can
// credit itself any amount before it pays.
type Policy struct {
	Anyone  bool
	Senders map[client.Address]bool
}

// ParsePolicy reads a list of addresses, which may hold the words "anyone" and "none".
func ParsePolicy(senders []string) (Policy, error) {
	policy := Policy{Senders: map[client.Address]bool{}}
	for _, sender := range senders {
		if sender == "anyone" || sender == "none" {
			policy.Anyone = policy.Anyone || sender == "anyone"
			continue
		}
		address, err := client.ParseAddress(sender)
		if err != nil {
			return Policy{}, fmt.Errorf("%w; give a sender's address, or the word anyone or none", err)
		}
		policy.Senders[address] = true
	}
	return policy, nil
}

const untrusted = "the sender is outside the account, and not listed with --credit-from"

// Accept returns the client.WriterOptions.Accept of a partition in this account, or with zero in none.
func (p Policy) Accept(account client.Hash) func(*client.Incoming) bool {
	return func(note *client.Incoming) bool {
		colleague := account != (client.Hash{}) && !note.Direct() && note.Stamp.Account == account
		if note.Amount == 0 || p.Anyone || p.Senders[note.From] || colleague {
			return true
		}
		note.Discarded = untrusted
		return false
	}
}
