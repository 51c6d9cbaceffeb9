package statement

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

// ErrFolderAstray tells a user what client.ErrAstray means, and what to do.
var ErrFolderAstray = errors.New("this state folder has a transition that the network has lost. " +
	"Run 'noterelay reconcile' with this --state, and repeat nothing in another folder before that")

// DescribePassedOn says who passed a payment on, and whose word names its payer.
func DescribePassedOn(route deskd.Route) string {
	if route.ClaimedFrom != (client.Address{}) {
		return fmt.Sprintf("passed on by %v, which says that %v paid it and wrote the memo", route.Via, route.ClaimedFrom)
	}
	return fmt.Sprintf("passed on by %v", route.Via)
}

// BeforeRecovery is the remark on an advice that a recovery may have undone.
const BeforeRecovery = "it is from before a recovery of the operators, which may have lost it"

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
