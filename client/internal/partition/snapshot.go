package partition

import (
	"cmp"
	"errors"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/signing"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Now and then a wallet's change repeats all its records and payouts. That is a snapshot, and each later
// transition names the last one in its public part. A start from the key alone reads from there on.

var errSnapshotTooLarge = errors.New("the register is too large for a snapshot")

// draftSnapshot returns the transition that the draft is to name as the last snapshot.
// If that is the draft itself, it also returns the edits to repeat.
func (w *Writer) draftSnapshot(d *booking.Draft, number uint64, consumed int) (last uint64, repeated []ledger.Edit) {
	var schedule ledger.Schedule
	if d.Account != nil {
		return 0, nil
	}
	d.Load(ledger.ScheduleKey, &schedule)
	if w.options.Bank || w.Book.Gap.Opened.Load() { // with archives, a folder lacks some of what it must repeat
		return schedule.Last, nil
	}
	room := schedule.Room(number, consumed)
	if room == 0 || w.reconciling || d.LowDisks || d.Change > booking.MaxSizeForNotes-ledger.MaxSnapshot {
		return schedule.Last, nil
	}
	repeated, size, err := w.snapshot(d, room)
	switch {
	case errors.Is(err, errSnapshotTooLarge) && room < ledger.MaxSnapshot:
		return schedule.Last, nil
	case errors.Is(err, errSnapshotTooLarge):
		schedule.Due = 2 * number
	case err != nil:
		d.Failure = err
	default:
		schedule = ledger.ScheduleAfter(number, size)
	}
	d.Set(ledger.ScheduleKey, codec.Encode(&schedule))
	return schedule.Last, repeated
}

// snapshot returns the records that the draft does not edit itself, and one that lists all earlier payouts.
func (w *Writer) snapshot(d *booking.Draft, room int) (edits []ledger.Edit, size int, err error) {
	payouts, err := w.allPayouts(ledger.MaxPastPayouts * room / ledger.MaxSnapshot)
	if err != nil {
		return nil, 0, err
	}
	edits = []ledger.Edit{{Key: ledger.PayoutsKey, Value: codec.Encode(&payouts)}}
	size = len(edits[0].Value)
	listed := map[string]bool{ledger.PayoutsKey: true, ledger.ScheduleKey: true}
	for key := range d.Edits {
		listed[key] = true
	}
	add := func(key string) {
		if value := d.Get(key); value != nil && !listed[key] {
			edits, size = append(edits, ledger.Edit{Key: key, Value: value}), size+len(key)+len(value)
		}
		listed[key] = true
	}
	for _, t := range w.Core.Pipeline() {
		for key := range api.ExtrasOf(PendingOf(t).Event).Edits {
			add(key)
		}
	}
	for key, err := range w.Book.Register.Keys("", ledger.PastKeys) {
		if err != nil {
			return nil, 0, err
		}
		if size > room {
			break
		}
		add(key)
	}
	if size > room {
		return nil, 0, errSnapshotTooLarge
	}
	return edits, size, d.Failure
}

// allPayouts returns those of the chain and of the pipeline.
func (w *Writer) allPayouts(most int) (all ledger.PastPayouts, err error) {
	net, head := w.Client.Net, w.State().Number
	listed := map[[16]byte]bool{}
	add := func(payout ledger.PastPayout) error {
		if !listed[payout.Key] {
			all, listed[payout.Key] = append(all, payout), true
		}
		if len(all) > most {
			return errSnapshotTooLarge
		}
		return nil
	}
	err = layout.Scan(w.Book.Store, layout.PayoutPrefix, func(_ string, value []byte) error {
		var payout ledger.PastPayout
		return errors.Join(layout.Decode(value, payout.Code), add(payout))
	})
	if err != nil {
		return nil, err
	}
	err = layout.Scan(w.Book.Store, layout.IDPrefix, func(id string, value []byte) error {
		var e folder.Entry
		err := layout.Decode(value, e.Code)
		if err != nil || e.Number == 0 || e.Number > head { // the chain does not have it, and may never
			return err
		}
		for i, note := range slices.Insert(e.Further, 0, cmp.Or(e.Note, e.Refusal.NoNote())) {
			payout := ledger.Payout{Key: api.BatchKey(net, id, i), Terms: [16]byte(e.Fingerprint[:]), Note: note}
			err = add(ledger.PastPayout{Payout: payout, Number: e.Number})
		}
		return err
	})
	for _, t := range w.Core.Pipeline() {
		for _, payout := range signing.Payouts(PendingOf(t), net) {
			err = errors.Join(err, add(ledger.PastPayout{Payout: payout, Number: t.Signed.Number}))
		}
	}
	return all, err
}
