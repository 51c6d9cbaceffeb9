package folder

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A desk's store forgets an id of its own when the event is deleted, and one that it has inherited when an archive covers that.
// The same write leaves a crumb. So whoever looks for the record first, and for the crumb second, finds one of them.

const RefusedLongAgo = "it was refused, for a reason that this state folder does not have"

// forgetAtOnce is about how many edits one write of that has.
const forgetAtOnce = 4096

// forgetIDs returns the edits that leave only crumbs of a desk's event. The chain does not tell all of an earlier release's payments, so those stay.
func forgetIDs(e *api.Event, net *format.Network) (edits []statestore.Edit) {
	for _, batch := range Batches(e) {
		if !isForgettable(e, batch[0].Ref) {
			continue
		}
		if batch[0].ID != "" {
			edits = append(edits, statestore.Edit{Key: layout.IDPrefix + batch[0].ID})
		}
		for i, paid := range batch {
			edits = append(edits, statestore.Edit{Key: layout.RefPrefix + string(paid.Ref[:])})
			if paid.ID != "" {
				edits = append(edits, crumb.Leave(api.BatchKey(net, paid.ID, i), e.Number))
			}
		}
	}
	for i := 0; i < len(api.ExtrasOf(e).Refused) && e.Account != (format.Hash{}); i++ {
		edits = append(edits, statestore.Edit{Key: layout.IDPrefix + api.ExtrasOf(e).Refused[i]}, crumb.Leave(api.PayoutKey(net, api.ExtrasOf(e).Refused[i]), e.Number))
	}
	return edits
}

// isForgettable is for the event's payment with this Ref. A wallet keeps its ids, since its snapshots list them.
func isForgettable(e *api.Event, ref slip.Ref) bool {
	return e.Account != format.Hash{} && ref != slip.Ref{}
}

// Crumble leaves only crumbs of the ids that were inherited from the transitions up to a number.
func (b *Book) Crumble(ctx context.Context, upTo uint64) error {
	var edits []statestore.Edit
	write := func() error {
		if len(edits) == 0 {
			return nil
		}
		b.Gap.Opened.Store(true)
		if err := b.Store.Apply(edits); err != nil {
			return fmt.Errorf("write the state folder: %w", err)
		}
		edits = nil
		return context.Cause(ctx)
	}
	err := layout.Scan(b.Store, layout.PayoutPrefix, func(key string, value []byte) error {
		var paid ledger.PastPayout
		if err := layout.Decode(value, paid.Code); err != nil || paid.Number > upTo {
			return err
		}
		edits = append(edits, statestore.Edit{Key: layout.PayoutPrefix + key}, crumb.Leave(paid.Key, paid.Number))
		if len(edits) < forgetAtOnce {
			return nil
		}
		return write()
	})
	if err != nil {
		return err
	}
	return write()
}

// FoundPayouts has nil for a digest whose crumb has proved to be another's.
type FoundPayouts map[crumb.Digest]*ledger.PastPayout

func StoreKeysOf(digests []crumb.Digest) []string {
	keys := make([]string, len(digests))
	for i, digest := range digests {
		keys[i] = layout.PayoutPrefix + string(digest[:])
	}
	return keys
}

// FindPayouts stores nothing of what it reads, or repeats could fill the folder again.
func FindPayouts(ctx context.Context, c *remote.Conn, key format.Key, b *Book, digests []crumb.Digest) (FoundPayouts, error) {
	found, wanted := FoundPayouts{}, map[crumb.Digest]uint64{}
	for i, storeKey := range StoreKeysOf(digests) {
		paid := new(ledger.PastPayout)
		stored, err := layout.Get(b.Store, storeKey, paid.Code)
		number, crumbErr := crumb.Find(b.Store, digests[i])
		switch {
		case err != nil || crumbErr != nil:
			return nil, cmp.Or(err, crumbErr)
		case stored:
			found[digests[i]] = paid
		case number > 0:
			found[digests[i]], wanted[digests[i]] = nil, number
		}
	}
	if len(wanted) == 0 {
		return found, nil
	}
	if err := CheckFurthest(ctx, c, key, b, 0); err != nil { // or a lost id would look like a new one
		return nil, err
	}
	var read uint64
	var failure error
	take := func(past *history.PastChange, err error) bool {
		failure = err
		if err != nil {
			return false
		}
		for _, paid := range past.Payouts {
			if wanted[paid.Key] > 0 {
				found[paid.Key] = &ledger.PastPayout{Payout: paid, Number: past.Header.Number}
				delete(wanted, paid.Key)
			}
		}
		read = past.Header.Number
		return len(wanted) > 0
	}
	for _, number := range slices.Sorted(maps.Values(wanted)) {
		if number > read && failure == nil && len(wanted) > 0 {
			history.Changes(ctx, c, key, number, number)(take)
		}
	}
	if len(wanted) > 0 && failure == nil { // their crumbs are other ids' too
		history.ChangesWith(ctx, c, key, 0, StoreKeysOf(slices.Collect(maps.Keys(wanted)))...)(take)
	}
	return found, failure
}
