package slip

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Each limit keeps what one note causes within one transition.
const (
	MaxSwept  = 50  // debts in a Sweep, each of which may rewrite an account and make an advice
	MaxEstate = 400 // of each kind of record in an Estate
)

// A Holding is an amount above 0 that is kept for one key.
type Holding struct {
	Owner  Wallet
	Asset  string
	Amount ledger.Sum
}

// Code implements codec.Value.
func (h *Holding) Code(c *codec.Coder) {
	h.Owner.Code(c)
	c.Text(&h.Asset, ledger.MaxAsset)
	h.Amount.Code(c)
	if c.Decoding() {
		require(c, h.Amount != ledger.Sum{} && ledger.CheckAsset(h.Asset, 1) == nil, "a sum is 0, or has a bad asset")
	}
}

// A Sweep moves a desk's debts to the home of those wallets.
type Sweep struct {
	Debts []Holding
	// Total is how many sweeps the desk has sent this teller, from the one with which it had first swept all. Before that it is 0.
	// Notes are consumed in any order, so the teller counts them.
	Total uint64
}

// Code implements codec.Value.
func (s *Sweep) Code(c *codec.Coder) {
	codec.List(c, &s.Debts, MaxSwept)
	codec.Uint(c, &s.Total)
}

func (*Sweep) fits(output bool) bool { return output }

// A Payout is one of a desk's records of what keys outside the treasury may return.
type Payout struct {
	Key string // in the register, after ledger.PaidOutPrefix
	Sum ledger.Sum
}

// Code implements codec.Value.
func (p *Payout) Code(c *codec.Coder) {
	c.Text(&p.Key, 127)
	p.Sum.Code(c)
}

// An Estate is a part of what a desk that leaves hands to its heir.
type Estate struct {
	Balances ledger.Balances
	Debts    []Holding // that it has not swept
	Suspense []Holding
	Payouts  []Payout
	Keys     []ledger.LeftKey // that open its outputs, and those of the desks whose heir it is
	Records  []ledger.Edit    // the rest, as the register has them
	// Version makes it a bequest: a copy with no money, which counts only if that version of the account removes its desk.
	Version uint64
}

// Code implements codec.Value.
func (e *Estate) Code(c *codec.Coder) {
	e.Balances.Code(c)
	codec.List(c, &e.Debts, MaxEstate)
	codec.List(c, &e.Suspense, MaxEstate)
	codec.List(c, &e.Payouts, MaxEstate)
	codec.List(c, &e.Keys, MaxEstate)
	codec.List(c, &e.Records, MaxEstate)
	codec.Uint(c, &e.Version)
	require(c, len(e.Balances) <= MaxEstate && areHeld(e.Balances), "an estate has bad balances")
}

func (*Estate) fits(output bool) bool { return output }
