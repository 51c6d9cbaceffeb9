package tracing

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
)

// LeftWithoutPaying reports whether the operators show that a desk's chain has closed with no transition for an id.
func LeftWithoutPaying(ctx context.Context, c *remote.Conn, key format.Key, id string) bool {
	if left, _ := c.HasLeft(ctx, key.Address()); !left { // without an answer, nothing is shown
		return false
	}
	sent, err := FindAfter(ctx, c, key, id, 0)
	return errors.Is(err, api.ErrUnknownKey) || err == nil && sent.Outcome == api.InDoubt && sent.NoteID == format.NoteID{} && sent.Ref == slip.Ref{}
}

// reasonsOfLeaver has, for each fate of a payout that a return could end, what a desk that has left still knows.
var reasonsOfLeaver = map[api.Fate]string{
	api.Consumed: "the bank has taken it" + askTheHeir,
	api.Settled:  "the bank has settled it" + askTheHeir,
}

const askTheHeir = ", and may have returned it since. This desk has left, so only its heir's statement would show that"

// doubtLeaversPayouts marks the payouts whose return would go to the desk's heir. A bank may return one at any time,
// and the desk can read neither the bank's chain nor its heir's notes.
func doubtLeaversPayouts(ctx context.Context, c *remote.Conn, key format.Key, legs []*api.Leg) error {
	standings := map[format.Address]*wire.Standing{} // the key's own, by payee
	for _, leg := range legs {
		reason, open := reasonsOfLeaver[leg.Fate]
		if !open || leg.Ref == (slip.Ref{}) { // a bank cannot return what it took under an earlier release
			continue
		}
		own := standings[leg.To]
		if own == nil {
			var err error
			own, err = c.StandingWithBank(ctx, key.Address(), leg.To)
			if err != nil || !own.Closed {
				return err
			}
			standings[leg.To] = own
		}
		if own.Bank || own.WasBank {
			leg.Fate, leg.Reason = api.Unknown, reason
		}
	}
	return nil
}
