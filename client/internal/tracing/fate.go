package tracing

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/wire"
)

// Fate asks the operators whether a note waits for sent.To or is consumed, whether it was sent or paid. Trace also finds returns.
// The Outcome counts for nothing. A payment that is still on its way is Waiting only if its Result is from a Writer or from Find.
func Fate(ctx context.Context, c *remote.Conn, sent api.Sent) (api.Fate, error) {
	if sent.NoteID == (format.NoteID{}) {
		return api.Unknown, nil
	}
	if sent.NoteID == api.NoteIDOf(sent.Ref) {
		return api.Unknown, api.Invalid(errors.New("a wallet's order has no one note, so only Trace can tell its fate"))
	}
	if sent.To == (format.Address{}) {
		return api.Unknown, fmt.Errorf("note %v is saved, but only the state folder that paid it knows where to ask whether it was consumed", sent.NoteID)
	}
	return c.Search(ctx, sent.To, sent.NoteID, api.SourceOf(&sent.Result).Payer)
}

// Find asks the operators what key sent or paid under id, from any state folder. It may read
// the key's whole chain. The Sent's To is zero unless the id has one note, and they know its mailbox.
// They know nothing of a direct note under a key that an Outbox drew: that is ErrUnknownKey. A note that they have lost is in doubt.
func Find(ctx context.Context, c *remote.Conn, key format.Key, id string) (api.Sent, error) {
	sent, err := FindAfter(ctx, c, key, id, 0)
	if err != nil {
		return sent, err
	}
	return UnlessLost(ctx, c, key, sent)
}

func FindAfter(ctx context.Context, c *remote.Conn, key format.Key, id string, after uint64) (api.Sent, error) {
	if keyed.IsVoid(id) {
		return api.Sent{ID: id, Result: remote.RefusedVoid()}, nil
	}
	if source, ordered := keyed.ClaimedSource(id, c.Treasuries()); ordered {
		return FindOrder(ctx, c, key, api.Sent{ID: id}, source)
	}
	if _, own := keyed.ClaimedSource(id, []format.Hash{{}}); keyed.NamesSource(id) && !own {
		return api.Sent{}, api.Invalid(keyed.ErrOtherTreasury)
	}
	record, err := c.FindRecord(ctx, key, id)
	if err != nil {
		return api.Sent{}, err
	}
	if record != nil && record.Treasury != (format.Hash{}) {
		source, _ := record.Source(record.Terms) // its own
		if wallets.IsUnlisted(c, source.Treasury) {
			return api.Sent{}, wallets.ErrUnlisted(source.Treasury)
		}
		return FindOrder(ctx, c, key, api.Sent{ID: id, To: record.To}, source)
	}
	if key.IsRecoveredWallet() { // whose other ids are its first key's
		if sent, err := FindUnrecorded(ctx, c, key, id); !errors.Is(err, api.ErrUnknownKey) {
			return sent, err
		}
		return FindAfter(ctx, c, key.First(), id, 0)
	}
	sent := api.Sent{ID: id}
	if record != nil {
		sent.To, sent.Result = record.To, api.DoubtError(record.Note, errors.New("it was begun, and is not known to be saved"))
		if record.Saved {
			sent.Result = api.Result{Outcome: api.Saved, NoteID: record.Note}
		}
		if !record.Paid {
			closed, err := refusesNote(ctx, c, key, id, record)
			if closed {
				sent.Result = api.RefusedBefore(record.Note, "it was refused before")
			}
			return sent, err
		}
	}
	header, paid, at, err := FindPayout(ctx, c, key, id, after)
	if err != nil {
		return api.Sent{}, err
	}
	api.WhereaboutsOf(&sent).Place = at
	if sent.Outcome == api.Saved { // by RecordEarlierIDs
		api.WhereaboutsOf(&sent).Place.Unlisted = header == nil
		return sent, nil
	}
	sent.NoteID = format.NoteID{} // only the payout names a payment's note
	switch {
	case header != nil && paid.Refuses():
		sent.Result = api.RefusalError(format.NoteID{}, api.RefusalIn(paid, "the key's writer refused it").Again())
	case header != nil:
		sent.Result = api.WithSource(api.Result{Outcome: api.Saved, NoteID: paid.Note, Number: header.Number}, api.Source{Payer: api.Payer{Chain: key.Address(), Number: header.Number}})
		// A wallet of an earlier release may have paid through a desk, and a desk's record may be that of a repeat with other terms.
		// That of a batch names only its first recipient.
		if header.Account == (format.Hash{}) || at.Batch || record != nil && [16]byte(record.Terms[:]) != paid.Terms {
			sent.To = format.Address{}
		}
		movements, err := paidUnder(ctx, c, key, id, header.Number)
		if len(movements) > 0 {
			sent.Kind, _ = decisionIn(&movements[0])
		}
		if len(movements) == 1 {
			m := movements[0]
			sent.To, sent.Ref, api.WhereaboutsOf(&sent).Place.Asset, api.WhereaboutsOf(&sent).Place.Amount = m.Party, c.RefOf(key, id, 0), m.Asset, m.Amount
			if isBanks(m.Kind) {
				sent.Ref, api.WhereaboutsOf(&sent).Place.Via = m.Ref, m.Via
				api.WhereaboutsOf(&sent).Place.Deposit = m.Kind == movement.Deposited
			}
		} else if sent.Kind == api.KindOffer { // an offer's first share stands for them all
			sent.To, sent.Ref = movements[0].Party, movements[0].Ref
		}
		if err == nil && sent.Kind == api.KindTake {
			return withVerdict(ctx, c, key, sent, sent.To)
		}
		return sent, err
	case record == nil:
		return FindUnrecorded(ctx, c, key, id)
	}
	return sent, nil
}

// refusesNote reports whether the last record of a direct note's id is a refusal. Only the first record tells that from a repeat.
func refusesNote(ctx context.Context, c *remote.Conn, key format.Key, id string, last *remote.IDRecord) (bool, error) {
	if !last.Decided() {
		return false, nil
	}
	side := keyed.RecordKey(c.Net, remote.FirstKey(key), id)
	page, err := c.ReadChain(ctx, side, wire.ReadChain{Partition: side.Address(), From: 1, Changes: true}, 0)
	if err != nil || len(page.Changes) == 0 {
		return false, err
	}
	var first keyed.Record
	err = keyed.Open(c.Net, side, &page.Stretch.Headers[0], page.Changes[0], &first)
	return err == nil && last.Terms == keyed.Refusal(first.Terms), err
}

// FindPayout returns the transition of key's chain, after a number, that paid or refused id. It may be nil.
func FindPayout(ctx context.Context, c *remote.Conn, key format.Key, id string, after uint64) (*format.Header, *ledger.Payout, api.Place, error) {
	wanted, second := api.PayoutKey(c.Net, id), api.BatchKey(c.Net, id, 1)
	for past, err := range history.ChangesWith(ctx, c, key, after, api.PayoutStoreKey(c.Net, id)) {
		if err != nil {
			return nil, nil, api.Place{}, err
		}
		if index := slices.IndexFunc(past.Payouts, func(p ledger.Payout) bool { return p.Key == wanted }); index >= 0 {
			at := placeOf(&format.Transition{Header: *past.Header, Change: past.Sealed}, past.Change, index)
			at.Batch = slices.ContainsFunc(past.Payouts, func(p ledger.Payout) bool { return p.Key == second })
			return past.Header, &past.Payouts[index], at, nil
		}
	}
	return nil, nil, api.Place{}, nil
}

// placeOf returns the place of a change's payout. Payouts are in the order of the outputs, and leave out those with no id.
func placeOf(t *format.Transition, change ledger.Change, payout int) api.Place {
	if change.Payouts[payout].Refuses() {
		return api.Place{}
	}
	listed := slices.IndexFunc(change.Payouts, func(p ledger.Payout) bool { return p.Refuses() }) // which come last
	if listed < 0 {
		listed = len(change.Payouts)
	}
	outputs := format.MaxOutputs
	if tags := api.EditsOf(change)[ledger.TagsKey(t.Number)]; t.Public().Salt != (format.Salt{}) {
		outputs = (len(tags) - ledger.SaltBytes) / ledger.TagBytes
	} else if tags != nil {
		outputs = len(tags) / ledger.TagBytes // at most, since a salt may follow
	}
	return api.Place{Number: t.Number, Index: uint16(payout), Later: uint16(max(outputs-listed, 0))}
}
