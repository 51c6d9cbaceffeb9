package format

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

// An account's amendments are the transitions of a chain whose address is the account's id. Nobody
// has a key for it: anyone may submit a transition that enough desks have signed. So the operators
// commit one amendment of each version, and its certificate proves the roster to whoever holds it.

// amendmentPrefix begins the change of such a transition.
const amendmentPrefix = "noterelay/roster"

// Closing is the claim that ends the chain of a desk that has left its account. No writer may make it.
var Closing = Claim{Counter: math.MaxUint64, Nonce: math.MaxUint64}

// A Proposal is an account, and the roster that it is to have next.
type Proposal struct {
	Account Account
	Roster  Roster
}

// Code implements codec.Value.
func (p *Proposal) Code(c *codec.Coder) {
	p.Account.Code(c)
	p.Roster.Code(c)
}

// Propose returns a proposal that changes nothing yet. Edit its Roster.
func (a *Account) Propose() *Proposal {
	p := &Proposal{Account: *a, Roster: a.Roster()}
	p.Roster.Version++
	return p
}

// Digest is what the desks sign.
func (p *Proposal) Digest(net *Network) Hash { return p.Roster.Digest(net, p.Account.ID(net)) }

// Check checks that the roster may follow the account's.
func (p *Proposal) Check(net *Network) error {
	before, r, next := p.Account.Roster(), &p.Roster, p.Account.With(p.Roster, Stretch{})
	if err := errors.Join(p.Account.Verify(net), next.Check(), p.Account.checkTellersFollow(r.Tellers.Addresses)); err != nil {
		return err
	}
	isStranger := func(desk Address) bool { return next.Index(desk) < 0 }
	desks := next.deskCount() - len(r.Left)
	switch {
	case r.Version != before.Version+1:
		return errors.New("an amendment must make the next version of its account")
	case !extends(r.Joined, before.Joined) || !extends(r.Left, before.Left):
		return errors.New("an amendment cannot undo that a desk joined or left")
	case slices.ContainsFunc(r.Left, isStranger) || repeats(r.Left):
		return errors.New("only a desk of the account can leave it, and only once")
	case slices.ContainsFunc(p.Account.AllBanks(), func(bank Address) bool { return !next.EverBank(bank) }):
		return errors.New("a bank that is removed must stay among the former banks, or it could spend again what it was paid")
	case r.Threshold < 1 || int(r.Threshold) > desks:
		return fmt.Errorf("the account would have %d desks, so it cannot need %d of them to sign", desks, r.Threshold)
	}
	return nil
}

func extends(list, start []Address) bool {
	return len(list) >= len(start) && slices.Equal(list[:len(start)], start)
}

// An Approval is one desk's signature of a proposal.
type Approval struct {
	Desk      Address
	Custody   *Custody // if its key came from a recovery
	Signature Signature
}

// Code implements codec.Value.
func (s *Approval) Code(c *codec.Coder) {
	s.Desk.Code(c)
	codec.Option(c, &s.Custody)
	s.Signature.Code(c)
}

// Sign returns a desk's approval of the proposal.
func (p *Proposal) Sign(net *Network, key Key) Approval { return Approve(net, key, p.Digest(net)) }

// Approve signs a digest as a desk, with its first key or one that replaced it.
func Approve(net *Network, key Key, digest Hash) Approval {
	approval := Approval{Desk: key.Address(), Signature: net.Sign(key.Signer(), digest)}
	if custody := key.Custody(); custody.Generation > 0 {
		approval.Custody = &custody
	}
	return approval
}

// Holds reports whether one of the desk's keys has signed the digest.
func (s *Approval) Holds(net *Network, digest Hash) bool {
	return s.custody().Signed(net, s.Desk, digest, s.Signature)
}

// KeyCustody returns the custody of the key that signed, which is zero unless that came from a recovery.
func (s *Approval) KeyCustody() Custody { return *s.custody() }

func (s *Approval) custody() *Custody { return cmp.Or(s.Custody, &Custody{}) }

// CheckApproval checks that a key which has a vote has signed the proposal.
func (p *Proposal) CheckApproval(net *Network, s *Approval) error {
	return p.checkApproval(net, p.Digest(net), s)
}

func (p *Proposal) checkApproval(net *Network, digest Hash, s *Approval) error {
	if p.Account.Index(s.Desk) < 0 || p.Account.IsTeller(s.Desk) || !p.Account.AdmitsKey(s.Desk, s.custody()) {
		return fmt.Errorf("this key of %v has no vote in the account", s.Desk)
	}
	if !s.Holds(net, digest) {
		return fmt.Errorf("the signature of %v is not of this proposal", s.Desk)
	}
	return nil
}

// An Amendment is a proposal with the desks' approval.
type Amendment struct {
	Proposal
	Approvals []Approval
	Farewell  *Farewell // of the desk that it removes; nil if it removes none, or abandons them
}

// Code implements codec.Value. An amendment ends its input.
func (m *Amendment) Code(c *codec.Coder) {
	m.Proposal.Code(c)
	codec.List(c, &m.Approvals, MaxPartitions)
	if m.Farewell != nil || c.More() {
		codec.Ref(c, &m.Farewell)
	}
}

// Check checks the proposal, that enough desks have signed it, and its farewell.
func (m *Amendment) Check(net *Network) error {
	if err := m.Proposal.Check(net); err != nil {
		return err
	}
	digest, signed := m.Digest(net), map[Address]bool{}
	for i := range m.Approvals {
		approval := &m.Approvals[i]
		if signed[approval.Desk] {
			return fmt.Errorf("%v has signed twice", approval.Desk)
		}
		if err := m.checkApproval(net, digest, approval); err != nil {
			return err
		}
		signed[approval.Desk] = true
	}
	if needed := int(m.Account.Roster().Threshold); len(signed) < needed {
		return fmt.Errorf("%d desks have signed, and the account needs %d", len(signed), needed)
	}
	return m.Farewell.check(net, &m.Proposal)
}

// Transition returns the transition that makes the amendment.
func (m *Amendment) Transition(net *Network) *Transition {
	t := &Transition{Change: codec.Append([]byte(amendmentPrefix), m)}
	t.Header = Header{
		Partition: Address(m.Account.ID(net)), Number: m.Roster.Version, SubRoot: m.Digest(net),
		ChangeHash: ChangeHash(net, t.Change), SpentHash: SpentHash(net, nil), PaidHash: PaidHash(net, nil),
	}
	if before := m.Account.amended; before != nil {
		t.Previous = before.proof.Headers[0].Hash(net)
	}
	return t
}

// Amends reports whether t is an amendment's, which Check has then checked in place of a signature.
func (t *Transition) Amends() bool { return bytes.HasPrefix(t.Change, []byte(amendmentPrefix)) }

// MostApprovals bounds the approvals that t holds, without reading it. Each has a node check a signature, and ask a majority about a key.
func (t *Transition) MostApprovals() int {
	if !t.Amends() {
		return 0
	}
	return min(len(t.Change)/(len(Address{})+len(Signature{})), MaxPartitions)
}

// DecodeAmendment reads the change of a transition that Amends. It does not check it.
func DecodeAmendment(change []byte) (*Amendment, error) {
	m := new(Amendment)
	return m, codec.Decode(bytes.TrimPrefix(change, []byte(amendmentPrefix)), m)
}

// OpenAmendment returns the amendment of the transition with this header and change, checked.
func OpenAmendment(net *Network, h *Header, change []byte) (*Amendment, error) {
	m, err := DecodeAmendment(change)
	if err == nil {
		err = m.Check(net)
	}
	if err == nil && m.Transition(net).Hash(net) != h.Hash(net) {
		err = errors.New("an amendment does not match its header")
	}
	return m, err
}
