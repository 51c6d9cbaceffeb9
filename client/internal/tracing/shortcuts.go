package tracing

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/movement"
)

// A desk's folder can spare a reader nearly all of the chain. These calls give the same answers as the Client's.

// Vouches returns the transition up to which the folder has every id or its crumb, and every record. It may be 0.
func Vouches(ctx context.Context, r *folder.Records) (uint64, error) {
	head, _ := r.Book.Head()
	if whole, err := r.Book.Number(layout.WholeKey); err != nil || whole < folder.WholeMark || head.Account == (format.Hash{}) {
		return 0, err
	}
	err := folder.CheckFurthest(ctx, r.Client, r.Key, r.Book, 0)
	if errors.Is(err, writer.ErrAstray) {
		return 0, nil
	}
	return r.Book.Inherited, err
}

// VouchesForLasting is vouches for the records that a gap lacks.
func VouchesForLasting(ctx context.Context, r *folder.Records) (uint64, error) {
	if filled, end := r.Book.Gap.Bounds(); filled < end {
		return 0, nil
	}
	return Vouches(ctx, r)
}

// chainLegs returns those of an id that the folder has inherited or forgotten, unless an earlier release paid it.
func chainLegs(ctx context.Context, r *folder.Records, id string) (legs []api.Leg, _ error) {
	c, digest := r.Client, api.PayoutKey(r.Client.Net, id)
	found, err := folder.FindPayouts(ctx, c, r.Key, r.Book, []crumb.Digest{digest})
	if found[digest] == nil {
		return nil, err
	}
	number := found[digest].Number
	paid, err := paidUnder(ctx, c, r.Key, id, number)
	for i, m := range paid {
		part := api.Part{Via: m.Party, Amount: m.Amount, NoteID: m.Note}
		legs = append(legs, api.Leg{Part: part, To: m.Party, Asset: m.Asset, Ref: c.RefOf(r.Key, id, i), Number: number, Saved: true})
		if leg := &legs[i]; isBanks(m.Kind) {
			leg.Via, leg.Ref, leg.Deposit = cmp.Or(m.Via, m.Party), m.Ref, m.Kind == movement.Deposited
		}
	}
	return legs, err
}

// TraceByFolder is Client.Trace for all of the chain's returns.
func TraceByFolder(ctx context.Context, r *folder.Records, legs []api.Leg) error {
	after, err := VouchesForLasting(ctx, r)
	if err != nil || len(legs) == 0 {
		return err
	}
	for i := range legs {
		settled := layout.RecordPrefix + settlementOf(r.Key, &legs[i])
		records, err := r.Book.Store.GetAll(append(returnRecords(&legs[i]), settled))
		if err != nil {
			return err
		} else if api.TrailOf(&legs[i]).Unlisted || slices.ContainsFunc(records, func(value []byte) bool { return value != nil }) {
			after = 0
		}
	}
	return Trace(ctx, r.Client, r.Key, max(after, legs[0].Number), legs)
}
