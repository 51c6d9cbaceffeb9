package slip

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

const (
	// MaxAccountAssets is the most assets in a wallet's account.
	MaxAccountAssets = 256
	// MaxListed is the most that any advice but the answer to an Inquiry lists. More would not fit beside the longest memo.
	MaxListed = 32
)

// An Event is what an Advice tells of.
type Event uint8

// The events. Party is the other side of the payment, or for Swept the desk.
const (
	Stated      Event = iota // it answers an Inquiry
	Paid                     // the verdict on an order that was debited
	Refused                  // the verdict on one that never will be
	Credited                 // a payment to the wallet
	Returned                 // a payment of the wallet's has come back
	TakenBack                // an unclaimed credit was recalled, or turned down
	NotRecalled              // the wallet's Recall moved nothing
	Swept                    // a desk's debt has moved here
	Traded                   // the verdict on a take that was filled. It is two changes: what was paid, and then what was got.
	Offered                  // the verdict on an offer that was made
	Sold                     // a take has paid for some of the wallet's offer
	Released                 // what was left of that has come back
	Settled                  // a bank has paid the wallet's payout outside
	events
)

var eventNames = [events]string{
	"stated", "paid", "refused", "credited", "returned", "taken back", "not recalled", "swept",
	"traded", "offered", "sold", "released", "settled",
}

func (e Event) String() string { return eventNames[e] }

// An Advice is a teller's word to a wallet. It carries no value.
type Advice struct {
	// Number counts the changes to the account. Open and Balances are as that many left it. So unless
	// it is Partial, the advice with the highest number tells all, whichever others have yet to come.
	Number   uint64
	Open     bool
	Balances ledger.Balances // without those that are 0
	Partial  bool            // the account has over MaxListed assets, so only Asset is told of

	Event Event
	// Entry is the Number of the advice that first told of this event, or 0 if it changed nothing.
	Entry  uint64
	Repeat bool // it answers an order that was answered before
	First  Time // when that was, or 0 if the teller has no record of the time
	Ref    Ref
	Party  format.Address
	Asset  string
	Amount ledger.Sum // only a sweep's can pass 64 bits
	Why
	Terms     Terms  // of the order, in a verdict
	Trade     *Trade // for Traded what the wallet got, and for Sold what its offer gave. A refused deal's has no amount.
	Enclosure []byte
	Desks     []format.Address // of those that an Inquiry named, the ones that have swept
}

// Code implements codec.Value.
func (a *Advice) Code(c *codec.Coder) {
	codec.Uint(c, &a.Number)
	c.Bool(&a.Open)
	a.Balances.Code(c)
	refusesDeal := a.codeEvent(c)
	codec.Uint(c, &a.Entry)
	a.codeRepeat(c)
	a.Ref.Code(c)
	if a.Event == Stated {
		codec.List(c, &a.Desks, format.MaxPartitions)
	} else {
		c.Bool(&a.Partial)
		a.Party.Code(c)
		c.Text(&a.Asset, ledger.MaxAsset)
		a.Amount.Code(c)
		a.Why.Code(c)
		c.Bytes(&a.Enclosure, MaxEnclosure)
	}
	if a.IsVerdict() {
		c.Fixed(a.Terms[:])
	}
	if a.Event == Traded || a.Event == Sold || refusesDeal {
		codec.Ref(c, &a.Trade)
	}
	if c.Decoding() {
		require(c, a.Event < events, "an advice has an unknown event")
		require(c, a.Entry <= a.Number, "an advice tells of a later one")
		require(c, a.Amount.Hi == 0 || a.Event == Swept, "a payment's amount is over 64 bits")
		require(c, ledger.CheckAsset(a.Asset, a.Amount.Lo|a.Amount.Hi) == nil, "an advice has a bad asset")
		require(c, len(a.Balances) <= MaxAccountAssets && areHeld(a.Balances), "an advice has bad balances")
	}
}

// refusedDeal is how Refused is encoded if a Trade follows.
const refusedDeal Event = 64

func (a *Advice) codeEvent(c *codec.Coder) (refusesDeal bool) {
	event := a.Event
	if event == Refused && a.Trade != nil {
		event = refusedDeal
	}
	codec.Uint(c, &event)
	if c.Decoding() {
		a.Event = event
		if event == refusedDeal {
			a.Event = Refused
		}
	}
	return event == refusedDeal
}

// codeRepeat has 0 for news, and for a repeat its First, or else 1.
func (a *Advice) codeRepeat(c *codec.Coder) {
	var repeat Time
	if a.Repeat {
		repeat = max(a.First, 1)
	}
	codec.Uint(c, &repeat)
	if c.Decoding() {
		a.Repeat, a.First = repeat > 0, 0
		if repeat > 1 {
			a.First = repeat
		}
	}
}

func (*Advice) fits(output bool) bool { return output }

// Payment returns the payment that a tells wallet of.
func (a *Advice) Payment(wallet format.Address) Payment {
	p := Payment{Payer: wallet, Payee: a.Party, Ref: a.Ref, Asset: a.Asset, Amount: a.Amount.Lo}
	if a.Event == Credited || a.Event == TakenBack || a.Event == Sold {
		p.Payer, p.Payee = p.Payee, p.Payer
	}
	return p
}

// Answers reports whether a is the verdict on o. The Ref alone does not tell, since another device may have used it for another payment.
func (a *Advice) Answers(o *Order) bool {
	return a.IsVerdict() && a.Ref == o.Ref && a.Terms == o.Terms()
}

// Decides is Answers for a deal.
func (a *Advice) Decides(deal Deal) bool {
	return a.IsVerdict() && a.Ref == deal.Order().Ref && a.Terms == TermsOf(deal)
}

// IsVerdict reports the answer to an Order or a Deal.
func (a *Advice) IsVerdict() bool {
	return a.Event == Paid || a.Event == Refused || a.Event == Traded || a.Event == Offered
}

// areHeld reports whether each balance has a good name, and is above 0.
func areHeld(balances ledger.Balances) bool {
	for _, b := range balances {
		if b.Amount.IsZero() || ledger.CheckAsset(b.Asset, 1) != nil {
			return false
		}
	}
	return true
}
