package client

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// checkEarlierPayouts returns ErrStranded if the desk may have made payouts that only a hand-over of this release tells its heir of.
func (w *Writer) checkEarlierPayouts(ctx context.Context) error {
	last, err := w.lastEarlierPayment(ctx)
	if err != nil || last == 0 {
		return err
	}
	if since, err := w.book.register.NextKey(ledger.HandedKey(last+1, 0), ledger.HandedEnd); err != nil || since != "" {
		return err
	}
	if heir, err := w.lastHandedTo(); err != nil || heir == nil {
		return cmp.Or(err, stranded("an earlier release has paid from this desk, and that may yet come back. Hand over to a desk that stays, with this desk's own state folder"))
	}
	marks := map[string]Amount{}
	if err := w.markUnrecorded(ctx, nil, marks); err != nil || len(marks) == 0 {
		return err
	}
	return stranded("an earlier release handed over, and told the heir nothing of this desk's payouts. Hand over again")
}

// lastEarlierPayment returns the number of the last transition in which an earlier release paid anything, or 0.
func (w *Writer) lastEarlierPayment(ctx context.Context) (last uint64, _ error) {
	noOutputs := format.PaidHash(w.client.net, nil)
	for stretch, err := range w.client.Headers(ctx, w.key, w.key.Address(), 1) {
		if err != nil {
			return 0, err
		}
		for _, h := range stretch.Headers {
			if h.PaidHash == noOutputs || h.Number > w.book.register.Known() { // a desk that leaves looks again, once it has the claim
				continue
			}
			tags, err := w.book.register.Get(ledger.TagsKey(h.Number))
			if err != nil {
				return 0, err
			}
			if !ledger.AddsUp(tags) {
				last = h.Number
			}
		}
	}
	return last, nil
}

// recordEarlierPayouts adds up, for an heir, the payouts that an earlier release made. Only this folder's events tell of those.
// They may lie among this release's, so it raises each sum that is less than the events show.
// Once anything is handed over, a sum could reach the heir twice. But an earlier release may have begun the hand-over, so it then writes marks.
func (w *Writer) recordEarlierPayouts(ctx context.Context) error {
	sums := map[string]Amount{}
	heir, err := w.lastHandedTo()
	switch {
	case err != nil:
	case heir == nil:
		err = w.sumEarlierPayouts(ctx, sums)
	default:
		err = w.markUnrecorded(ctx, nil, sums)
	}
	if err != nil {
		return err
	}
	return w.raiseSums(ctx, sums)
}

// sumEarlierPayouts fills in the sums that the folder's events show, and the marks for what they leave out.
func (w *Writer) sumEarlierPayouts(ctx context.Context, sums map[string]Amount) error {
	since := w.readRecord(ledger.PaidOutSinceKey(w.key.Address()))
	var shown []uint64
	whole := w.Trimmed() == 0
	for e, err := range w.Events(w.Trimmed()) {
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		whole = whole && !e.Rebuilt && !e.PaidElsewhere
		if len(e.Paid)+len(e.Relayed) > 0 {
			shown = append(shown, e.Number)
		}
		if err := w.addPayouts(ctx, e, isEarlier(e.Number, since), sums); err != nil {
			return err
		}
	}
	if whole {
		return nil
	}
	return w.markUnrecorded(ctx, shown, sums)
}

// raiseSums commits each sum that is more than the register has.
func (w *Writer) raiseSums(ctx context.Context, sums map[string]Amount) error {
	maps.DeleteFunc(sums, func(key string, shown Amount) bool {
		var recorded ledger.Sum
		return codec.Decode(w.readRecord(key), &recorded) == nil && Amount(recorded).Cmp(shown) >= 0
	})
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(sums)), ledger.MaxDebts) {
		edits := register.Edits{}
		for _, key := range keys {
			edits[key] = codec.Encode(new(ledger.Sum(sums[key])))
		}
		if err := w.commitDuty(ctx, func() { w.leaving.edits = edits }); err != nil {
			return err
		}
		if recorded, err := w.book.register.Get(keys[0]); err != nil || !bytes.Equal(recorded, edits[keys[0]]) {
			return cmp.Or(err, errNoRoomToLeave)
		}
	}
	return nil
}

// markUnrecorded adds to some sums a mark for each sender that the desk listed when an earlier release paid something,
// unless that transition is among those shown, which ascend.
func (w *Writer) markUnrecorded(ctx context.Context, shown []uint64, sums map[string]Amount) error {
	var unmarked []Address
	noOutputs := format.PaidHash(w.client.net, nil)
	for page, err := range w.client.walk(ctx, w.key, wire.ReadChain{Partition: w.key.Address(), From: 1, Changes: true}, 0) {
		if err != nil {
			return err
		}
		for i, sealed := range page.Changes {
			h := &page.Stretch.Headers[i]
			change, _ := ledger.OpenChange(w.client.net, w.key, h, sealed) // a thief's may make no sense
			edits := editsOf(change)
			if policy := new(Policy); codec.Decode(edits[ledger.PolicyKey], policy) == nil {
				unmarked = policy.Senders
			}
			_, isShown := slices.BinarySearch(shown, h.Number)
			if isShown || h.PaidHash == noOutputs || ledger.AddsUp(edits[ledger.TagsKey(h.Number)]) {
				continue
			}
			for _, bank := range unmarked {
				sums[ledger.UnrecordedKey(w.key.Address(), bank)] = Amount{Lo: 1}
			}
			unmarked = nil
		}
	}
	return nil
}

// addPayouts adds an event's payouts that have not come back to some sums. An event does not mark them, but their tags do.
func (w *Writer) addPayouts(ctx context.Context, e *Event, earlier bool, sums map[string]Amount) error {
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
		if key := ledger.PaidOutKey(origin.Partition, earlier, out.To, out.Asset); returned == nil {
			sums[key] = sums[key].AddWrap64(out.Amount)
		}
	}
	return nil
}
