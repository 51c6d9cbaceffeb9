package evidence

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Debts is what a total needs from a desk besides its balances. No sub-root commits to it, so the desk signs it.
type Debts struct {
	Owed ledger.Balances // to all wallets together
	// Latest proves which desks have left, if any have, and the root holds their last transitions.
	Latest *format.Account
	Signer format.Approval
	// Unsettled is nil in a file of an earlier release.
	Unsettled *Unsettled
}

// Unsettled is the money at a desk's leaf that is in no balance and no debt.
type Unsettled struct {
	Payments uint64          `json:"payments_on_their_way"` // to this desk, from the account's desks
	Amounts  ledger.Balances `json:"on_its_way"`
	Unknown  bool            `json:"may_be_more,omitempty"`
	Suspense ledger.Balances `json:"in_suspense"` // that a record vouches for
	// Teller says that all the balances are wallets'.
	Teller bool `json:"teller,omitempty"`
	// Unjoined has listed desks to which nothing of this member's was on its way.
	Unjoined []format.Address `json:"unjoined,omitempty"`
}

// Code implements codec.Value.
func (u *Unsettled) Code(c *codec.Coder) {
	codec.Uint(c, &u.Payments)
	u.Amounts.Code(c)
	c.Bool(&u.Unknown)
	u.Suspense.Code(c)
	if !c.More() && !u.Teller && len(u.Unjoined) == 0 {
		return
	}
	c.Bool(&u.Teller)
	needed := u.Teller
	if c.More() || len(u.Unjoined) > 0 {
		codec.List(c, &u.Unjoined, format.MaxPartitions)
		needed = len(u.Unjoined) > 0
	}
	if !needed {
		c.Fail(errors.New("a last field that is empty is left out"))
	}
}

// SignDebts returns a desk's word for what it owed at its leaf.
func SignDebts(net *format.Network, key format.Key, at *Inclusion, owed ledger.Balances, latest *format.Account, unsettled *Unsettled) *Debts {
	d := &Debts{Owed: owed, Latest: latest, Unsettled: unsettled}
	d.Signer = format.Approve(net, key, d.digest(net, at))
	return d
}

// Code implements codec.Value.
func (d *Debts) Code(c *codec.Coder) {
	d.Owed.Code(c)
	codec.Option(c, &d.Latest)
	d.Signer.Code(c)
	d.codeUnsettled(c)
}

func (d *Debts) codeUnsettled(c *codec.Coder) {
	if c.More() || d.Unsettled != nil {
		codec.Ref(c, &d.Unsettled)
	}
}

func (d *Debts) digest(net *format.Network, at *Inclusion) format.Hash {
	return net.Digest("debts", func(c *codec.Coder) {
		at.Account.Code(c)
		codec.Uint(c, &at.Height)
		at.Leaf.Code(c)
		d.Owed.Code(c)
		codec.Option(c, &d.Latest)
		d.codeUnsettled(c)
	})
}

func (d *Debts) verify(net *format.Network, at *Inclusion) error {
	if d.Signer.Desk != at.Leaf.Partition || !d.Signer.Holds(net, d.digest(net, at)) {
		return errors.New("the desk has not signed the disclosed debts")
	}
	if d.Latest == nil {
		return nil
	}
	if d.Latest.ID(net) != at.Account {
		return errors.New("the disclosure lists the members of another account")
	}
	return d.Latest.Verify(net)
}
