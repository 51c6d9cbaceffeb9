package client

import (
	"noterelay.example/noterelay/internal/format"
)

type (
	// A Roster is what amendments have made of an account's members.
	Roster = format.Roster
	// A NewKey records in a Roster that a desk's key was replaced.
	NewKey = format.NewKey
	// A Proposal is an account and its next Roster. Make one with Account.Propose, and have desks Sign it.
	Proposal = format.Proposal
	// An Approval is one desk's signature of a Proposal.
	Approval = format.Approval
)
