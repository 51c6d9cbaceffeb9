package client

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// An heir learns of each payout that an earlier release made: it is in a sum, or its bank has a mark. A hand-over sees to that,
// and records how far it has come. It never adds to a sum what the heir has been told already, whichever release or folder told it.

// checkEarlierPayouts returns ErrStranded if the desk may have made payouts that no hand-over has accounted for.
func (w *Writer) checkEarlierPayouts(ctx context.Context) error {
	last, err := w.lastEarlierPayment(ctx)
	if err != nil || last <= w.accountedFor() {
		return err
	}
	if heir, err := w.lastHandedTo(); err != nil || heir == nil {
		return cmp.Or(err, stranded("an earlier release has paid from this desk, and that may yet come back. Hand over to a desk that stays, with this desk's own state folder"))
	}
	marks := map[string]Amount{}
	if err := w.markDebtless(ctx, marks); err != nil {
		return err
	}
	if err := w.markUnrecorded(ctx, marks); err != nil || len(marks) == 0 {
		return err
	}
	return stranded("an earlier release handed over, and may not have told the heir of this desk's payouts. Hand over again, with this desk's own state folder")
}

// accountedFor returns the transition up to which a hand-over has accounted for the payouts, or 0.
func (w *Writer) accountedFor() uint64 { return sumIn(w.readRecord(ledger.AccountedKey)).Lo }

// sumIn reads a record that holds a Sum. With no record it is 0.
func sumIn(record []byte) Amount {
	var sum ledger.Sum
	if codec.Decode(record, &sum) != nil {
		return Amount{}
	}
	return Amount(sum)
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
func (w *Writer) recordEarlierPayouts(ctx context.Context) error {
	through := w.State().Number
	handed, since, err := w.handedSums(ctx)
	if err != nil {
		return err
	}
	sums, whole, err := w.sumPayouts(ctx, since)
	if err == nil && (!whole || len(handed) > 0) { // a sum may then fall short
		err = w.markUnrecorded(ctx, sums)
	}
	if err == nil {
		err = w.raiseSums(ctx, sums, handed)
	}
	if err != nil {
		return err
	}
	return w.raiseSums(ctx, map[string]Amount{ledger.AccountedKey: {Lo: through}}, nil)
}

// handedSums returns the sums of the desk's own payouts that have gone to its heir and have not come back, and its first PaidOutSinceKey.
// The register has let go of them, so it reads the chain. Where a transition did more than hand over, it counts too much, and never too little.
func (w *Writer) handedSums(ctx context.Context) (handed map[string]Amount, since []byte, _ error) {
	sinceKey := ledger.PaidOutSinceKey(w.key.Address())
	if heir, err := w.lastHandedTo(); err != nil || heir == nil {
		return nil, w.readRecord(sinceKey), err
	}
	handed, held := map[string]Amount{}, register.Edits{}
	err := w.eachChange(ctx, func(h *Header, edits register.Edits) error {
		note, err := w.book.register.NextKey(ledger.HandedKey(h.Number, 0), ledger.HandedKey(h.Number+1, 0))
		for key, value := range edits {
			if !strings.HasPrefix(key, sinceKey) {
				continue
			}
			if note != "" && held[key] != nil {
				handed[key] = handed[key].AddWrap(sumIn(held[key]))
				if key == sinceKey && since == nil {
					since = held[key]
				}
			}
			held[key] = value
		}
		return err
	})
	if kept := held[sinceKey]; kept != nil && isEarlier(sumIn(kept).Lo, since) {
		since = kept
	}
	return handed, since, err
}

// eachChange visits the desk's transitions in order, with their edits.
func (w *Writer) eachChange(ctx context.Context, visit func(*Header, register.Edits) error) error {
	for page, err := range w.client.walk(ctx, w.key, wire.ReadChain{Partition: w.key.Address(), From: 1, Changes: true}, w.book.register.Known()) {
		if err != nil {
			return err
		}
		for i, sealed := range page.Changes {
			h := &page.Stretch.Headers[i]
			change, _ := ledger.OpenChange(w.client.net, w.key, h, sealed) // a thief's may make no sense
			if err := visit(h, editsOf(change)); err != nil {
				return err
			}
		}
	}
	return nil
}

// sumPayouts returns the sums that the folder's events show, and whether those show all that the desk has paid.
func (w *Writer) sumPayouts(ctx context.Context, since []byte) (sums map[string]Amount, whole bool, _ error) {
	sums, whole = map[string]Amount{}, w.Trimmed() == 0
	if err := w.markDebtless(ctx, sums); err != nil {
		return nil, false, err
	}
	for e, err := range w.Events(w.Trimmed()) {
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return nil, false, err
		}
		whole = whole && !e.Rebuilt && !e.PaidElsewhere
		w.markFirstPayees(e, sums)
		if err := w.addPayouts(ctx, e, isEarlier(e.Number, since), sums); err != nil {
			return nil, false, err
		}
	}
	return sums, whole, nil
}

// raiseSums commits each sum, less what was handed over, if that is more than the register has.
func (w *Writer) raiseSums(ctx context.Context, sums, handed map[string]Amount) error {
	maps.DeleteFunc(sums, func(key string, shown Amount) bool {
		return handed[key].AddWrap(sumIn(w.readRecord(key))).Cmp(shown) >= 0
	})
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(sums)), ledger.MaxDebts) {
		edits := register.Edits{}
		for _, key := range keys {
			edits[key] = codec.Encode(new(ledger.Sum(sums[key].SubWrap(handed[key]))))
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
// unless a hand-over has accounted for that.
func (w *Writer) markUnrecorded(ctx context.Context, sums map[string]Amount) error {
	var unmarked []Address
	accounted, noOutputs := w.accountedFor(), format.PaidHash(w.client.net, nil)
	return w.eachChange(ctx, func(h *Header, edits register.Edits) error {
		if policy := new(Policy); codec.Decode(edits[ledger.PolicyKey], policy) == nil {
			unmarked = policy.Senders
		}
		if h.Number <= accounted || h.PaidHash == noOutputs || ledger.AddsUp(edits[ledger.TagsKey(h.Number)]) {
			return nil
		}
		for _, bank := range unmarked {
			sums[ledger.UnrecordedKey(w.key.Address(), bank)] = Amount{Lo: 1}
		}
		unmarked = nil
		return nil
	})
}

// addPayouts adds an event's payouts that have not come back to some sums. An event does not mark them, but their tags do.
// It also adds a record for each payment that left no debt, by the marks that the sums hold already.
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
		back := &Incoming{From: out.To, Asset: out.Asset, Amount: out.Amount, Route: Route{Returns: origin, For: out.route.For, Whole: out.route.Whole}}
		debtless, bit := ledger.DebtlessKey(origin.Partition, out.To, e.Number)
		unowed := hasBit(sums[debtless], bit) && isTagged(w.client.net, w.key, tags, back)
		back.Payout = !unowed
		if !isTagged(w.client.net, w.key, tags, back) {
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
		switch {
		case returned != nil:
		case unowed:
			sums[unowedKey(w.client.net, back)] = Amount{Lo: 1}
		default:
			key := ledger.PaidOutKey(origin.Partition, earlier, out.To, out.Asset)
			sums[key] = sums[key].AddWrap64(out.Amount)
		}
	}
	return nil
}
