package tracing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// What became of a payment that passed a teller.

// A trail is what a wallet's advices say of one order.
type trail struct {
	verdict *movement.Movement
	refunds []movement.Movement // since the operators' last recovery, which may have lost an earlier one
	release *movement.Movement  // likewise, of an offer
	settled []movement.Movement // what banks say that they have settled under its Ref

	beforeRecovery bool // the verdict is
}

// isPaidBy reports a settlement of this very order. A teller checks only that the bank was paid as much in all.
func (t *trail) isPaidBy(m movement.Movement) bool {
	return m.Party == t.verdict.Party && m.Asset == t.verdict.Asset && m.Amount == t.verdict.Amount
}

func isBanks(kind movement.Kind) bool {
	return kind == movement.Deposited || kind == movement.Settled || kind == movement.GaveBack
}

func isDeal(kind movement.Kind) bool { return kind == movement.Offered || kind == movement.Gave }

// trailOf reads the mailbox and then the chain, since advices move that way.
func trailOf(ctx context.Context, c *remote.Conn, key format.Key, source keyed.Source) (t trail, _ error) {
	recovered, err := c.LastRecovery(ctx, key.Address())
	if err != nil {
		return t, err
	}
	heed := func(m movement.Movement) {
		mayBeLost := money.MayBeLost(slip.At(m.Time), recovered)
		switch {
		case m.Treasury != source.Treasury, m.Ref != source.Ref:
		case isVerdict(&m):
			// The first word of a verdict dates it. A teller gives another only if a recovery has lost the earlier.
			if t.verdict == nil || (m.Kind == t.verdict.Kind) == m.Time.Before(t.verdict.Time) {
				t.verdict, t.beforeRecovery = &m, mayBeLost
			}
		case m.Kind == movement.Settled: // which happened outside, whatever the operators have lost
			t.settled = append(t.settled, m)
		case mayBeLost:
		case m.Kind == movement.Released:
			t.release = &m
		case m.Kind == movement.Refunded && !slices.ContainsFunc(t.refunds, func(known movement.Movement) bool { return known.Entry == m.Entry }):
			t.refunds = append(t.refunds, m)
		}
	}
	earlier, err := history.UnderEarlierKeys(ctx, c, key)
	if err != nil {
		return t, err
	}
	for _, m := range earlier {
		heed(m.Movement)
	}
	for note, err := range c.Inbox(ctx, key) {
		if err != nil {
			return t, err
		} else if note.Advice != nil && !note.Silent() {
			heed(note.Movement())
		}
	}
	for posting, err := range history.Postings(ctx, c, key, 0, 0) {
		if err != nil {
			return t, err
		}
		for _, m := range posting.Movements {
			heed(m)
		}
	}
	return t, nil
}

var errBeforeRecovery = errors.New("its verdict is from before the operators' last recovery, which may have lost that, or the money on its way")

// FindOrder is Find for an id that pays from an account.
func FindOrder(
	ctx context.Context, c *remote.Conn, key format.Key, sent api.Sent, source keyed.Source,
) (api.Sent, error) {
	t, err := trailOf(ctx, c, key, source)
	sent.Result = api.DoubtError(format.NoteID{}, errors.New("no verdict on it has reached the wallet"))
	if t.verdict != nil {
		sent.To, sent.Result = t.verdict.Party, VerdictOf(source.Ref, t.verdict.Reason)
		sent.Kind, _ = decisionIn(t.verdict)
	}
	if t.beforeRecovery {
		sent.Result = api.DoubtError(sent.NoteID, errBeforeRecovery)
	}
	sent.Result, sent.BeforeRecovery = api.NamingSource(sent.Result, source.Treasury), t.beforeRecovery
	sent.Ref, api.WhereaboutsOf(&sent).Place.Treasury = source.Ref, source.Treasury
	return sent, err
}

// FindUnrecorded is Find for an id with no record. A recovery can have lost that, and kept its order.
func FindUnrecorded(ctx context.Context, c *remote.Conn, key format.Key, id string) (api.Sent, error) {
	for _, treasury := range c.Treasuries() {
		if standing, err := c.Standing(ctx, key.Address(), false); err != nil {
			return api.Sent{}, err
		} else if standing.Account != (format.Hash{}) {
			break
		}
		source := keyed.Source{Treasury: treasury, Ref: keyed.OrderRef(c.Net, key, id)}
		sent, err := FindOrder(ctx, c, key, api.Sent{ID: id}, source)
		if err != nil || sent.Outcome != api.InDoubt || sent.BeforeRecovery {
			return sent, err
		}
	}
	if remote.IsSendID(id) {
		return api.Sent{}, fmt.Errorf("only the state folder that sent under %.80q knows what became of it, since operators keep no record of a drawn id%.0w", id, api.ErrUnknownKey)
	}
	return api.Sent{}, fmt.Errorf("%w: %.80q", api.ErrUnknownKey, id)
}

func traceOrder(ctx context.Context, c *remote.Conn, key format.Key, leg *api.Leg) error {
	t, err := trailOf(ctx, c, key, keyed.Source{Treasury: api.TrailOf(leg).Treasury, Ref: leg.Ref})
	leg.Fate, leg.Saved = api.Unknown, t.verdict != nil && t.verdict.Kind != movement.Refused
	switch {
	case err != nil:
		return err
	case t.beforeRecovery && t.refunds == nil && t.release == nil:
		leg.BeforeRecovery = true
		return nil
	case !leg.Saved:
		return nil
	case isDeal(t.verdict.Kind): // which the teller has made itself
		leg.Fate, leg.To, leg.Asset, leg.Amount = api.Made, t.verdict.Party, t.verdict.Asset, t.verdict.Amount
		if t.verdict.Kind == movement.Gave {
			leg.Fate = api.Filled
		} else if t.release != nil {
			leg.Fate, leg.Reason = api.Ended, t.release.Reason.String()
		}
		return nil
	case t.refunds != nil:
		leg.Asset, leg.Amount = t.verdict.Asset, t.verdict.Amount
		back := new(ledger.CameBack)
		for _, m := range t.refunds {
			back = back.With(m.Asset, m.Amount)
			leg.MarkReturned(back.Asset, back.Amount, cmp.Or(m.Memo, m.Reason.String()))
		}
		return nil
	}
	if slices.ContainsFunc(t.settled, t.isPaidBy) {
		leg.Fate, leg.To, leg.Via, leg.Amount = api.Settled, t.verdict.Party, t.verdict.Party, t.verdict.Amount
		return nil
	}
	leg.Fate, leg.To, leg.Amount, leg.Via = api.Arrived, t.verdict.Party, t.verdict.Amount,
		c.HomeOf(api.TrailOf(leg).Treasury, key.Wallet())
	if payee, err := c.Standing(ctx, leg.To, true); err != nil || payee.Account == api.TrailOf(leg).Treasury {
		return err
	}
	leg.Via, api.TrailOf(leg).PaidAt = c.HomeOf(api.TrailOf(leg).Treasury, leg.To), t.verdict.Time
	return traceCredit(ctx, c, key, c.Net.Tellers[api.TrailOf(leg).Treasury], leg)
}

// traceAtHome goes on with a desk's payment, which may have gone to its payee's home.
func traceAtHome(ctx context.Context, c *remote.Conn, key format.Key, leg *api.Leg) error {
	if leg.Via == leg.To && leg.Fate != api.Unknown {
		return nil
	}
	tellers, err := TellersFor(ctx, c, key, leg)
	if len(tellers) == 0 {
		return err
	}
	if home := slip.WalletOf(leg.To).Home(tellers); leg.Via == leg.To {
		leg.Fate, err = c.Search(ctx, home, leg.NoteID, api.Payer{})
		if leg.Fate != api.Unknown {
			leg.Via = home
		}
	}
	if leg.Fate != api.Consumed {
		return err
	}
	err = traceCredit(ctx, c, key, tellers, leg)
	if leg.Fate == api.Waiting { // the home has had it, and has no credit
		leg.Fate = api.Returned
	}
	return err
}

// traceCredit asks a wallet's home about a payment to it.
func traceCredit(ctx context.Context, c *remote.Conn, key format.Key, tellers []format.Address, leg *api.Leg) error {
	switch reason, err := Question(ctx, c, key, tellers, leg); {
	case err != nil:
		return err
	case reason == slip.TooSoon, reason == slip.Unclaimed:
		leg.Fate = api.Unclaimed
	case IsUndone(reason):
		leg.Fate, leg.Reason = api.Returned, reason.String()
	case reason == slip.NoSuchCredit:
		leg.Fate = api.Waiting
	default:
		leg.Fate = api.Arrived
	}
	return nil
}

// paidUnder returns what one transition paid under an id. An earlier release recorded nothing.
func paidUnder(ctx context.Context, c *remote.Conn, key format.Key, id string, number uint64) (paid []movement.Movement, _ error) {
	past, all, err := movementsAt(ctx, c, key, number)
	if err != nil {
		return nil, err
	}
	if rebooked := rebookedUnder(c, key, id, past, all); rebooked != nil {
		return rebooked, nil
	}
	return slices.DeleteFunc(all, func(m movement.Movement) bool { return m.ID != id }), nil
}

// movementsAt reads one transition.
func movementsAt(
	ctx context.Context, c *remote.Conn, key format.Key, number uint64,
) (*history.PastChange, []movement.Movement, error) {
	past, err := history.ChangeAt(ctx, c, key, number)
	if err != nil {
		return nil, nil, err
	}
	r := history.PostingReader{Net: c.Net, Key: key}
	if err := r.MeetDesks(ctx, c, past.Header); err != nil {
		return nil, nil, err
	}
	posting, err := r.Read(past.Header, past.Sealed)
	if err != nil {
		return nil, nil, err
	}
	return past, posting.Movements, nil
}
