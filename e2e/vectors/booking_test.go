package vectors

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/slip/sliptest"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/sim/economy"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A booking is one step of a lone key's draft. testdata/vectors/README.md describes its fields.
type booking struct {
	Name     string                           `json:"name"`
	Self     format.Address                   `json:"self"`
	Anyone   bool                             `json:"anyone,omitzero"`
	Listed   []format.Address                 `json:"listed,omitzero"`
	Trusted  map[format.Hash][]format.Address `json:"trusted"`
	Heirs    map[format.Address]line          `json:"heirs,omitzero"`
	Hold     bool                             `json:"hold,omitzero"`
	Balances string                           `json:"balances"`
	Register fields                           `json:"register"`
	Note     *bookedNote                      `json:"note,omitzero"`
	Pay      string                           `json:"pay,omitzero"`
	Convert  string                           `json:"convert,omitzero"`
	Want     booked                           `json:"want"`
}

type line struct {
	Heirs []format.Address `json:"heirs"`
	Open  bool             `json:"open"`
}

type bookedNote struct {
	ID      format.NoteID  `json:"id"`
	From    format.Address `json:"from"`
	Stamp   string         `json:"stamp,omitzero"`
	Paid    string         `json:"paid,omitzero"`
	Slip    string         `json:"slip,omitzero"`
	Plain   string         `json:"plain,omitzero"`
	Tagged  bool           `json:"tagged,omitzero"`
	Refusal string         `json:"refusal,omitzero"`
}

type booked struct {
	Outcome  string   `json:"outcome"`
	Reason   uint8    `json:"reason"`
	Balances string   `json:"balances"`
	Edits    fields   `json:"edits"`
	Outputs  []string `json:"outputs"`
}

// readRecords is a booking's register, which notes what a step reads.
type readRecords struct{ all, read fields }

func (r readRecords) Get(key string) ([]byte, error) {
	name := hex.EncodeToString([]byte(key))
	if r.all[name] == "" {
		return nil, nil
	}
	r.read[name] = r.all[name]
	return hex.DecodeString(r.all[name])
}

// optional decodes a field that may be left out.
func optional[T any, P codec.Pointer[T]](input string) P {
	if input == "" {
		return nil
	}
	value := P(new(T))
	must(decode(input, value))
	return value
}

func (n *bookedNote) note() *money.Note {
	note := &money.Note{ID: n.ID, From: n.From, Stamp: optional[format.Stamp](n.Stamp), Tagged: n.Tagged}
	if read := optional[slip.Any](n.Slip); read != nil {
		note.Slip = read.Slip
	}
	if why := optional[slip.Why](n.Refusal); why != nil {
		note.Refusal = *why
	}
	if n.Plain != "" {
		note.Plain = new(seal.Content)
		must(decode(n.Plain, note.Plain, &note.Plain.Route))
	}
	if paid, held := optional[format.Stamp](n.Paid), note.Slip; paid != nil {
		note.Slip, note.Bounce = nil, &money.Bounce{Paid: *paid, Open: func(seal.OutputKey) slip.Slip { return held }}
	}
	return note
}

// run takes the step, and returns what came of it and the records that it read.
func (b *booking) run() (booked, fields) {
	facts := &money.Facts{
		Self: b.Self, Policy: ledger.Policy{Anyone: b.Anyone, Senders: b.Listed}, Trusted: b.Trusted, Answers: map[money.Need]money.Answer{},
		Full: func(format.Address) bool { return false }, MayReturn: func(format.Address, bool) bool { return !b.Hold },
	}
	for desk, line := range b.Heirs {
		facts.Answers[money.Need{Question: money.Heirs, Desk: desk}] = money.Answer{Yes: line.Open, Heirs: line.Heirs}
	}
	records := readRecords{b.Register, fields{}}
	draft := money.NewDraft(facts, records, *optional[ledger.Balances](b.Balances))
	var verdict money.Verdict
	if t := optional[slip.Transfer](b.Pay); t != nil {
		verdict = draft.Pay(money.Payment{To: t.Payee, Ref: t.Ref, Asset: t.Asset, Amount: t.Amount, Memo: t.Memo})
	} else if b.Convert != "" {
		verdict = draft.Convert(b.Convert)
	} else {
		verdict = draft.Book(b.Note.note())
	}
	must(draft.Err())
	got := booked{verdict.Outcome.String(), uint8(verdict.Reason), encode(&draft.Balances), recordsOf(draft.Edits), []string{}}
	for _, out := range draft.Outputs {
		got.Outputs = append(got.Outputs, encode((*money.Held)(&out)))
	}
	return got, records.read
}

func recordsOf(records map[string][]byte) fields {
	all := fields{}
	for key, value := range records {
		all[hex.EncodeToString([]byte(key))] = hex.EncodeToString(value)
	}
	return all
}

func bookingOf(facts *money.Facts, register map[string][]byte, draft *money.Draft, note *money.Note) booking {
	b := booking{
		Self: facts.Self, Listed: facts.Policy.Senders, Trusted: facts.Trusted, Balances: encode(&draft.Balances), Register: recordsOf(register),
		Note: &bookedNote{ID: note.ID, From: note.From},
	}
	maps.Copy(b.Register, recordsOf(draft.Edits))
	for need, answer := range facts.Answers {
		if b.Heirs == nil {
			b.Heirs = map[format.Address]line{}
		}
		b.Heirs[need.Desk] = line{append([]format.Address{}, answer.Heirs...), answer.Yes}
	}
	held := note.Slip
	if note.Bounce != nil {
		b.Note.Paid, held = encode(&note.Bounce.Paid), note.Bounce.Open(facts.OutputKey)
	}
	if note.Stamp != nil {
		b.Note.Stamp = encode(note.Stamp)
	}
	if held != nil {
		b.Note.Slip = encode(&slip.Any{Slip: held})
	}
	if note.Plain != nil {
		b.Note.Plain = encode(note.Plain, &note.Plain.Route)
	}
	if note.Refusal.Reason != slip.None {
		b.Note.Refusal = encode(&note.Refusal)
	}
	return b
}

// bookings returns the first step of each kind that the lone keys of some random economies take, and those that they cannot reach.
func bookings() (all []booking) {
	seen := map[string]bool{}
	add := func(name string, b booking) {
		b.Want, b.Register = b.run()
		b.Name = fmt.Sprintf("%s: %s, reason %d, edits %d, outputs %d", name, b.Want.Outcome, b.Want.Reason, len(b.Want.Edits), len(b.Want.Outputs))
		if !seen[b.Name] {
			seen[b.Name], all = true, append(all, b)
		}
	}
	watch := func(facts *money.Facts, register map[string][]byte, draft *money.Draft, note *money.Note) {
		if facts.Account != nil {
			return
		}
		b := bookingOf(facts, register, draft, note)
		for _, b.Hold = range []bool{false, true} {
			add(kindOfNote(b.Note.note(), b.Note.Slip), b)
		}
	}
	for seed := range uint64(60) {
		try.Value(economy.Run(economy.Config{Seed: seed, Steps: 800, OnBook: watch}))
	}
	rareBookings(add)
	return all
}

func kindOfNote(note *money.Note, encoded string) string {
	name := "an unreadable note"
	if read := optional[slip.Any](encoded); read != nil {
		name = reflect.TypeOf(read.Slip).Elem().Name()
	} else if note.Plain != nil && note.Stamp == nil {
		name = "a plain note"
	} else if note.Plain != nil {
		route := note.Plain.Route
		name = fmt.Sprintf("an earlier output (returns %t, pass to %t, payout %t)", route.Returns != nil, route.PassTo != nil, route.Payout)
	}
	if note.Bounce != nil {
		name = "bounced " + name
	}
	return name
}

func rareBookings(add func(string, booking)) {
	teller, usd := operatorKey(0).Address(), func(amount uint128.Uint128) ledger.Balances { return ledger.Balances{{Asset: "USD", Amount: amount}} }
	base := booking{Self: bob.Address(), Trusted: map[format.Hash][]format.Address{trustedTreasury: {teller}}, Balances: encode(new(usd(uint128.From64(500))))}
	with := func(change func(*booking)) booking {
		b := base
		change(&b)
		return b
	}
	for name, amount := range map[string]uint64{"a payment": 300, "too large a payment": 501, "a message": 0} {
		payment := slip.Payment{Payer: bob.Address(), Payee: alice.Address(), Ref: purchase.Ref, Asset: "USD", Amount: amount}
		add(name, with(func(b *booking) { b.Pay = encode(&slip.Transfer{Payment: payment, Memo: []byte("rent")}) }))
	}
	plain := func(route seal.Route, stamp *format.Stamp) *bookedNote {
		note := &bookedNote{From: alice.Address(), Plain: encode(&dollars, &route)}
		if stamp != nil {
			note.Stamp = encode(stamp)
		}
		return note
	}
	lone := &format.Stamp{Partition: alice.Address(), Number: 1}
	add("anyone's deposit", with(func(b *booking) { b.Anyone, b.Note = true, plain(seal.Route{}, nil) }))
	add("a deposit that overflows", with(func(b *booking) {
		b.Anyone, b.Note, b.Balances = true, plain(seal.Route{}, nil), encode(new(usd(uint128.Max)))
	}))
	add("a listed key's earlier payment", with(func(b *booking) { b.Listed, b.Note = []format.Address{alice.Address()}, plain(seal.Route{}, lone) }))
	add("a stranger's earlier payment", with(func(b *booking) { b.Note = plain(seal.Route{}, lone) }))
	for name, payment := range map[string]slip.Payment{
		"a message to this key":       {Payer: alice.Address(), Payee: bob.Address()},
		"a message to another key":    {Payer: alice.Address(), Payee: teller},
		"a message in another's name": {Payer: teller, Payee: bob.Address()},
		"a payment in another's name": {Payer: teller, Payee: bob.Address(), Asset: "USD", Amount: 5},
	} {
		add(name, with(func(b *booking) {
			b.Anyone, b.Note = true, &bookedNote{From: alice.Address(), Stamp: encode(lone), Slip: encode(&slip.Any{Slip: &slip.Transfer{Payment: payment}})}
		}))
	}
	for _, tagged := range []bool{false, true} {
		add("the return of an earlier payment", with(func(b *booking) {
			b.Note = plain(seal.Route{Returns: bobsOutput}, lone)
			b.Note.Tagged = tagged
		}))
	}
	view := &money.View{Number: 7, Open: true, Balances: ledger.Balances{{Asset: "EUR", Amount: uint128.From64(9)}, {Asset: "USD", Amount: uint128.From64(5)}}}
	add("an advice at a device that does not trust its treasury", with(func(b *booking) {
		b.Trusted, b.Register = map[format.Hash][]format.Address{}, recordsOf(map[string][]byte{money.ViewKey(trustedTreasury): codec.Encode(view)})
		b.Note = &bookedNote{From: teller, Stamp: encode(&format.Stamp{Account: trustedTreasury, Partition: teller, Number: 1}), Slip: encode(&slip.Any{Slip: &slip.Advice{Number: 8}})}
	}))
	for name, advice := range map[string]slip.Advice{
		"the next partial advice":                {Number: 8, Entry: 8, Balances: usd(uint128.From64(2))},
		"a partial advice that empties an asset": {Number: 8, Entry: 8},
		"a partial advice after a gap":           {Number: 9, Entry: 9, Balances: usd(uint128.From64(2))},
		"a partial repeat after a gap":           {Number: 8, Entry: 3, Repeat: true, Balances: usd(uint128.From64(5))},
	} {
		advice.Open, advice.Partial, advice.Event, advice.Party, advice.Asset = true, true, slip.Paid, alice.Address(), "USD"
		add(name, with(func(b *booking) {
			b.Register = recordsOf(map[string][]byte{money.ViewKey(trustedTreasury): codec.Encode(view)})
			b.Note = &bookedNote{From: teller, Stamp: encode(&format.Stamp{Account: trustedTreasury, Partition: teller, Number: 1}), Slip: encode(&slip.Any{Slip: &advice})}
		}))
	}
}

// conversions returns the steps by which a wallet gives up what desks owed it under an earlier release.
func conversions() (all []booking) {
	open, left, abandoned := operatorKey(1).Address(), operatorKey(2).Address(), operatorKey(3).Address()
	add := func(name string, held uint128.Uint128, b booking) {
		b.Name, b.Self, b.Trusted = name, bob.Address(), map[format.Hash][]format.Address{trustedTreasury: {operatorKey(0).Address()}}
		b.Balances = encode(&ledger.Balances{{Asset: "USD", Amount: held}})
		b.Want, b.Register = b.run()
		all = append(all, b)
	}
	shares := booking{
		Convert: "USD", Heirs: map[format.Address]line{open: {[]format.Address{}, true}, left: {[]format.Address{open}, true}, abandoned: {Heirs: []format.Address{}}},
		Register: recordsOf(map[string][]byte{
			ledger.BackingKey("USD"): codec.Encode(&ledger.Backing{{Desk: open, Amount: 100}, {Desk: left, Amount: 20}, {Desk: abandoned, Amount: 3}}),
			ledger.ExcessKey("USD"):  codec.Encode(&ledger.Excess{{Desk: open, Amount: ledger.Sum{Hi: 1}}}),
			ledger.OverlapKey("USD"): codec.Encode(&ledger.Backing{{Desk: open, Amount: 5}}),
		}),
	}
	add("shares", uint128.New(500, 1), shares)
	add("shares of more than the balance", uint128.From64(110), shares)
	stamp := func(treasury format.Hash) string {
		return encode(&format.Stamp{Account: treasury, Partition: open, Number: 1})
	}
	message := encode(&slip.Any{Slip: &slip.Transfer{Payment: slip.Payment{Payer: open, Payee: bob.Address(), Asset: "USD"}, Memo: money.CarryMemo(200)}})
	for name, note := range map[string]*bookedNote{
		"a carry-over":            {From: open, Stamp: stamp(trustedTreasury), Slip: message},
		"a stranger's carry-over": {From: open, Stamp: stamp(format.Hash{1}), Slip: message},
		"an earlier carry-over":   {From: open, Stamp: stamp(trustedTreasury), Plain: encode(&seal.Content{Asset: "USD", Memo: money.CarryMemo(600)}, new(seal.Route))},
	} {
		add(name, uint128.From64(500), booking{Note: note})
	}
	short := all[slices.IndexFunc(all, func(b booking) bool { return b.Name == "an earlier carry-over" })].Want.Edits
	for name, amount := range map[string]uint64{"a return within a carry-over's shortfall": 30, "a return beyond it": 130} {
		register := recordsOf(map[string][]byte{ledger.PaidOutKey(bob.Address(), open, "USD"): codec.Encode(&ledger.Sum{Lo: amount})})
		maps.Copy(register, short)
		back := &slip.Return{By: bob.Address(), Payment: slip.Payment{Payer: bob.Address(), Payee: open, Asset: "USD", Amount: amount}, Why: slip.Why{Reason: slip.Untrusted}}
		add(name, uint128.Zero, booking{Register: register, Note: &bookedNote{From: open, Stamp: stamp(trustedTreasury), Slip: encode(&slip.Any{Slip: back})}})
	}
	paid := slip.Payment{Payer: bob.Address(), Payee: open, Asset: "USD", Amount: 30}
	for name, stray := range map[string]slip.Slip{
		"an offer that reaches a wallet": &sliptest.Offer,
		"a take that reaches a wallet":   &slip.Take{Maker: bob.Address(), Asset: "USD", Amount: 5, For: "EUR", Least: 4},
		"a list that reaches a wallet":   new(slip.List),
		"the answer to a look":           new(slip.Offers),
		"a return that claims a trade":   &slip.Return{By: bob.Address(), Payment: paid, Why: slip.Why{Reason: slip.Filled}, Trade: &slip.Trade{Asset: "EUR", Amount: 1}},
	} {
		register := recordsOf(map[string][]byte{ledger.PaidOutKey(bob.Address(), open, "USD"): codec.Encode(&ledger.Sum{Lo: paid.Amount})})
		add(name, uint128.Zero, booking{Register: register, Note: &bookedNote{From: open, Stamp: stamp(trustedTreasury), Slip: encode(&slip.Any{Slip: stray})}})
	}
	owed := &bookedNote{ID: format.NoteID{31: 7}, From: open, Stamp: stamp(trustedTreasury), Plain: encode(&seal.Content{Asset: "USD", Amount: 20}, new(seal.Route))}
	add("a payment that is owed", uint128.From64(500), booking{Note: owed})
	naming := &slip.Transfer{Payment: slip.Payment{Payer: open, Payee: bob.Address(), Asset: "USD"}, Memo: money.Carried{Amount: 200, Uncollected: 3, Notes: money.NoteMark(owed.ID)}.Memo()}
	add("a carry-over that names it", uint128.From64(500), booking{
		Register: all[len(all)-1].Want.Edits, Note: &bookedNote{From: open, Stamp: stamp(trustedTreasury), Slip: encode(&slip.Any{Slip: naming})},
	})
	home := operatorKey(0).Address()
	for name, advice := range map[string]*slip.Advice{
		"a desk is stated to have swept": {Number: 1, Entry: 1, Open: true, Event: slip.Stated, Desks: []format.Address{open}},
		"a sweep of another asset":       {Number: 1, Entry: 1, Open: true, Event: slip.Swept, Party: open, Asset: "EUR", Amount: ledger.Sum{Lo: 1}},
		"a sweep":                        {Number: 1, Entry: 1, Open: true, Event: slip.Swept, Party: open, Asset: "USD", Amount: ledger.Sum{Lo: 1}},
	} {
		note := &bookedNote{From: home, Stamp: encode(&format.Stamp{Account: trustedTreasury, Partition: home, Number: 1}), Slip: encode(&slip.Any{Slip: advice})}
		add(name, uint128.Zero, booking{Note: note, Register: all[0].Want.Edits})
	}
	return all
}

func TestBookingVectors(t *testing.T)    { checkBookings(t, "booking.json", bookings) }
func TestConversionVectors(t *testing.T) { checkBookings(t, "conversion.json", conversions) }

func checkBookings(t *testing.T, file string, bookings func() []booking) {
	path := filepath.Join("..", "..", "testdata", "vectors", "slips", file)
	if *update {
		all := bookings()
		slices.SortFunc(all, func(a, b booking) int { return strings.Compare(a.Name, b.Name) })
		must(os.WriteFile(path, append(try.Value(json.MarshalIndent(all, "", "  ")), '\n'), 0o644))
	}
	var all []booking
	must(json.Unmarshal(try.Value(os.ReadFile(path)), &all))
	if len(all) == 0 {
		t.Fatal("there are no bookings")
	}
	for _, b := range all {
		if got, _ := b.run(); !reflect.DeepEqual(got, b.Want) {
			t.Errorf("%s: got %+v, want %+v", b.Name, got, b.Want)
		}
	}
}
