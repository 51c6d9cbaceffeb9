package deskd

import (
	"fmt"

	"noterelay.example/noterelay/client"
)

// A Policy says whose notes a desk credits. The zero value credits only what the desks of its own account paid.
type Policy struct {
	Anyone  bool
	Senders []client.Address
}

// ParsePolicy reads a list of addresses, which may hold the words "anyone" and "none".
func ParsePolicy(senders []string) (Policy, error) {
	var policy Policy
	for _, sender := range senders {
		if sender == "anyone" || sender == "none" {
			policy.Anyone = policy.Anyone || sender == "anyone"
			continue
		}
		address, err := client.ParseAddress(sender)
		if err != nil {
			return Policy{}, fmt.Errorf("%w; give a sender's address, or the word anyone or none", err)
		}
		policy.Senders = append(policy.Senders, address)
	}
	return policy, nil
}

const untrusted = "the sender is outside the account, and not listed with --credit-from"

// Accept returns the client.WriterOptions.Accept of a partition in this account, or with zero in none.
func (p Policy) Accept(account client.Hash) func(*client.Incoming) bool {
	if p.Anyone {
		return client.AcceptAll
	}
	backed := client.AcceptFrom(account, p.Senders...)
	return func(note *client.Incoming) bool {
		if backed(note) {
			return true
		}
		note.Discarded = untrusted
		return false
	}
}
