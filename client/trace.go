package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Leg is one note of a payment, and where it is.
type Leg struct {
	Part   // Via is the recipient, or a teller on the way
	To     Address
	Asset  string // if it is known
	Ref    Ref    // zero for a direct note, and for a payment of an earlier release
	Number uint64 // of the transition that paid it; 0 for a direct note, or if that is not known
	Index  uint16 // among that transition's outputs
	Saved  bool   // Trace sets it to whether the operators have the note, or had it until it was consumed
	Fate   Fate
	Reason string // why it was returned, in the words of whoever returned it, if they are known
	BackIn uint64 // the transition that consumed its return, if Trace has found one

	later    uint16 // these are as in a place
	treasury Hash
	unlisted bool
	paidAt   time.Time // by the clock of the teller that paid an order, once Trace has its verdict
	viaDesk  bool      // an earlier release paid it to a trusted desk, whose word shows that it came back
}

// Leg returns the one leg of a note that goes straight to its recipient.
func (s Sent) Leg() Leg {
	return Leg{
		Part: Part{Via: s.To, NoteID: s.NoteID, Amount: s.place.amount}, To: s.To, Asset: s.place.asset, Ref: s.Ref, treasury: s.place.treasury, Saved: s.Outcome == Saved,
		Number: s.place.number, Index: s.place.index, later: s.place.later, unlisted: s.place.unlisted,
	}
}

// Direct reports whether the leg is a direct note, and no payment.
func (leg *Leg) Direct() bool {
	return leg.Number == 0 && !leg.unlisted && leg.Ref == Ref{} && leg.NoteID != NoteID{}
}

// returnRef returns the Ref by which a slip gives the leg back. For an earlier release's payment, that is the start of its note's id.
func (leg *Leg) returnRef() Ref { return cmp.Or(leg.Ref, Ref(leg.NoteID[:])) }

// Trace sets the Fate of each leg. It finds the returns that wait in key's mailbox, and those that key's chain has
// consumed after transition number after. The caller finds the others in its events. A payment's leg must have a Number, or be from Find.
func (c *Client) Trace(ctx context.Context, key Key, after uint64, legs []Leg) error {
	var taken []*Leg
	for i := range legs {
		leg := &legs[i]
		if leg.treasury != (Hash{}) {
			if err := c.traceOrder(ctx, key, leg); err != nil {
				return err
			}
			continue
		}
		sent := Sent{To: leg.Via, Result: Result{NoteID: leg.NoteID, payer: payer{key.Address(), leg.Number}}}
		via, err := c.standing(ctx, leg.Via, true) // first, since a closed desk consumes no more
		if err != nil {
			return err
		}
		leg.viaDesk = leg.Ref == Ref{} && !leg.Direct() && slices.Contains(c.net.Trusted, via.Account)
		leg.Fate, err = c.Fate(ctx, sent)
		if err == nil {
			err = c.traceAtHome(ctx, key, leg)
		}
		if err != nil {
			return err
		}
		leg.Saved = leg.Fate != Unknown
		if via.Closed && leg.Fate == Waiting {
			leg.Fate, leg.Reason = Returned, reasonDeskLeft
		}
		if leg.Fate == Consumed && leg.Via != leg.To {
			leg.Fate = Arrived
		}
		if leg.Fate != Waiting {
			taken = append(taken, leg)
		}
	}
	// A return moves from the mailbox into the chain, so this looks in that order.
	if err := c.findWaitingReturns(ctx, key, taken); err != nil {
		return err
	}
	return c.findCreditedReturns(ctx, key, after, taken)
}

func (c *Client) findWaitingReturns(ctx context.Context, key Key, legs []*Leg) error {
	if len(legs) == 0 {
		return nil
	}
	tags, drawn, returns := chainTags{}, draws{}, map[*Leg]*Incoming{}
	for note, err := range c.Inbox(ctx, key) {
		if err != nil {
			return err
		}
		if note.Kind == KindReturn && !note.Stamp.IsBounce() {
			if i := slices.IndexFunc(legs, func(leg *Leg) bool { return leg.returnRef() == note.Ref && !leg.Direct() }); i >= 0 {
				if good, err := c.mayReturn(ctx, &note, legs[i]); err != nil {
					return err
				} else if good {
					returns[legs[i]] = &note
				}
			}
			continue
		}
		if note.Returns == nil || !slices.ContainsFunc(legs, func(leg *Leg) bool { return leg.NoteID == note.Returns.Note }) {
			drawn.add(&note)
		}
		i := slices.IndexFunc(legs, note.returnsLeg)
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
	return c.markWaitingReturns(ctx, key, returns, drawn)
}

// mayReturn reports whether a return is of the whole leg, and from the key that got it or a colleague of that, such as its heir.
func (c *Client) mayReturn(ctx context.Context, note *Incoming, leg *Leg) (bool, error) {
	if whole := note.Payee == leg.To && note.For == nil && leg.isOf(note); !whole || note.From == leg.Via {
		return whole, nil
	}
	payee, err := c.standing(ctx, leg.Via, true)
	return err == nil && note.byDesk() && note.Stamp.Account == payee.Account, err
}

// isOf reports whether a note has the leg's asset and amount. An earlier release's record may lack those.
func (leg *Leg) isOf(note *Incoming) bool {
	if leg.Ref == (Ref{}) {
		return cmp.Or(leg.Asset, note.Asset) == note.Asset && cmp.Or(leg.Amount, note.Amount) == note.Amount
	}
	return note.Asset == leg.Asset && note.Amount == leg.Amount
}

const (
	reasonPayerLeaves = "it was sent back to a desk that is leaving or has left, so either its recipient or the heir gets it"
	reasonDebtIsShort = "it was sent back, but the desk's debt to its recipient does not cover that, so the return may wait or be dropped"
)

// markWaitingReturns calls a leg returned only if key's chain will take its return.
func (c *Client) markWaitingReturns(ctx context.Context, key Key, returns map[*Leg]*Incoming, drawn draws) error {
	own, err := c.standing(ctx, key.Address(), true)
	if err != nil {
		return err
	}
	for _, note := range returns { // a leg comes back only once
		drawn.add(note)
	}
	for leg, note := range returns {
		if (own.Closed || own.Leaving != nil) && !note.Declines() && !note.Stamp.IsBounce() {
			leg.Fate, leg.Reason = Unknown, reasonPayerLeaves
		} else if short, err := c.overdraws(ctx, key, note, drawn); err != nil {
			return err
		} else if short {
			leg.Fate, leg.Reason = Unknown, reasonDebtIsShort
		} else {
			leg.Fate, leg.Reason = Returned, string(note.Memo)
		}
	}
	return nil
}

// draws holds what waiting notes would take from each of a desk's debts.
type draws map[string]Amount

func (drawn draws) add(note *Incoming) {
	if debt := ledger.OwedKey(note.From, note.Asset); note.drawsOnDebt() {
		drawn[debt] = drawn[debt].AddWrap64(note.Amount)
	}
}

func (n *Incoming) drawsOnDebt() bool {
	if n.Kind != KindPlain || n.Direct() || n.Stamp.IsBounce() {
		return false
	}
	if n.Returns != nil {
		return !n.Payout && !n.Declines()
	}
	return n.PassTo != nil
}

// overdraws reports whether the payment that a note returns left a debt, which no longer covers all that waits to draw on it.
// The payee may have spent that money. Or it has drawn an earlier release's, and the return goes to suspense.
func (c *Client) overdraws(ctx context.Context, key Key, note *Incoming, drawn draws) (bool, error) {
	if !note.drawsOnDebt() {
		return false, nil
	}
	debt, paid := ledger.OwedKey(note.From, note.Asset), note.Returns.Number
	var owed Amount
	for page, err := range c.walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: paid, Changes: true}, 0) {
		if err != nil {
			return false, err
		}
		for i, sealed := range page.Changes {
			header := &page.Stretch.Headers[i]
			change, err := ledger.OpenChange(c.net, key, header, sealed)
			if err != nil && !spoiled(key, err) {
				return false, err
			}
			value, edited := editsOf(change)[debt]
			if header.Number == paid && (!edited || header.Account == note.Stamp.Account) {
				return false, nil
			} else if edited {
				owed = Amount{}
				_ = codec.Decode(value, (*ledger.Sum)(&owed)) // a record that is deleted is 0
			}
		}
	}
	return owed.Cmp(drawn[debt]) < 0, nil
}

func (n *Incoming) returnsLeg(leg *Leg) bool {
	if leg.viaDesk && n.Kind == KindDeclined {
		return n.From == leg.Via && Ref(n.Returns.Note[:]) == leg.returnRef()
	}
	if n.Returns == nil || n.Declines() != leg.Direct() || n.Returns.Number != leg.Number && !leg.unlisted {
		return false
	}
	whole := leg.Amount == 0 || n.Amount == leg.Amount || n.Stamp.IsBounce() // whose amount only the register tells
	return n.Returns.Note == leg.NoteID && n.From == leg.Via && whole
}

// chainTags remembers the tags of some transitions, by number.
type chainTags map[uint64][]byte

// refute reports whether key's chain shows that a return is not that of the payment which it names. A payee can write any.
func (known chainTags) refute(ctx context.Context, c *Client, key Key, note *Incoming) (bool, error) {
	if note.Declines() || note.Stamp.IsBounce() {
		return false, nil
	}
	number := note.Returns.Number
	tags, read := known[number]
	if !read {
		page, err := c.readChain(ctx, key, wire.ReadChain{Partition: key.Address(), From: number, Changes: true}, 0)
		if err != nil || len(page.Changes) == 0 {
			return true, err
		}
		change, err := ledger.OpenChange(c.net, key, &page.Stretch.Headers[0], page.Changes[0])
		if err != nil && !spoiled(key, err) {
			return true, err
		}
		tags = editsOf(change)[ledger.TagsKey(number)] // the first release made none
		known[number] = tags
	}
	return note.Returns.Partition != key.Address() || tags != nil && !isTagged(c.net, key, tags, note), nil
}

func (c *Client) findCreditedReturns(ctx context.Context, key Key, after uint64, legs []*Leg) error {
	legs = slices.DeleteFunc(legs, func(leg *Leg) bool { return leg.Fate == Returned || leg.Fate == Unknown && leg.Number == 0 })
	if len(legs) == 0 {
		return nil
	}
	listsPayments := map[uint64]bool{} // by transition; kept only if a leg needs it
	anyUnlisted := slices.ContainsFunc(legs, func(leg *Leg) bool { return leg.unlisted })
	var records []string
	for _, leg := range legs {
		records = append(records, leg.returnRecords()...)
	}
	changes := c.changesWith(ctx, key, after, records...)
	if anyUnlisted { // the return of any output may be its own
		changes = c.changes(ctx, key, after+1, 0)
	}
	for past, err := range changes {
		if err != nil {
			return err
		}
		if anyUnlisted {
			listsPayments[past.header.Number] = len(past.Payouts) > 0
		}
		for _, edit := range past.Edits {
			for _, leg := range legs {
				if edit.Key == ledger.CameBackKey(leg.returnRef()) {
					var back ledger.CameBack
					if codec.Decode(edit.Value, &back) == nil { // a thief may have written it
						leg.MarkReturned(back.Asset, back.Amount, "")
					}
				} else if leg.Ref == (Ref{}) {
					leg.heed(edit.Key, listsPayments)
				}
				if leg.Fate == Returned && leg.BackIn == 0 {
					leg.BackIn = past.header.Number
				}
			}
		}
	}
	return nil
}

// returnRecords returns the store's keys of the records that may tell of the leg's return.
func (leg *Leg) returnRecords() []string {
	keys := []string{layout.RecordPrefix + ledger.CameBackKey(leg.returnRef())}
	if leg.Ref != (Ref{}) {
		return keys
	}
	keys = append(keys, layout.RecordPrefix+ledger.DeclinedKey(leg.Via, leg.NoteID), layout.RecordPrefix+ledger.DeclinedKey(leg.Via, noteIDOf(leg.returnRef())))
	for later := range int(leg.later) + 1 {
		keys = append(keys, layout.RecordPrefix+ledger.ReturnedKey(leg.Number, leg.Index+uint16(later)))
	}
	return keys
}

// heed takes a record of the chain. The return of an output that may be this leg, and may be another, leaves its fate unknown.
func (leg *Leg) heed(record string, listsPayments map[uint64]bool) {
	number, index := ledger.ReturnedOutput(record)
	if number == 0 {
		if (leg.Direct() || leg.viaDesk) && record == ledger.DeclinedKey(leg.Via, leg.NoteID) ||
			leg.viaDesk && record == ledger.DeclinedKey(leg.Via, noteIDOf(leg.returnRef())) {
			leg.Fate = Returned
		}
		return
	}
	inPlace := number == leg.Number && index >= leg.Index && index-leg.Index <= leg.later
	if inPlace && leg.later == 0 {
		leg.Fate, leg.Reason = Returned, "" // which was that of a doubt
	} else if leg.Fate != Returned && (inPlace || leg.unlisted && !listsPayments[number]) {
		leg.Fate = Unknown
	}
}

// FateOf sums up a payment's legs: it is that of the leg which has come least far, unless some were returned.
func FateOf(legs []Leg) Fate {
	some := func(fate Fate) bool { return slices.ContainsFunc(legs, func(l Leg) bool { return l.Fate == fate }) }
	for _, fate := range []Fate{PartlyReturned, Unknown, Waiting, Unclaimed, Arrived, Consumed} {
		switch {
		case some(fate) && some(Returned):
			return PartlyReturned
		case some(fate):
			return fate
		}
	}
	if len(legs) == 0 {
		return Unknown
	}
	return Returned
}
