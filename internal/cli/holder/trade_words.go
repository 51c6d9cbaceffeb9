package holder

import (
	"fmt"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

// describeTrade is describeOrigin for a note with a Trade.
func describeTrade(note deskd.Received) string {
	switch t := note.Trade; t.Kind {
	case deskd.TradeFill:
		return fmt.Sprintf("traded with %v for %s", note.From, money(t.Gave, t.GaveAsset))
	case deskd.TradeRelease:
		if t.Taker {
			return fmt.Sprintf("change from take %v", note.Ref)
		}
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
	case m.Kind != client.MovementRefused || m.Trade == nil:
	case m.Trade.Taker:
		return fmt.Sprintf("Did not trade %s with %v: %v", paid, m.Party, m.Reason)
	case m.Amount == 0:
		return "A cancel found no offer, and has used up its id"
	default:
		return fmt.Sprintf("Did not offer %s: %v", paid, m.Reason)
	}
	return ""
}
