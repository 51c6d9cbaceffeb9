package upgrade

import (
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/money/suspense"
)

// A Chain is one key's, with what its records of earlier releases add to a note.
type Chain struct {
	Net      *format.Network
	Key      format.Key
	Treasury format.Hash // zero for a lone key
	// Shown finds an earlier release's output in the state folder, by the start of its id. Of another folder's, it knows only the place.
	Shown func(slip.Ref) (Output, seal.Origin, bool)
}

// Concerns reports whether those records can matter to a note.
func Concerns(note *money.Note) bool {
	switch note.Slip.(type) {
	case *slip.Return, *slip.Estate:
		return true
	}
	return note.Bounce != nil || note.Plain != nil && note.Stamp != nil && note.Plain.Route.Returns != nil
}

// OpenBounce gives the bounce of an earlier release's output its Plain, if it can.
func (c Chain) OpenBounce(get func(key string) []byte, note *money.Note) {
	b := note.Bounce
	if b == nil || b.Earlier == nil || note.Plain != nil || b.Paid.Account != c.Treasury {
		return
	}
	own, salt := b.Paid.Partition == c.Key.Address(), b.Salt[:]
	var keys []seal.OutputKey
	if own { // the second release's desks used their seeds, as wallets did
		keys, salt = []seal.OutputKey{c.Key.Seed(), seal.DeskOutputKey(c.Net, c.Key)}, ledger.SaltOf(get(ledger.TagsKey(b.Paid.Number)))
	} else if key := get(ledger.OutputKeyKey(b.Paid.Partition)); len(key) == len(seal.OutputKey{}) {
		keys = []seal.OutputKey{seal.OutputKey(key)}
	}
	for _, key := range keys {
		if content, err := seal.OpenOutput(c.Net, key, b.Earlier, salt); err == nil {
			note.Plain = &content
			return
		}
	}
	if out, _, shown := c.Shown(slip.Ref(b.Earlier.ID[:])); shown && own && out.Note == b.Earlier.ID { // the first two releases recorded no salt
		note.Plain = &seal.Content{Asset: out.Asset, Amount: out.Amount, Route: out.Route}
	}
}

// Book is money.Draft.Book for a note that Concerns those records.
func (c Chain) Book(d *money.Draft, facts *money.Facts, note *money.Note) money.Verdict {
	c.OpenBounce(d.Get, note)
	if r, returns := c.returnIn(note); returns {
		return c.bookReturn(d, facts, *note, r)
	}
	verdict := d.Book(note)
	if estate, is := note.Slip.(*slip.Estate); is && moved(verdict) {
		for _, record := range estate.Records {
			if strings.HasPrefix(record.Key, suspense.Prefix) {
				suspense.Adopt(d, record.Value)
			}
		}
	}
	if _, is := note.Slip.(*slip.Estate); moved(verdict) && (is || note.Plain != nil && note.Plain.Route.Debts) {
		d.Set(UnsweptKey, []byte{1})
	}
	if b := note.Bounce; b != nil && b.Earlier != nil && note.Plain == nil && verdict.Reason == slip.Unreadable && facts.Account != nil {
		// The operators vouch that the desk paid it, so such entries need no limit.
		suspense.Enter(d, suspense.Entry{Cause: suspense.Unreadable, Party: note.From, Count: 1, Desk: b.Paid.Partition, Number: b.Paid.Number, Note: b.Earlier.ID})
		return money.Verdict{Outcome: money.Suspended, Why: slip.Why{Reason: slip.Unproved}}
	}
	return verdict
}

func moved(v money.Verdict) bool { return v.Outcome == money.Credited || v.Outcome == money.Suspended }

// returnIn returns what a note says of a payment that comes back.
func (c Chain) returnIn(note *money.Note) (r Return, returns bool) {
	r = Return{Note: note.ID, From: note.From, Bounce: note.Bounce != nil}
	if s, is := note.Slip.(*slip.Return); is && !r.Bounce {
		r.From, r.Asset, r.Amount = s.Payee, s.Asset, s.Amount
		r.Route = seal.Route{Returns: &seal.Origin{Partition: s.By}, Payout: c.Treasury != format.Hash{} && s.Reason != slip.PayeeIsDesk} // which returns a debt
		copy(r.Returns.Note[:], s.Ref[:])
		if s.Payer != s.By {
			r.For = &seal.Origin{Partition: s.Payer}
		}
		return r, true
	}
	if note.Plain == nil || note.Plain.Amount == 0 || r.Bounce == (note.Plain.Route.Returns != nil) {
		return r, false
	}
	r.Asset, r.Amount, r.Route = note.Plain.Asset, note.Plain.Amount, note.Plain.Route
	if b := note.Bounce; r.Bounce {
		r.Returns = &seal.Origin{Partition: b.Paid.Partition, Number: b.Paid.Number, Index: b.Paid.Index, Note: b.Earlier.ID}
	} else {
		r.From = money.ReturnerOf(note.Plain, note.From)
	}
	return r, true
}

func (c Chain) bookReturn(d *money.Draft, facts *money.Facts, note money.Note, r Return) money.Verdict {
	payer := r.Returns.Partition
	own := payer == c.Key.Address()
	paid := own && r.Bounce
	if out, origin, shown := c.Shown(slip.Ref(r.Returns.Note[:])); shown && own && !r.Bounce && r.PassTo == nil && facts.Account == nil {
		// A lone key kept no sums of what it paid, so a slip is read as the earlier return. At first it kept no tags either.
		paid, r.Route = out == Output{origin.Note, note.From, r.Asset, r.Amount, seal.Route{}}, seal.Route{Returns: &origin}
		note.Plain = &seal.Content{Asset: r.Asset, Amount: r.Amount, Route: r.Route}
	}
	tags := d.Get(ledger.TagsKey(r.Returns.Number))
	paid = paid || own && seal.IsTagged(c.Net, c.Key, tags, r.From, r.Asset, r.Amount, r.Route)
	cameBack := ledger.ReturnedKey(r.Returns.Number, r.Returns.Index)
	r.Proved = paid && d.Get(cameBack) == nil && (facts.Account != nil || r.From == note.From)
	r.Own = own && note.Plain != nil // a slip names no transition, so only sums can show it
	r.Heir = own || d.Get(ledger.OutputKeyKey(payer)) != nil
	r.NoTags, r.CouldDeposit = tags == nil, facts.PaysOutTo(note.From)
	note.Tagged = r.Proved
	if r.Proved || mayHavePaid(d, r) {
		note.Doubt = func() money.Outcome {
			note.Tagged = note.Tagged || !r.Payout // whoever gives up its own money may say whose it was
			return Judge(d, r)
		}
	}
	verdict := d.Book(&note)
	if r.Proved && (moved(verdict) || r.PassTo != nil && verdict.Done()) { // the second moves nothing, and is recorded for its fate
		d.Set(cameBack, []byte{1})
	}
	return verdict
}
