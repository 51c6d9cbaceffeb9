package tracing

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// traceDeal goes on with a desk's note to a member, if that is a take or a share of an offer.
func traceDeal(
	ctx context.Context, c *remote.Conn, key format.Key, account func() (*format.Account, error), leg *api.Leg,
) (bool, error) {
	if joined, err := account(); err != nil || !joined.IsTeller(leg.Via) {
		return false, err
	}
	_, made, err := movementsAt(ctx, c, key, leg.Number)
	i := slices.IndexFunc(made, func(m movement.Movement) bool { return isDeal(m.Kind) && m.Note == leg.NoteID })
	if i < 0 {
		return false, err
	}
	leg.Saved, leg.Take, leg.Ref = true, made[i].Kind == movement.Gave, made[i].Ref
	if leg.Fate == api.Waiting {
		return true, nil
	}
	ending, err := endingOf(ctx, c, key, leg)
	switch {
	case ending == nil && leg.Take: // its answer is on its way
		leg.Fate = api.Waiting
	case ending == nil:
		leg.Fate = api.Made
	case !leg.Take:
		leg.Fate, leg.Reason = api.Ended, ending.Reason.String()
	case ending.Reason == slip.Filled:
		leg.Fate = api.Filled
	default:
		leg.Fate, leg.Reason = api.Returned, ending.Reason.String()
	}
	return true, err
}

// endingOf returns nil if nothing shows that a deal has ended. An answer moves from the mailbox into the chain, so it looks in that order.
func endingOf(ctx context.Context, c *remote.Conn, key format.Key, leg *api.Leg) (*money.Ending, error) {
	for note, err := range c.Inbox(ctx, key) {
		if err != nil {
			return nil, err
		}
		ends := note.Trade != nil && (note.Trade.Taker || note.Trade.Releases() && !leg.Take)
		if ends && !note.Direct() && note.Stamp.Partition == leg.Via && note.Ref == leg.Ref {
			return &money.Ending{Reason: note.Reason}, nil
		}
	}
	return RecordedEnding(ctx, c, key, leg.Ref, leg.Number)
}

// RecordedEnding returns the ending that a desk's chain has after some transition, or nil.
func RecordedEnding(
	ctx context.Context, c *remote.Conn, key format.Key, ref slip.Ref, after uint64,
) (*money.Ending, error) {
	record := money.EndingKey(ref)
	for past, err := range history.ChangesWith(ctx, c, key, after, layout.RecordPrefix+record) {
		if err != nil {
			return nil, err
		}
		if ending := new(money.Ending); codec.Decode(api.EditsOf(past.Change)[record], ending) == nil {
			return ending, nil
		}
	}
	return nil, nil
}

// KindPaidIn returns KindOffer or KindTake if a transition made one under an id, and otherwise KindPlain.
func KindPaidIn(ctx context.Context, c *remote.Conn, key format.Key, id string, number uint64) (api.Kind, error) {
	paid, err := paidUnder(ctx, c, key, id, number)
	if len(paid) == 0 {
		return api.KindPlain, err
	}
	kind, _ := decisionIn(&paid[0])
	return kind, nil
}

// withVerdict gives a desk's take, which its chain calls saved once it is sent, the outcome that its teller gave it.
func withVerdict(
	ctx context.Context, c *remote.Conn, key format.Key, sent api.Sent, teller format.Address,
) (api.Sent, error) {
	leg := sent.Leg()
	leg.Via = teller
	ending, err := endingOf(ctx, c, key, &leg)
	var recovered slip.Time
	if ending == nil && err == nil {
		recovered, err = c.LastRecovery(ctx, key.Address())
	}
	sent.Result = VerdictOnTake(sent.Result, ending, nil, recovered)
	return sent, err
}
