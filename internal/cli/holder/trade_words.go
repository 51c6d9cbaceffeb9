package holder

import (
	"fmt"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

// How receive and statement tell of trades.

var kindsOfTrade = map[string]string{
	deskd.TradeOffer: kindOffered, deskd.TradeRelease: kindReleased, deskd.TradeTake: kindTradedOut, deskd.TradeFill: kindTradedIn,
}

// takeTrade marks the entry of a desk's note with its part in a trade, if it has one.
func (e *entry) takeTrade(t *deskd.Trade) {
	if t == nil || kindsOfTrade[t.Kind] == "" {
		return
	}
	e.Kind, e.TradeID, e.Reason, e.For = kindsOfTrade[t.Kind], t.ID, t.Reason, client.NoteID{}
	if t.Kind == deskd.TradeTake {
		e.Via, _ = client.ParseAddress(e.Party) // which textOf has made
		e.Party = textOf(t.Maker)
	}
}

// takeLeg is takeTrade for a movement. Only the statement knows whose that is, so it fills in the trade's id.
func (e *entry) takeLeg(m *client.Movement) {
	switch m.Kind {
	case client.MovementOffered:
		e.Kind = kindOffered
	case client.MovementReleased:
		e.Kind, e.Reason = kindReleased, m.Reason.String()
	case client.MovementGot:
		e.Kind, e.Reason, e.leg = kindTradedIn, "", m
	case client.MovementGave:
		e.Kind, e.Reason, e.leg = kindTradedOut, "", m
		if m.Payee != (client.Address{}) {
			e.Party, e.Via, e.Payee = textOf(m.Payee), m.Party, client.Address{}
		}
	}
}

// tradeRemark returns "" for an entry that is no leg.
func (e entry) tradeRemark() string {
	switch {
	case e.TradeID == "":
		return ""
	case e.Kind == kindTradedOut && e.advice == 0: // a desk pays before its teller decides
		return "trade " + e.TradeID + ", unless it comes back under the same ref"
	}
	return "trade " + e.TradeID
}

// describeTrade is describeOrigin for a note with a Trade.
func describeTrade(note deskd.Received) string {
	switch t := note.Trade; t.Kind {
	case deskd.TradeFill:
		return fmt.Sprintf("traded with %v for %s", note.From, money(t.Gave, t.GaveAsset))
	case deskd.TradeRelease:
		return fmt.Sprintf("released from offer %v: %s", note.Ref, t.Reason)
	default:
		return fmt.Sprintf("return of %v, which was not traded", note.Ref) // its memo is the reason
	}
}

// mentionOfTrade is mentionOf for the verdict on a wallet's offer or take.
func mentionOfTrade(m *client.Movement) string {
	switch paid := money(m.Amount, m.Asset); {
	case m.Kind == client.MovementOffered:
		return "Offered " + paid
	case m.Kind == client.MovementGave && m.Trade != nil:
		return fmt.Sprintf("Traded with %v: paid %s, got %s", m.Party, paid, money(m.Trade.Amount, m.Trade.Asset))
	case m.Kind == client.MovementRefused && m.Party == client.Address{}:
		return fmt.Sprintf("Did not offer %s: %v", paid, m.Reason)
	case m.Kind == client.MovementRefused && m.Reason.IsOfTrades(): // any other reads as a payment's
		return fmt.Sprintf("Did not trade %s with %v: %v", paid, m.Party, m.Reason)
	}
	return ""
}
