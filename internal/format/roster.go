package format

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

// A Roster is what an account's amendments have made of its members. Version 0 is the account as it was founded.
type Roster struct {
	Version   uint64
	Threshold uint16    // how many desks must sign the next amendment
	Joined    []Address // their leaves follow the founders', in this order
	Left      []Address // they keep their leaves
	Auditors  []Address
	NewKeys   []NewKey

	// Change these two with AddBank and RemoveBank.
	Banks       []Address
	FormerBanks []Address

	Tellers Tellers // set them with AddTellers
}

// isLong reports whether the roster needs its long form, which a 0 in place of the threshold announces.
// One that uses none of the later fields keeps the short form, and so its digest.
func (r *Roster) isLong() bool {
	return r.Threshold == 0 || len(r.Banks)+len(r.FormerBanks) > 0 || !r.Tellers.isZero()
}

// Code implements codec.Value.
func (r *Roster) Code(c *codec.Coder) {
	if c.Decoding() {
		*r = Roster{}
	}
	codec.Uint(c, &r.Version)
	second := r.Threshold
	if r.isLong() {
		second = 0
	}
	codec.Uint(c, &second)
	if second == 0 {
		codec.Uint(c, &r.Threshold)
		codec.List(c, &r.Banks, MaxBanks)
		codec.List(c, &r.FormerBanks, MaxBanksEver)
		r.Tellers.Code(c)
		if !r.isLong() {
			c.Fail(errors.New("a roster is not in its shortest form"))
		}
	} else if c.Decoding() {
		r.Threshold = second
	}
	codec.List(c, &r.Joined, MaxPartitions)
	codec.List(c, &r.Left, MaxPartitions)
	codec.List(c, &r.Auditors, MaxAuditors)
	codec.List(c, &r.NewKeys, MaxPartitions)
}

// Digest is what desks sign to give the account with this id the roster.
func (r *Roster) Digest(net *Network, id Hash) Hash {
	return net.Digest("roster", func(c *codec.Coder) {
		id.Code(c)
		r.Code(c)
	})
}

// A NewKey takes the vote and the reads of a desk from its keys before a generation.
type NewKey struct {
	Desk, Recovery Address
	Generation     uint16
}

// Code implements codec.Value.
func (k *NewKey) Code(c *codec.Coder) {
	k.Desk.Code(c)
	k.Recovery.Code(c)
	codec.Uint(c, &k.Generation)
}

func (k NewKey) String() string {
	return fmt.Sprintf("desk %v votes and reads only with generation %d or later of recovery key %v", k.Desk, k.Generation, k.Recovery)
}

// amended is the part of an Account that its amendments have added.
type amended struct {
	founded *Account
	roster  Roster
	proof   Stretch // begins with the header of the amendment that made the roster
}

// Founded returns the account as it was founded, which is what its id is the hash of.
func (a *Account) Founded() *Account {
	if a.amended == nil {
		return a
	}
	return a.amended.founded
}

// Roster returns a copy of the account's roster.
func (a *Account) Roster() Roster {
	if a.amended == nil {
		return Roster{
			Threshold: cmp.Or(a.Threshold, uint16(a.deskCount())),
			Auditors:  slices.Clone(a.Auditors), Banks: slices.Clone(a.Banks), Tellers: a.Tellers.clone(),
		}
	}
	r := a.amended.roster
	r.Joined, r.Left = slices.Clone(r.Joined), slices.Clone(r.Left)
	r.Auditors, r.NewKeys = slices.Clone(r.Auditors), slices.Clone(r.NewKeys)
	r.Banks, r.FormerBanks, r.Tellers = slices.Clone(r.Banks), slices.Clone(r.FormerBanks), r.Tellers.clone()
	return r
}

// Version counts the account's amendments. It is 0 for nil.
func (a *Account) Version() uint64 {
	if a == nil || a.amended == nil {
		return 0
	}
	return a.amended.roster.Version
}

// Newer returns the later of two versions of one account, or a if they are the same.
func (a *Account) Newer(b *Account) *Account {
	if b.Version() > a.Version() {
		return b
	}
	return a
}

// HasLeft reports whether an amendment has removed a desk.
func (a *Account) HasLeft(desk Address) bool {
	return a != nil && a.amended != nil && slices.Contains(a.amended.roster.Left, desk)
}

// AdmitsKey is Admits for one of a member's keys, which an amendment may have declared to be replaced.
func (a *Account) AdmitsKey(reader Address, key *Custody) bool {
	if a.amended != nil {
		for _, least := range a.amended.roster.NewKeys {
			if least.Desk == reader && !key.AtLeast(least.Recovery, least.Generation) {
				return false
			}
		}
	}
	return a.Admits(reader)
}

// With returns the account under a roster. Proof must begin with the header of the amendment that made it.
func (a *Account) With(roster Roster, proof Stretch) *Account {
	founded := a.Founded()
	return &Account{
		Name: founded.Name, Partitions: slices.Concat(founded.Partitions, roster.Joined), Auditors: roster.Auditors, Banks: roster.Banks,
		Tellers: roster.Tellers, amended: &amended{founded, roster, proof},
	}
}

// An account begins with the length of its name, or with one of these marks.
const (
	amendedMark   = maxAccountName + 1
	thresholdMark = maxAccountName + 2 // it was founded with a threshold
	longMark      = maxAccountName + 3 // it was founded with banks or tellers, and perhaps a threshold
)

// firstNumber begins the encoding of an account as it was founded.
func (a *Account) firstNumber() uint64 {
	switch {
	case len(a.Banks) > 0 || !a.Tellers.isZero():
		return longMark
	case a.Threshold > 0:
		return thresholdMark
	}
	return uint64(len(a.Name))
}

// Code implements codec.Value.
func (a *Account) Code(c *codec.Coder) {
	first := a.firstNumber()
	if a.amended != nil {
		first = amendedMark
	}
	codec.Uint(c, &first)
	if c.Decoding() && first == amendedMark {
		parts := amended{founded: new(Account)}
		parts.code(c)
		*a = *parts.founded.With(parts.roster, parts.proof)
		return
	}
	if c.Decoding() {
		a.amended = nil
	}
	if a.amended != nil {
		a.amended.code(c)
	} else {
		a.codeFounded(c, first)
	}
}

func (m *amended) code(c *codec.Coder) {
	first := m.founded.firstNumber()
	codec.Uint(c, &first)
	m.founded.codeFounded(c, first)
	m.roster.Code(c)
	m.proof.Code(c)
}

// codeFounded codes what follows the first number.
func (a *Account) codeFounded(c *codec.Coder, first uint64) {
	if c.Decoding() {
		a.Threshold, a.Banks, a.Tellers = 0, nil, Tellers{}
	}
	if first == longMark {
		codec.List(c, &a.Banks, MaxBanks)
		a.Tellers.Code(c)
	}
	nameLength := first
	if first == thresholdMark || first == longMark {
		nameLength = uint64(len(a.Name))
		codec.Uint(c, &a.Threshold)
		codec.Uint(c, &nameLength)
	}
	a.codeMembers(c, nameLength)
	if c.Decoding() && a.firstNumber() != first {
		c.Fail(errors.New("an account is not in its shortest form"))
	}
}

// codeMembers codes what follows the length of the name.
func (a *Account) codeMembers(c *codec.Coder, nameLength uint64) {
	switch {
	case !c.Decoding():
		c.Fixed([]byte(a.Name))
	case nameLength > maxAccountName:
		c.Fail(fmt.Errorf("%d is over the limit of %d", nameLength, maxAccountName))
	default:
		name := make([]byte, nameLength)
		c.Fixed(name)
		a.Name = string(name)
	}
	codec.List(c, &a.Partitions, MaxPartitions)
	codec.List(c, &a.Auditors, MaxAuditors)
}

// Verify is Check, and also checks that the operators have committed the account's roster.
func (a *Account) Verify(net *Network) error {
	if err := a.Check(); err != nil || a.amended == nil {
		return err
	}
	id, m := a.ID(net), a.amended
	if err := m.proof.Verify(net, Address(id)); err != nil {
		return err
	}
	if m.proof.Headers[0].SubRoot != m.roster.Digest(net, id) {
		return errors.New("an account's roster is not the one that was committed")
	}
	return nil
}

// A RosterPlace says which version of its account a chain follows, and which of its transitions carries that.
// It is zero while the chain follows version 0, which transition 1 carries.
type RosterPlace struct{ Version, Number uint64 }

// Code implements codec.Value.
func (p *RosterPlace) Code(c *codec.Coder) {
	codec.Uint(c, &p.Version)
	codec.Uint(c, &p.Number)
}

// Next returns the place that transition number states if it follows the account, and whether it must carry that.
func (p RosterPlace) Next(number uint64, account *Account) (next RosterPlace, carries bool) {
	if account.Version() > p.Version {
		return RosterPlace{account.Version(), number}, true
	}
	return p, number == 1 && account != nil
}
