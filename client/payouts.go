package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// checkEarlierPayouts returns ErrStranded if the desk may have made payouts that only a hand-over adds up.
func (w *Writer) checkEarlierPayouts(ctx context.Context) error {
	heir, handedErr := w.lastHandedTo()
	addsUp, getErr := w.book.register.Get(ledger.AddsUpKey)
	if err := errors.Join(handedErr, getErr); err != nil || heir != nil || addsUp != nil {
		return err
	}
	noOutputs := format.PaidHash(w.client.net, nil)
	for stretch, err := range w.client.Headers(ctx, w.key, w.key.Address(), 1) {
		if err != nil {
			return err
		}
		if slices.ContainsFunc(stretch.Headers, func(h Header) bool { return h.PaidHash != noOutputs }) {
			return stranded("an earlier release began this desk's chain, and what it paid may yet come back. Hand over to a desk that stays, with this desk's own state folder")
		}
	}
	return nil
}

// recordEarlierPayouts adds up, for an heir, the payouts that an earlier release made. Only this folder's events tell of those.
// It does so before anything is handed over, so a repeat only writes the same sums again.
func (w *Writer) recordEarlierPayouts(ctx context.Context) error {
	if heir, err := w.lastHandedTo(); err != nil || heir != nil {
		return err
	}
	sums, since := map[string]Amount{}, w.readRecord(ledger.PaidOutSinceKey(w.key.Address()))
	for e, err := range w.Events(w.Trimmed()) {
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		if !isEarlier(e.Number, since) {
			break
		}
		if err := w.addPayouts(ctx, e, sums); err != nil {
			return err
		}
	}
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(sums)), ledger.MaxDebts) {
		edits := register.Edits{}
		for _, key := range keys {
			edits[key] = codec.Encode(new(ledger.Sum(sums[key])))
		}
		if err := w.commitDuty(ctx, func() { w.leaving.edits = edits }); err != nil {
			return err
		}
		if recorded, err := w.book.register.Get(keys[0]); err != nil || recorded == nil {
			return cmp.Or(err, errNoRoomToLeave)
		}
	}
	return nil
}

// addPayouts adds an event's payouts that have not come back to some sums. An event does not mark them, but their tags do.
func (w *Writer) addPayouts(ctx context.Context, e *Event, sums map[string]Amount) error {
	outputs := e.outputs()
	if len(outputs) == 0 {
		return nil
	}
	tags, err := w.book.register.Get(ledger.TagsKey(e.Number))
	if err != nil {
		return err
	}
	for i, out := range outputs {
		origin := &Origin{Partition: w.key.Address(), Number: e.Number, Index: uint16(i), Note: *out.id}
		route := Route{Returns: origin, For: out.route.For, Whole: out.route.Whole, Payout: true}
		if !isTagged(w.client.net, w.key, tags, &Incoming{From: out.To, Asset: out.Asset, Amount: out.Amount, Route: route}) {
			continue
		}
		returnedKey := ledger.ReturnedKey(origin.Number, origin.Index)
		if err := w.lookUp(ctx, recordPrefix+returnedKey); err != nil {
			return err
		}
		returned, err := w.book.register.Get(returnedKey)
		if err != nil {
			return err
		}
		if key := ledger.PaidOutKey(origin.Partition, true, out.To, out.Asset); returned == nil {
			sums[key] = sums[key].AddWrap64(out.Amount)
		}
	}
	return nil
}
