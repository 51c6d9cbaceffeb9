// Package books holds the rules for closing a treasury's books. It does no I/O, and has no clock. docs/internals/closing.md lists the rules.
//
// An auditor makes a Call, which names a root. Each member makes a Cut of its flows at that root, and signs it as an Answer.
// A Gathering of those comes to a Verdict, and a Report keeps them, so that anyone can come to it again.
package books

import (
	"errors"
	"math/big"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// MaxAssets is the most that a member may ever have held, if it is to answer. It is eight times what one can hold at once.
const MaxAssets = 8 * ledger.MaxAssets

// A Call asks the members for their books at a root.
type Call struct {
	Auditor format.Address
	Time    slip.Time // by the auditor's clock, when it read the root
	Account format.Account
	Root    format.Root
	// Opened has the assets whose opening positions are added up, in order.
	Opened []string
	// Losses has the pairs whose books must show by how much they differ, each with the most that is written off. It is in order.
	Losses []Loss
}

// Code implements codec.Value.
func (k *Call) Code(c *codec.Coder) {
	k.Auditor.Code(c)
	k.codeTime(c)
	k.Account.Code(c)
	k.Root.Code(c)
	codec.Each(c, &k.Opened, MaxAssets, codeAsset)
}

func codeAsset(c *codec.Coder, asset *string) {
	c.Text(asset, ledger.MaxAsset)
	if c.Decoding() && ledger.CheckAsset(*asset, 1) != nil {
		c.Fail(errors.New("an asset has a bad name"))
	}
}

// Digest is what an answer names.
func (k *Call) Digest(net *format.Network) format.Hash { return net.Digest("close", k.Code) }

// Verify checks that the operators vouch for the account and the root, and that the account lists the auditor.
func (k *Call) Verify(net *format.Network) error {
	switch {
	case !slices.Contains(k.Account.Auditors, k.Auditor):
		return errors.New("only an auditor of the account can close its books")
	case len(k.Root.Leaves) > len(k.Account.Partitions):
		return errors.New("the root has members that the account does not list")
	case len(k.Members()) == 0:
		return errors.New("no member is in the root")
	}
	return errors.Join(k.Account.Verify(net), k.Root.Verify(net, &k.Account))
}

// Members returns those that must answer: they had joined at the root, and have not left.
func (k *Call) Members() (members []format.Address) {
	for _, leaf := range k.Root.Leaves {
		if leaf.Number > 0 && !k.Account.HasLeft(leaf.Partition) {
			members = append(members, leaf.Partition)
		}
	}
	return members
}

// Leaf returns a partition's place in the root. Its number is 0 if it has none.
func (k *Call) Leaf(partition format.Address) format.Leaf {
	if i := k.Account.Index(partition); 0 <= i && i < len(k.Root.Leaves) {
		return k.Root.Leaves[i]
	}
	return format.Leaf{Partition: partition}
}

// Covers reports whether a member should consume the note with this stamp before it answers.
func (k *Call) Covers(stamp *format.Stamp) bool {
	return stamp != nil && stamp.Account == k.Root.Account && stamp.Number <= k.Leaf(stamp.Partition).Number
}

// lastCall is what the last answer of a desk that leaves names. So it holds at each root that ends the desk's chain there.
func lastCall(net *format.Network, leaf format.Leaf) format.Hash {
	return net.Digest("last close", leaf.Code)
}

// An Amount is a whole number of either sign. Its zero value is 0, and it never changes.
type Amount struct{ n *big.Int }

// amountBytes is so few that no sum of a report's amounts comes near the order of the commitments' group.
const amountBytes = 20

func (a Amount) int() *big.Int {
	if a.n == nil {
		return new(big.Int)
	}
	return a.n
}

func (a Amount) plus(b Amount) Amount  { return Amount{new(big.Int).Add(a.int(), b.int())} }
func (a Amount) minus(b Amount) Amount { return Amount{new(big.Int).Sub(a.int(), b.int())} }

// Sign returns -1, 0 or 1.
func (a Amount) Sign() int { return a.int().Sign() }

// IsZero lets JSON leave it out.
func (a Amount) IsZero() bool { return a.Sign() == 0 }

func (a Amount) String() string { return a.int().String() }

// MarshalText returns String, so that JSON keeps every digit.
func (a Amount) MarshalText() ([]byte, error) { return a.int().MarshalText() }

// Code implements codec.Value.
func (a *Amount) Code(c *codec.Coder) {
	negative, digits := a.Sign() < 0, a.int().Bytes()
	c.Bool(&negative)
	c.Bytes(&digits, amountBytes)
	if !c.Decoding() {
		return
	}
	a.n = new(big.Int).SetBytes(digits)
	if len(a.n.Bytes()) != len(digits) || negative && len(digits) == 0 {
		c.Fail(errors.New("an amount is not in its shortest form"))
	}
	if negative {
		a.n.Neg(a.n)
	}
}
