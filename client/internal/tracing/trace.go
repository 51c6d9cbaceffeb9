package tracing

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// returnRef returns the Ref by which a slip gives the leg back. For an earlier release's payment, that is the start of its note's id.
func returnRef(leg *api.Leg) slip.Ref { return cmp.Or(leg.Ref, slip.Ref(leg.NoteID[:])) }

// Trace sets the Fate of each leg. It finds the returns that wait in key's mailbox, and those that key's chain has
// consumed after transition number after. The caller finds the others in its events. A payment's leg must have a Number, or be from Find.
func Trace(ctx context.Context, c *remote.Conn, key format.Key, after uint64, legs []api.Leg) error {
	var taken, outside []*api.Leg
	account := sync.OnceValues(func() (*format.Account, error) { return c.JoinedAccount(ctx, key) })
	for i := range legs {
		leg := &legs[i]
		if api.TrailOf(leg).Treasury != (format.Hash{}) {
			if err := traceOrder(ctx, c, key, leg); err != nil {
				return err
			}
			continue
		}
		sent := api.Sent{To: leg.Via, Result: api.WithSource(api.Result{NoteID: leg.NoteID}, api.Source{Payer: api.Payer{Chain: key.Address(), Number: leg.Number}})}
		via, err := c.Standing(ctx, leg.Via, true) // first, since a closed desk consumes no more
		if err != nil {
			return err
		}
		api.TrailOf(leg).ViaDesk = leg.Ref == slip.Ref{} && !leg.Direct() && slices.Contains(c.Net.Trusted, via.Account)
		leg.Fate = api.Consumed // as one is that was rebooked from its payee's chain
		if !api.StandsIn(leg.NoteID) {
			leg.Fate, err = Fate(ctx, c, sent)
		}
		if err == nil {
			err = traceAtHome(ctx, c, key, leg)
		}
		if err != nil {
			return err
		}
		if via.Account != (format.Hash{}) && leg.Via == leg.To && leg.Fate != api.Unknown && leg.Number > 0 {
			if isDeal, err := traceDeal(ctx, c, key, account, leg); err != nil {
				return err
			} else if isDeal {
				continue
			}
		}
		unread := via.Closed && leg.Fate == api.Waiting
		if !unread || !leg.Direct() { // such a direct note may have been refused before it spread, so only its receipt tells
			leg.Saved = leg.Fate != api.Unknown
		}
		if unread {
			leg.Fate, leg.Reason = api.Returned, api.ReasonDeskLeft
		}
		if leg.Fate == api.Consumed && leg.Via != leg.To {
			leg.Fate = api.Arrived
			if via.Closed && leg.Ref == (slip.Ref{}) {
				leg.Fate, leg.Reason = api.Unknown, reasonPasserLeft
			}
		}
		if leg.Fate != api.Waiting {
			taken = append(taken, leg)
		}
		if via.Account == (format.Hash{}) && leg.Via == leg.To {
			outside = append(outside, leg)
		}
	}
	// A return moves from the mailbox into the chain, so this looks in that order.
	if err := findWaitingReturns(ctx, c, key, taken); err != nil {
		return err
	}
	if err := FindCreditedReturns(ctx, c, key, after, taken); err != nil {
		return err
	}
	return doubtLeaversPayouts(ctx, c, key, outside)
}

func findWaitingReturns(ctx context.Context, c *remote.Conn, key format.Key, legs []*api.Leg) error {
	if len(legs) == 0 {
		return nil
	}
	tags, drawn, returns := chainTags{}, draws{}, map[*api.Leg]*api.Incoming{}
	for note, err := range c.Inbox(ctx, key) {
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(legs, func(leg *api.Leg) bool { return settlesLeg(&note, leg) }); i >= 0 {
			markSettled(legs[i])
		}
		if note.Kind == api.KindReturn && !note.Stamp.IsBounce() {
			if i := slices.IndexFunc(legs, func(leg *api.Leg) bool { return returnRef(leg) == note.Ref && !leg.Direct() }); i >= 0 {
				if good, err := mayReturn(ctx, c, &note, legs[i]); err != nil {
					return err
				} else if good {
					returns[legs[i]] = &note
				}
			}
			continue
		}
		if note.Returns == nil || !slices.ContainsFunc(legs, func(leg *api.Leg) bool { return leg.NoteID == note.Returns.Note }) {
			drawn.add(&note)
		}
		i := slices.IndexFunc(legs, func(leg *api.Leg) bool { return returnsLeg(&note, leg) })
		if i < 0 {
			continue
		}
		if refuted, err := tags.refute(ctx, c, key, &note); err != nil {
			return err
		} else if !refuted {
			returns[legs[i]] = &note
		}
	}
	if len(returns) == 0 {
		return nil
	}
	return markWaitingReturns(ctx, c, key, returns, drawn)
}

// mayReturn reports whether a return is of the whole leg, and from the key that got it or a colleague of that, such as its heir.
func mayReturn(ctx context.Context, c *remote.Conn, note *api.Incoming, leg *api.Leg) (bool, error) {
	if whole := note.Payee == leg.To && note.For == nil && isOf(leg, note); !whole || note.From == leg.Via {
		return whole, nil
	}
	payee, err := c.Standing(ctx, leg.Via, true)
	return err == nil && api.ByDesk(note) && note.Stamp.Account == payee.Account, err
}

// isOf reports whether a note has the leg's asset and amount. An earlier release's record may lack those.
func isOf(leg *api.Leg, note *api.Incoming) bool {
	if leg.Ref == (slip.Ref{}) {
		return cmp.Or(leg.Asset, note.Asset) == note.Asset && cmp.Or(leg.Amount, note.Amount) == note.Amount
	}
	return note.Asset == leg.Asset && note.Amount == leg.Amount
}

const (
	reasonPayerLeaves = "it was sent back to a desk that is leaving or has left, so either its recipient or the heir gets it"
	reasonPasserLeft  = "the desk that passed it on has left, so nothing shows whether it came back. If so, its money is in the wallet's account"
	reasonDebtIsShort = "it was sent back, but the desk's debt to its recipient does not cover that, so the return may wait or be dropped"
)

// markWaitingReturns calls a leg returned only if key's chain will take its return.
func markWaitingReturns(ctx context.Context, c *remote.Conn, key format.Key, returns map[*api.Leg]*api.Incoming, drawn draws) error {
	own, err := c.Standing(ctx, key.Address(), true)
	if err != nil {
		return err
	}
	for _, note := range returns { // a leg comes back only once
		drawn.add(note)
	}
	for leg, note := range returns {
		if (own.Closed || own.Leaving != nil) && !note.Declines() && !note.Stamp.IsBounce() {
			leg.Fate, leg.Reason = api.Unknown, reasonPayerLeaves
		} else if short, err := overdraws(ctx, c, key, note, drawn); err != nil {
			return err
		} else if short {
			leg.Fate, leg.Reason = api.Unknown, reasonDebtIsShort
		} else {
			leg.Fate, leg.Reason = api.Returned, string(note.Memo)
		}
	}
	return nil
}

// draws holds what waiting notes would take from each of a desk's debts.
type draws map[string]uint128.Uint128

func (drawn draws) add(note *api.Incoming) {
	if debt := ledger.OwedKey(note.From, note.Asset); drawsOnDebt(note) {
		drawn[debt] = drawn[debt].AddWrap64(note.Amount)
	}
}

func drawsOnDebt(n *api.Incoming) bool {
	if n.Kind != api.KindPlain || n.Direct() || n.Stamp.IsBounce() {
		return false
	}
	if n.Returns != nil {
		return !n.Payout && !n.Declines()
	}
	return n.PassTo != nil
}

// overdraws reports whether the payment that a note returns left a debt, which no longer covers all that waits to draw on it.
// The payee may have spent that money. Or it has drawn an earlier release's, and the return goes to suspense.
func overdraws(ctx context.Context, c *remote.Conn, key format.Key, note *api.Incoming, drawn draws) (bool, error) {
	if !drawsOnDebt(note) {
		return false, nil
	}
	debt, paid := ledger.OwedKey(note.From, note.Asset), note.Returns.Number
	var owed uint128.Uint128
	for page, err := range c.Walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: paid, Changes: true}, 0) {
		if err != nil {
			return false, err
		}
		for i, sealed := range page.Changes {
			header := &page.Stretch.Headers[i]
			change, err := ledger.OpenChange(c.Net, key, header, sealed)
			if err != nil && !history.Spoiled(key, err) {
				return false, err
			}
			value, edited := api.EditsOf(change)[debt]
			if header.Number == paid && (!edited || header.Account == note.Stamp.Account) {
				return false, nil
			} else if edited {
				owed = uint128.Uint128{}
				_ = codec.Decode(value, (*ledger.Sum)(&owed)) // a record that is deleted is 0
			}
		}
	}
	return owed.Cmp(drawn[debt]) < 0, nil
}

// settlesLeg reports the payee's word that it has settled a payout.
func settlesLeg(n *api.Incoming, leg *api.Leg) bool {
	return n.Kind == api.KindSettlement && n.From == leg.To && n.From == leg.Via && n.Ref == leg.Ref && isOf(leg, n)
}

// markSettled leaves a return as it is, since a bank may return what it has settled.
func markSettled(leg *api.Leg) {
	if leg.Fate == api.Consumed {
		leg.Fate = api.Settled
	}
}

func settlementOf(payer format.Key, leg *api.Leg) string {
	return money.SettlementKey(slip.Payment{
		Payer: payer.Address(), Payee: leg.To, Ref: leg.Ref, Asset: leg.Asset, Amount: leg.Amount,
	})
}

func returnsLeg(n *api.Incoming, leg *api.Leg) bool {
	if leg.Deposit && n.Kind == api.KindDeclined {
		return n.From == leg.Via && n.Ref == leg.Ref
	}
	if api.TrailOf(leg).ViaDesk && n.Kind == api.KindDeclined {
		return n.From == leg.Via && slip.Ref(n.Returns.Note[:]) == returnRef(leg)
	}
	if n.Returns == nil || n.Declines() != leg.Direct() || n.Returns.Number != leg.Number && !api.TrailOf(leg).Unlisted {
		return false
	}
	whole := leg.Amount == 0 || n.Amount == leg.Amount || n.Stamp.IsBounce() // whose amount only the register tells
	return n.Returns.Note == leg.NoteID && n.From == leg.Via && whole
}

// chainTags remembers the tags of some transitions, by number.
type chainTags map[uint64][]byte

// refute reports whether key's chain shows that a return is not that of the payment which it names. A payee can write any.
func (known chainTags) refute(ctx context.Context, c *remote.Conn, key format.Key, note *api.Incoming) (bool, error) {
	if note.Declines() || note.Stamp.IsBounce() {
		return false, nil
	}
	number := note.Returns.Number
	tags, read := known[number]
	if !read {
		page, err := c.ReadChain(ctx, key, wire.ReadChain{Partition: key.Address(), From: number, Changes: true}, 0)
		if err != nil || len(page.Changes) == 0 {
			return true, err
		}
		change, err := ledger.OpenChange(c.Net, key, &page.Stretch.Headers[0], page.Changes[0])
		if err != nil && !history.Spoiled(key, err) {
			return true, err
		}
		tags = api.EditsOf(change)[ledger.TagsKey(number)] // the first release made none
		known[number] = tags
	}
	return note.Returns.Partition != key.Address() || tags != nil && !seal.IsTagged(c.Net, key, tags, note.From, note.Asset, note.Amount, note.Route), nil
}

func FindCreditedReturns(ctx context.Context, c *remote.Conn, key format.Key, after uint64, legs []*api.Leg) error {
	legs = slices.DeleteFunc(legs, func(leg *api.Leg) bool { return leg.Fate == api.Returned || leg.Fate == api.Unknown && leg.Number == 0 })
	if len(legs) == 0 {
		return nil
	}
	listsPayments := map[uint64]bool{} // by transition; kept only if a leg needs it
	anyUnlisted := slices.ContainsFunc(legs, func(leg *api.Leg) bool { return api.TrailOf(leg).Unlisted })
	var records []string
	settlements := map[string]*api.Leg{}
	for _, leg := range legs {
		records = append(records, returnRecords(leg)...)
		if leg.Fate == api.Consumed && leg.Ref != (slip.Ref{}) {
			settlements[settlementOf(key, leg)] = leg
			records = append(records, layout.RecordPrefix+settlementOf(key, leg))
		}
	}
	changes := history.ChangesWith(ctx, c, key, after, records...)
	if anyUnlisted { // the return of any output may be its own
		changes = history.Changes(ctx, c, key, after+1, 0)
	}
	for past, err := range changes {
		if err != nil {
			return err
		}
		if anyUnlisted {
			listsPayments[past.Header.Number] = len(past.Payouts) > 0
		}
		for _, edit := range past.Edits {
			if leg := settlements[edit.Key]; leg != nil {
				markSettled(leg)
			}
			for _, leg := range legs {
				if edit.Key == ledger.CameBackKey(returnRef(leg)) {
					var back ledger.CameBack
					if codec.Decode(edit.Value, &back) == nil { // a thief may have written it
						leg.MarkReturned(back.Asset, back.Amount, "")
					}
				} else if leg.Ref == (slip.Ref{}) {
					heed(leg, edit.Key, listsPayments)
				}
				if leg.Fate == api.Returned && leg.BackIn == 0 {
					leg.BackIn = past.Header.Number
				}
			}
		}
	}
	return nil
}

// returnRecords returns the store's keys of the records that may tell of the leg's return.
func returnRecords(leg *api.Leg) []string {
	keys := []string{layout.RecordPrefix + ledger.CameBackKey(returnRef(leg))}
	if leg.Ref != (slip.Ref{}) {
		return keys
	}
	keys = append(keys, layout.RecordPrefix+ledger.DeclinedKey(leg.Via, leg.NoteID), layout.RecordPrefix+ledger.DeclinedKey(leg.Via, api.NoteIDOf(returnRef(leg))))
	for later := range int(api.TrailOf(leg).Later) + 1 {
		keys = append(keys, layout.RecordPrefix+ledger.ReturnedKey(leg.Number, leg.Index+uint16(later)))
	}
	return keys
}

// heed takes a record of the chain. The return of an output that may be this leg, and may be another, leaves its fate unknown.
func heed(leg *api.Leg, record string, listsPayments map[uint64]bool) {
	number, index := ledger.ReturnedOutput(record)
	if number == 0 {
		if (leg.Direct() || api.TrailOf(leg).ViaDesk) && record == ledger.DeclinedKey(leg.Via, leg.NoteID) ||
			api.TrailOf(leg).ViaDesk && record == ledger.DeclinedKey(leg.Via, api.NoteIDOf(returnRef(leg))) {
			leg.Fate = api.Returned
		}
		return
	}
	inPlace := number == leg.Number && index >= leg.Index && index-leg.Index <= api.TrailOf(leg).Later
	if inPlace && api.TrailOf(leg).Later == 0 {
		leg.Fate, leg.Reason = api.Returned, "" // which was that of a doubt
	} else if leg.Fate != api.Returned && (inPlace || api.TrailOf(leg).Unlisted && !listsPayments[number]) {
		leg.Fate = api.Unknown
	}
}
