package tracing

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
)

// Unrecorded returns the payments among some rows that key's transitions of those numbers did not make.
// A payer that went on without hearing from a payee has given the lost numbers to new transitions.
func Unrecorded(ctx context.Context, c *remote.Conn, key format.Key, rows []api.Survivor) (lost []api.Survivor, _ error) {
	if len(rows) == 0 {
		return nil, nil
	}
	account, err := c.JoinedAccount(ctx, key)
	if err != nil {
		return nil, err
	}
	teller, byNumber := account.IsTeller(key.Address()), map[uint64][]api.Survivor{}
	for _, row := range rows {
		if teller || cmp.Or(row.Payer, key.Address()) == key.Address() { // no movement shows what a desk passes on
			byNumber[row.Number] = append(byNumber[row.Number], row)
		}
	}
	numbers := slices.Sorted(maps.Keys(byNumber))
	if len(numbers) == 0 {
		return nil, nil
	}
	for posting, err := range history.Postings(ctx, c, key, numbers[0]-1, numbers[len(numbers)-1]) {
		if err != nil {
			return nil, err
		}
		if rows := byNumber[posting.Number]; len(rows) > 0 && !posting.Incomplete {
			paid := paidIn(c, key, posting.Movements, teller)
			lost = append(lost, slices.DeleteFunc(rows, func(row api.Survivor) bool {
				if row.Parcel != nil || row.Return { // no movement shows it, but a colleague's number was skipped
					return posting.Sends
				}
				return paid[paidAs{ref: row.Ref}] || paid[paidAs{to: row.To, asset: row.Asset, amount: row.Amount}]
			})...)
		}
	}
	return lost, nil
}

// LostReturns returns those of a lone key's listed returns that its chain has not made. No recovery stops such a key from
// consuming, so it may since have kept the payment after all. Any other is lost only if it is past a transition.
func LostReturns(
	ctx context.Context, c *remote.Conn, key format.Key, rows []api.Survivor, after uint64,
) (lost []api.Survivor, _ error) {
	if len(rows) == 0 {
		return nil, nil
	}
	kinds := map[paidAs]movement.Kind{}
	nameOf := func(row *api.Survivor) paidAs { return paidAs{row.Ref, row.To, row.Asset, row.Amount} }
	for i := range rows {
		kinds[nameOf(&rows[i])] = 0
	}
	for posting, err := range history.Postings(ctx, c, key, 0, 0) {
		if err != nil {
			return nil, err
		}
		for _, m := range posting.Movements {
			if m.Kind == movement.GaveBack {
				m.Kind = movement.SentBack
			}
			name := paidAs{m.Ref, cmp.Or(m.Via, m.Party), m.Asset, m.Amount}
			if kind, listed := kinds[name]; listed && kind != movement.SentBack && m.Treasury == (format.Hash{}) &&
				(m.Kind == movement.SentBack || m.Kind == movement.Received) {
				kinds[name] = m.Kind
			}
		}
	}
	for _, row := range rows {
		kind := kinds[nameOf(&row)]
		row.Kept = kind == movement.Received
		if row.Kept || kind == 0 && row.Number > after {
			lost = append(lost, row)
		}
	}
	return lost, nil
}

// A paidAs names a payment by its Ref. A teller's chain has only where it went, and its amount.
type paidAs struct {
	ref    slip.Ref
	to     format.Address
	asset  string
	amount uint64
}

func paidIn(c *remote.Conn, key format.Key, movements []movement.Movement, teller bool) map[paidAs]bool {
	paid, places := map[paidAs]bool{}, map[string]int{}
	for _, m := range movements {
		switch {
		case m.Kind.Sign() >= 0:
		case teller:
			paid[paidAs{to: m.Party, asset: m.Asset, amount: m.Amount}] = true
		case m.ID == "":
			paid[paidAs{ref: m.Ref}] = true
		default:
			paid[paidAs{ref: c.RefOf(key, m.ID, places[m.ID])}] = true
			places[m.ID]++
		}
	}
	return paid
}
