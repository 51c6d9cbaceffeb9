package tracing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
)

func IsUndone(reason slip.Reason) bool { return reason == slip.Recalled || reason == slip.PayeeIsDesk }

// LegsOf returns the payments that were made under an id.
func LegsOf(ctx context.Context, c *remote.Conn, key format.Key, id string) (legs []api.Leg, _ error) {
	if err := api.CheckID(id); err != nil {
		return nil, err
	}
	sent, err := Find(ctx, c, key, id)
	switch {
	case err != nil:
		return nil, err
	case sent.Kind == api.KindOffer, sent.Kind == api.KindTake:
		return nil, api.Invalid(errors.New("the id is that of an offer or a take. An offer can be cancelled, and a trade is final"))
	case sent.BeforeRecovery: // the verdict still names the payee, whose home knows whether the credit has survived
		return []api.Leg{sent.Leg()}, nil
	case errors.Is(sent.Err, ErrLostNote):
		return nil, ErrLostNote
	case sent.Outcome != api.Saved:
		return nil, fmt.Errorf("%w: no payment is known to be saved under %.80q", api.ErrUnknownKey, id)
	case !api.WhereaboutsOf(&sent).Place.Batch:
		return []api.Leg{sent.Leg()}, nil
	}
	paid, err := paidUnder(ctx, c, key, id, sent.Number)
	for i, m := range paid {
		legs = append(legs, api.Leg{Part: api.Part{NoteID: m.Note}, To: m.Party, Ref: c.RefOf(key, id, i)})
	}
	if legs == nil {
		legs = []api.Leg{sent.Leg()}
	}
	return legs, err
}

// TellersFor returns those of the treasury that a payment was made in. There are none for a lone key's own money, or an earlier release's payment.
func TellersFor(ctx context.Context, c *remote.Conn, key format.Key, leg *api.Leg) ([]format.Address, error) {
	if api.TrailOf(leg).Treasury != (format.Hash{}) || leg.Ref == (slip.Ref{}) {
		return c.Net.Tellers[api.TrailOf(leg).Treasury], nil
	}
	account, err := c.AccountIfAny(ctx, key)
	if account == nil {
		return nil, err
	}
	return account.Tellers.Addresses, nil
}

// paidAt is when a payment was made, as near as is known without its verdict.
func paidAt(c *remote.Conn, leg *api.Leg) time.Time {
	known := c.Now()
	if drawn := leg.Ref.Time(); drawn != slip.Undated && drawn < slip.At(known) {
		known = time.UnixMilli(int64(drawn))
	}
	return cmp.Or(api.TrailOf(leg).PaidAt, known)
}

// Question returns what a recall of a payment would come to.
func Question(ctx context.Context, c *remote.Conn, key format.Key, tellers []format.Address, leg *api.Leg) (slip.Reason, error) {
	q := &slip.Question{Recall: slip.Recall{Payer: key.Wallet(), Payee: leg.To, Ref: leg.Ref},
		Asked: keyed.NewSource(format.Hash{}, paidAt(c, leg)).Ref}
	reply := wallets.Ask(ctx, c, &wallets.Request{
		Key: key, Teller: slip.WalletOf(leg.To).Home(tellers), Kind: api.KindQuestion, Ref: q.Asked,
		Slip: func() slip.Slip { return q }, IsDone: func(n *api.Incoming) bool { return n.Kind == api.KindDenial },
	})
	if reply.Answer == nil {
		return slip.None, reply.Err
	}
	return reply.Answer.Reason, nil
}
