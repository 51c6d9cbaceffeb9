package slip

import (
	"crypto/sha256"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Transfer takes a payment from one chain to another. Its signer is the payer, or keeps the payer's money.
// Its recipient is the payee, or the payee's home. With no amount it is only a message.
type Transfer struct {
	Payment
	// A memo is in the clear only between the payer and the payee. Past anybody else it goes as an enclosure.
	Memo, Enclosure []byte
}

// Code implements codec.Value.
func (t *Transfer) Code(c *codec.Coder) {
	t.Payment.Code(c)
	c.Bytes(&t.Memo, MaxMemo)
	c.Bytes(&t.Enclosure, MaxEnclosure)
	require(c, len(t.Memo) == 0 || len(t.Enclosure) == 0, "a transfer has both a memo and an enclosure")
}

func (*Transfer) fits(output bool) bool { return output }

// A Return gives a Transfer back. It cannot be turned down.
type Return struct {
	// Treasury and By are the account and the partition in the transfer's stamp. So a return
	// says whose money it is, and a stranger's does not become good by passing through a member.
	Treasury format.Hash
	By       format.Address
	Payment
	Why
	// Trade is set if a teller pays a desk a leg, the rest of an offer, or a refused take.
	// The payer is then that desk, and the Ref its own. The payee is the other party, or for the rest of an offer the teller.
	Trade *Trade
}

// Name tells r from all other returns of its sender. Many fills share the Ref of one offer.
func (r *Return) Name() Ref {
	if r.Trade == nil {
		return r.Ref
	}
	digest := sha256.Sum256(codec.Write(nil, func(c *codec.Coder) {
		r.Payment.Code(c)
		r.Trade.Code(c)
	}))
	return Ref(digest[:])
}

// Code implements codec.Value.
func (r *Return) Code(c *codec.Coder) {
	r.Treasury.Code(c)
	r.By.Code(c)
	r.Payment.Code(c)
	first := r.Why
	if r.Trade != nil {
		first = Why{} // which says that a trade follows
	}
	first.Code(c)
	if r.Trade != nil || c.Decoding() && first == (Why{}) {
		r.Why.Code(c)
		codec.Ref(c, &r.Trade)
	} else if c.Decoding() {
		r.Why = first
	}
	require(c, r.Amount > 0 && r.Reason != None, "a return has no amount, or no reason")
}

func (*Return) fits(output bool) bool { return output }

// A Declined tells the sender of a plain note or a Deposit that its amount was not credited. It carries no value.
type Declined struct {
	Note   format.NoteID // for a deposit its Ref, and then zeros
	Asset  string
	Amount uint64
	Why
}

// Code implements codec.Value.
func (d *Declined) Code(c *codec.Coder) {
	d.Note.Code(c)
	codeAmount(c, &d.Asset, &d.Amount)
	d.Why.Code(c)
	require(c, d.Amount > 0 && d.Reason != None, "a declined note has no amount, or no reason")
}

func (*Declined) fits(output bool) bool { return output }
