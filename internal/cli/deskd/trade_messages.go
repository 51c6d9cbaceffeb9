package deskd

import (
	"fmt"
	"strconv"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
)

// An offering is the body of a request to make an offer.
type offering struct {
	ID     string `json:"id"`
	Amount string `json:"amount"`
	Asset  string `json:"asset"`
	Want   string `json:"want"`
	For    string `json:"for"`
	LifeMS uint32 `json:"life_ms"`
	// An empty taker must not pass for none, which lets anybody take the offer.
	Taker *string `json:"taker,omitempty"`
	Whole bool    `json:"whole,omitempty"`
}

// A taking is the body of a request to take one.
type taking struct {
	ID     string  `json:"id"`
	Link   string  `json:"link"`
	Amount string  `json:"amount"`
	Least  *string `json:"least,omitempty"`
}

// A repricing is the body of a request to change offers.
type repricing struct {
	Quotes []quote `json:"quotes"`
}

type quote struct {
	Offer  string  `json:"offer"`
	Want   *string `json:"want,omitempty"`
	LifeMS *uint32 `json:"life_ms,omitempty"`
}

// amountIn reads a field that has an amount above 0, and returns 0 if it is left out.
func amountIn(field string, text *string) (uint64, error) {
	if text == nil {
		return 0, nil
	}
	amount, err := strconv.ParseUint(*text, 10, 64)
	if err != nil || amount == 0 {
		return 0, fmt.Errorf(`%q is %.40q: give a whole number of the asset's smallest unit, above 0 and below 2^64, such as "125"`, field, *text)
	}
	return amount, nil
}

// amountField is the opposite.
func amountField(amount uint64) *string {
	if amount == 0 {
		return nil
	}
	return new(strconv.FormatUint(amount, 10))
}

// A Listing is an offer as the API and the commands tell it.
type Listing struct {
	Link    string         `json:"link"`
	Maker   client.Address `json:"maker"`
	Ref     client.Ref     `json:"ref"`
	Amount  uint64         `json:"amount,string"` // the most that one take can get
	Asset   string         `json:"asset"`
	For     string         `json:"for"`
	Give    uint64         `json:"give,string"` // for Want, which is the price
	Want    uint64         `json:"want,string"`
	Expires time.Time      `json:"expires"`
	Taker   client.Address `json:"taker,omitzero"`
	Whole   bool           `json:"whole,omitempty"`
}

// ListingOf returns nil for no link.
func ListingOf(l *client.OfferLink) *Listing {
	if l == nil {
		return nil
	}
	expires := time.UnixMilli(int64(min(uint64(l.Until), uint64(lastTime.UnixMilli())))).UTC()
	return &Listing{l.String(), l.Maker, l.Ref, l.Amount, l.Asset, l.For, l.Give, l.Want, expires, l.Taker, l.Whole}
}

type listings struct {
	Offers []*Listing `json:"offers"`
}

// Dealt is what a saved request about a trade has done.
type Dealt struct {
	Offer    *Listing `json:"offer,omitempty"`
	Tellers  int      `json:"tellers,omitempty"`
	Paid     uint64   `json:"paid,string,omitempty"`
	Got      uint64   `json:"got,string,omitempty"`
	TradeID  string   `json:"trade_id,omitempty"`
	Released *uint64  `json:"released,string,omitempty"`
	Asset    string   `json:"asset,omitempty"` // that was got or released
	Ended    []string `json:"ended,omitempty"` // offers that a repricing has passed over
}

// The kinds of note that belong to trades.
const (
	TradeOffer   = "offer"
	TradeTake    = "take"
	TradeFill    = "fill"
	TradeRelease = "release"
	TradeRefusal = "refusal"
)

// A Trade says what part a note has in one. The note's Ref is that of the key's own offer or take.
type Trade struct {
	Kind      string         `json:"kind"`
	ID        string         `json:"id,omitempty"`   // of a take or a fill
	Maker     client.Address `json:"maker,omitzero"` // of a take
	Taker     bool           `json:"taker,omitempty"`
	Gave      uint64         `json:"gave,string,omitempty"` // for a fill
	GaveAsset string         `json:"gave_asset,omitempty"`
	Reason    string         `json:"reason,omitempty"` // for a release or a refusal
}

// tradeIn returns nil unless a trade has brought the note's recipient money.
func tradeIn(n *client.Incoming) *Trade {
	if n.Trade == nil && n.Advice == nil { // the advice of a release has no Trade
		return nil
	}
	switch kind := n.Movement().Kind; {
	case kind == client.MovementGot && n.Trade != nil:
		return &Trade{Kind: TradeFill, ID: n.TradeID(n.Payee), Taker: n.Trade.Taker, Gave: n.Trade.Amount, GaveAsset: n.Trade.Asset}
	case kind == client.MovementReleased:
		return &Trade{Kind: TradeRelease, Taker: n.Reason == slip.Change, Reason: n.Reason.String()}
	case kind == client.MovementRefunded && n.Trade != nil:
		return &Trade{Kind: TradeRefusal, Taker: n.Trade.Taker, Reason: n.Reason.String()}
	}
	return nil
}

// paidOf returns a desk's output. The memo of an offer or a take is its terms, which are no text.
func paidOf(desk client.Address, n *client.Outgoing) Paid {
	paid := Paid{Note: noteOf(n.NoteID, n.Ref, n.Amount, n.Asset, n.Memo), ID: n.ID, To: n.To, Parts: n.Parts, Via: n.Via}
	paid.Kind = paidKinds[n.Kind]
	if paid.Kind == Settlement || paid.Kind == Return {
		paid.Payout, _ = client.PayoutOf(n.ID)
	}
	switch n.Kind {
	case client.KindOffer:
		paid.Memo, paid.Trade = Memo{}, &Trade{Kind: TradeOffer}
	case client.KindTake:
		leg := client.Movement{Kind: client.MovementGave, Ref: n.Ref}
		paid.Memo, paid.Trade = Memo{}, &Trade{Kind: TradeTake, ID: leg.TradeID(desk), Maker: n.Maker(), Taker: true}
	}
	return paid
}
