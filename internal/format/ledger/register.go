package ledger

import (
	"encoding/binary"
	"errors"
	"slices"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A partition's register is a private map of all that it must remember besides its
// balances. Each change lists its edits, so the key alone can rebuild it. This file
// names the records: a key is a table's letter, and then the fields that pick one out.
const (
	policyTable   = 'p'
	tagsTable     = 't'
	returnedTable = 'r'
	heldTable     = 'h'
	owedTable     = 'o'
	backingTable  = 'b'
	excessTable   = 'e'
	overlapTable  = 'd'
	accountTable  = 'a'
	refusalsTable = 'n'
)

const maxRecordKey = 128

// An Edit sets a record of the register. One with no Value deletes it.
type Edit struct {
	Key   string
	Value []byte
}

// Code implements codec.Value.
func (e *Edit) Code(c *codec.Coder) {
	c.Text(&e.Key, maxRecordKey)
	c.Bytes(&e.Value, format.MaxChange)
}

// PolicyKey holds the Policy, if one was ever stated.
const PolicyKey = string(policyTable)

// Limits of a Policy.
const (
	MaxSenders = 1024
	MaxLabel   = 32
)

// A Policy says whose notes a partition credits, besides the payments of the desks that it trusts.
type Policy struct {
	// Anyone lets whoever has a token add any amount to the balance.
	Anyone bool
	// Senders may add any amount, by a direct note or a payment.
	Senders []format.Address
	// Label is for the program that stated the policy, and changes no rule. It has at most MaxLabel bytes.
	Label string
	// Removed is for that program too. It has a record of its own, which nil leaves as it is. An early policy does not keep it.
	Removed *Removed
}

// Code implements codec.Value.
func (p *Policy) Code(c *codec.Coder) {
	c.Bool(&p.Anyone)
	codec.List(c, &p.Senders, MaxSenders)
	if p.Label != "" || c.More() {
		c.Text(&p.Label, MaxLabel)
	}
}

// Equal reports whether p and q list the same, in the same order.
func (p *Policy) Equal(q *Policy) bool {
	return p.Anyone == q.Anyone && slices.Equal(p.Senders, q.Senders) && p.Label == q.Label
}

// TagsKey holds a Tag for each output of a transition, one after another, and then their salt.
func TagsKey(number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte{tagsTable}, number))
}

// TagBytes is the length of a Tag.
const TagBytes = 8

// A Tag lets a payer recognise its own payment when that comes back. It can be
// short because only the payer can compute it. A return's is zero, and matches nothing.
type Tag [TagBytes]byte

// TagOf returns the tag of an output that key paid.
func TagOf(net *format.Network, key format.Key, id format.NoteID, to format.Address, asset string, amount uint64, route codec.Value) Tag {
	seed := key.Seed()
	digest := net.Digest("output tag", func(c *codec.Coder) {
		c.Fixed(seed[:])
		id.Code(c)
		to.Code(c)
		c.Text(&asset, MaxAsset)
		codec.Uint(c, &amount)
		route.Code(c)
	})
	digest[0] |= 1
	return Tag(digest[:])
}

func appendOutput(key []byte, number uint64, index uint16) string {
	return string(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(key, number), index))
}

// ReturnedKey is present once an output of this chain has come back.
func ReturnedKey(number uint64, index uint16) string {
	return appendOutput([]byte{returnedTable}, number, index)
}

// ReturnedOutput is the inverse of ReturnedKey. The number is 0 for any other key.
func ReturnedOutput(key string) (number uint64, index uint16) {
	if len(key) != len(ReturnedKey(0, 0)) || key[0] != returnedTable {
		return 0, 0
	}
	return binary.BigEndian.Uint64([]byte(key[1:])), binary.BigEndian.Uint16([]byte(key[9:]))
}

// DeclinedKey is present once the chain has consumed a recipient's word that it did not credit a direct note.
// Anyone can send such a word about any note, so the key names who did.
func DeclinedKey(recipient format.Address, note format.NoteID) string {
	return ReturnedKey(0, 0) + string(recipient[:16]) + string(note[:])
}

// CameBackKey holds the CameBack of the payment with this Ref.
func CameBackKey(ref [16]byte) string { return ReturnedKey(0, 0) + string(ref[:]) }

// CameBack is how much of a payment has come back. An outsider may return a part.
type CameBack struct {
	Asset  string
	Amount uint64
}

// Code implements codec.Value.
func (b *CameBack) Code(c *codec.Coder) {
	c.Text(&b.Asset, MaxAsset)
	codec.Uint(c, &b.Amount)
}

// With adds a return. One of another asset begins anew.
func (b CameBack) With(asset string, amount uint64) *CameBack {
	if b.Asset == asset {
		amount += min(b.Amount, ^amount)
	}
	return &CameBack{asset, amount}
}

// Lasting reports whether a record is written once and kept for ever, as those under a TagsKey or a ReturnedKey are.
func Lasting(key string) bool { return key != "" && (key[0] == tagsTable || key[0] == returnedTable) }

// Every HeldKey begins with HeldPrefix, and comes before HeldEnd.
const (
	HeldPrefix = string(heldTable)
	HeldEnd    = string(heldTable + 1)
)

// HeldKey holds the return of a payer's output, while the payer's mailbox has no room for it.
func HeldKey(payer format.Address, number uint64, index uint16) string {
	return appendOutput(append([]byte{heldTable}, payer[:]...), number, index)
}

// Every OwedKey is at least OwedPrefix, and below OwedEnd.
const (
	OwedPrefix = string(owedTable)
	OwedEnd    = string(owedTable + 1)
)

// OwedKey holds the Sum that a desk has paid a wallet, less what the wallet has spent or returned.
// Half an address is enough: nobody can find a key that shares it with another's.
func OwedKey(wallet format.Address, asset string) string {
	return string(owedTable) + string(wallet[:16]) + asset
}

// A Sum is an amount that is recorded for a wallet.
type Sum uint128.Uint128

// Code implements codec.Value.
func (s *Sum) Code(c *codec.Coder) {
	codec.Uint(c, &s.Lo)
	codec.Uint(c, &s.Hi)
}

// BackingKey holds a wallet's Backing for an asset.
func BackingKey(asset string) string { return string(backingTable) + asset }

// A Share is what one desk owes a wallet.
type Share struct {
	Desk   format.Address
	Amount uint64
}

// Backing is a wallet's own record of the desks that owe it an asset.
type Backing []Share

// Code implements codec.Value.
func (b *Backing) Code(c *codec.Coder) {
	codec.Each(c, (*[]Share)(b), format.MaxPartitions, func(c *codec.Coder, s *Share) {
		s.Desk.Code(c)
		codec.Uint(c, &s.Amount)
		if c.Decoding() && s.Amount == 0 {
			c.Fail(errors.New("a share of nothing must be left out"))
		}
	})
}

// OverlapKey holds, as a Backing, how much of each desk's share a carry-over may have counted a second time.
func OverlapKey(asset string) string { return string(overlapTable) + asset }

// ExcessKey holds a wallet's Excess for an asset.
func ExcessKey(asset string) string { return string(excessTable) + asset }

// An ExcessShare is what one desk owes a wallet beyond its Share, which holds only 64 bits.
type ExcessShare struct {
	Desk   format.Address
	Amount Sum
}

// Excess lists the debts that a Backing cannot hold whole.
type Excess []ExcessShare

// Code implements codec.Value.
func (e *Excess) Code(c *codec.Coder) {
	codec.Each(c, (*[]ExcessShare)(e), format.MaxPartitions, func(c *codec.Coder, s *ExcessShare) {
		s.Desk.Code(c)
		s.Amount.Code(c)
	})
}

// AccountKey holds the id of the account of a desk that has paid this wallet.
func AccountKey(desk format.Address) string { return string(accountTable) + string(desk[:]) }

// RefusalsKey holds a wallet's Refusals for a payee.
func RefusalsKey(payee format.Address) string { return string(refusalsTable) + string(payee[:]) }

// MaxRefusals is the most accounts in Refusals.
const MaxRefusals = 16

// Refusals lists the accounts whose money a payee has turned down, the latest last.
type Refusals []format.Hash

// Code implements codec.Value.
func (r *Refusals) Code(c *codec.Coder) { codec.List(c, (*[]format.Hash)(r), MaxRefusals) }
