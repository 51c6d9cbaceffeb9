package books

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/books/pedersen"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The cast. Those up to absent are the account's partitions.
const (
	fx = iota
	shop
	teller
	leaver
	absent // it has not joined
	bank
	stranger
	auditor
	operator
	cast
)

var names = [cast]string{"fx", "shop", "teller", "leaver", "absent", "bank", "stranger", "auditor", "operator"}

// A day is a treasury's true books, for a test to falsify. The bank has paid in 1,000, and been paid 100.
type day struct {
	net      *format.Network
	keys     [cast]format.Key
	call     *Call
	cuts     map[int]*Cut
	openings Openings
	tamper   map[int]func(*Answer) // before it is signed
}

func newDay() *day {
	d := &day{tamper: map[int]func(*Answer){}}
	for i := range d.keys {
		d.keys[i] = format.KeyFromSeed([32]byte{byte(i)})
	}
	d.net = try.Value(format.NewNetwork("test", 1, []format.Operator{{Name: "only", Key: d.at(operator)}}))
	founded := &format.Account{Auditors: []format.Address{d.at(auditor)}, Banks: []format.Address{d.at(bank)}, Tellers: format.Tellers{Addresses: []format.Address{d.at(teller)}}}
	root := format.Root{}
	for i := range absent + 1 {
		founded.Partitions, root.Leaves = append(founded.Partitions, d.at(i)), append(root.Leaves, format.Leaf{Partition: d.at(i), Number: 10})
	}
	roster := founded.Propose().Roster
	roster.Left, root.Account, root.Leaves[absent].Number = []format.Address{d.at(leaver)}, founded.ID(d.net), 0
	d.call = &Call{Auditor: d.at(auditor), Account: *founded.With(roster, format.Stretch{}), Root: root}
	d.cuts = map[int]*Cut{leaver: LastCut(founded, root.Leaves[leaver])}
	for i := range leaver {
		d.cuts[i] = NewCut(d.call, d.at(i))
	}
	d.note(fx, money.Deposited, bank, 900)
	d.note(leaver, money.Deposited, bank, 100)
	d.pay(leaver, fx, 100)
	d.pay(fx, teller, 500)
	d.pay(teller, shop, 200)
	d.note(teller, money.PaidOut, bank, 100)
	d.cuts[teller].Owe(dollars(200))
	return d
}

func dollars(n uint64) ledger.Balances {
	return ledger.Balances{{Asset: "USD", Amount: uint128.From64(n)}}
}

func (d *day) at(who int) format.Address { return d.keys[who].Address() }

func (d *day) note(who int, way money.Way, party int, amount uint64) {
	d.cuts[who].Add([]money.Flow{{Channel: money.Channel{Way: way, Party: d.at(party), Asset: "USD"}, Count: 1, Sum: uint128.From64(amount)}})
}

func (d *day) pay(from, to int, amount uint64) {
	d.note(from, money.ToMember, to, amount)
	d.note(to, money.FromMember, from, amount)
}

// answer returns one as the auditor decodes it.
func (d *day) answer(t *testing.T, who int) *Answer {
	a, read := try.Value(d.cuts[who].Answer(d.net, d.keys[who])), new(Answer)
	if tamper := d.tamper[who]; tamper != nil {
		tamper(a)
		a.sign(d.net, d.keys[who])
	}
	try.OK(t, codec.Decode(codec.Encode(a), read))
	return read
}

func (d *day) gather(t *testing.T) *Gathering {
	g := Gather(d.net, d.call, d.openings)
	for who := range d.cuts {
		try.OK(t, g.Add(d.answer(t, who)))
	}
	return g
}

// outcome returns a verdict's findings, or its total if it has none.
func (d *day) outcome(v *Verdict) string {
	var words []string
	name := func(a format.Address) string {
		return names[slices.IndexFunc(d.keys[:], func(k format.Key) bool { return k.Address() == a })]
	}
	for _, f := range v.Faults {
		words = append(words, string(f.Kind))
		for _, member := range f.Members {
			words = append(words, name(member))
		}
	}
	for _, doubt := range v.Doubts {
		words = append(words, "doubts")
		for _, member := range doubt.Members {
			words = append(words, name(member))
		}
	}
	for _, w := range v.Waits {
		words = append(words, "waits for", name(w.Member))
	}
	for _, asset := range v.Unopened {
		words = append(words, "unopened", asset)
	}
	if len(words) == 0 {
		return fmt.Sprint(v.Totals[0].Total, " = ", v.Totals[0].Held, " + ", v.Totals[0].Owed)
	}
	return strings.Join(words, " ")
}

func TestFalseBooksAreFoundAndTrueOnesAreNot(t *testing.T) {
	overdraw := func(d *day) { d.pay(fx, shop, 501) }
	opens := func(d *day) {
		d.call.Opened = []string{"USD"}
		d.cuts[fx].Open(dollars(70))
	}
	lies := func(tamper func(*day, *Position)) func(*day) {
		return func(d *day) { d.tamper[fx] = func(a *Answer) { tamper(d, &a.Positions[0]) } }
	}
	for name, test := range map[string]struct {
		change func(*day)
		want   string
	}{
		"nothing":                   {func(*day) {}, "900 = 700 + 200"},
		"a desk pays all it has":    {func(d *day) { d.pay(fx, shop, 500) }, "900 = 700 + 200"},
		"a desk pays one more":      {overdraw, "overdrawn fx"},
		"a teller owes one more":    {func(d *day) { d.cuts[teller].Owe(dollars(1)) }, "overdrawn teller"},
		"a leaver paid one more":    {func(d *day) { d.pay(leaver, shop, 1) }, "overdrawn leaver"},
		"a stranger deposits":       {func(d *day) { d.note(shop, money.Deposited, stranger, 5) }, "no_bank shop"},
		"a desk deposits at itself": {func(d *day) { d.note(shop, money.Deposited, shop, 5) }, "no_bank shop"},
		"the stranger is paid back": {func(d *day) { d.note(shop, money.Deposited, stranger, 5); d.note(fx, money.PaidOut, stranger, 5) }, "900 = 700 + 200"},
		"it returns no payout":      {func(d *day) { d.note(shop, money.PaidBack, stranger, 5) }, "no_bank shop"},
		"a payment is late":         {func(d *day) { d.note(fx, money.ToMember, shop, 5) }, "waits for shop"},
		"a payer hides a payment":   {func(d *day) { d.note(shop, money.FromMember, fx, 900) }, "disputed fx shop"},
		"a payer gives a lower sum": {func(d *day) { d.note(fx, money.ToMember, shop, 5); d.note(shop, money.FromMember, fx, 900) }, "disputed fx shop"},
		"a forger's payee is away":  {func(d *day) { overdraw(d); delete(d.cuts, shop) }, "overdrawn fx waits for shop"},
		"a bounce is late":          {func(d *day) { d.note(shop, money.ToMember, leaver, 5) }, "waits for shop"},
		"it has come":               {func(d *day) { d.note(shop, money.ToMember, leaver, 5); d.note(shop, money.BouncedOff, leaver, 5) }, "900 = 700 + 200"},
		"a bounce is made up":       {func(d *day) { d.note(shop, money.BouncedOff, leaver, 5) }, "disputed shop leaver"},
		"a payee has not joined":    {func(d *day) { d.note(fx, money.ToMember, absent, 5) }, "900 = 700 + 200"},
		"a payer has not joined":    {func(d *day) { d.note(fx, money.FromMember, absent, 5) }, "malformed fx"},
		"a desk pays itself":        {func(d *day) { d.note(fx, money.ToMember, fx, 5) }, "900 = 700 + 200"},
		"a net is with itself":      {lies(func(d *day, p *Position) { p.Nets[0].Party = d.at(fx) }), "malformed fx"},
		"a payer is no member":      {func(d *day) { d.note(fx, money.FromMember, stranger, 5) }, "malformed fx"},
		"a desk was abandoned":      {func(d *day) { delete(d.cuts, leaver) }, "doubts leaver fx"},
		"it was an elder":           {func(d *day) { delete(d.cuts, leaver); d.openings.Free = []format.Address{d.at(leaver)} }, "doubts leaver fx"},
		"that is accepted":          {func(d *day) { delete(d.cuts, leaver); d.openings.Free = []format.Address{{}} }, "900 = 700 + 200"},
		"an opening is made up":     {opens, "reopened fx"},
		"an opening is an elder's":  {func(d *day) { opens(d); d.openings.Free = []format.Address{d.at(fx)} }, "970 = 770 + 200"},
		"the call lacks its asset":  {func(d *day) { opens(d); d.call.Opened = nil }, "unopened USD"},
		"a share hides an opening": {func(d *day) {
			opens(d)
			d.openings.Free = []format.Address{d.at(fx)}
			lies(func(_ *day, p *Position) { p.Share = p.Share.Minus(unhidden(Amount{big.NewInt(70)})) })(d)
		}, "malformed"},
		"a proof is a colleague's": {func(d *day) {
			overdraw(d)
			lies(func(d *day, p *Position) { p.Proof = d.answer(t, shop).Positions[0].Proof })(d)
		}, "overdrawn fx"},
		"an asset is left out":   {func(d *day) { overdraw(d); d.tamper[fx] = func(a *Answer) { a.Positions = nil } }, "disputed fx shop disputed fx teller waits for fx"},
		"an asset comes twice":   {func(d *day) { d.tamper[fx] = func(a *Answer) { a.Positions = slices.Repeat(a.Positions, 2) } }, "malformed fx"},
		"a net comes twice":      {lies(func(_ *day, p *Position) { p.Nets = slices.Repeat(p.Nets, 2) }), "malformed fx"},
		"a net is with a leaver": {lies(func(d *day, p *Position) { p.Nets[0].Party = d.at(leaver) }), "malformed fx"},
		"a net is no point":      {lies(func(_ *day, p *Position) { p.Nets[0].Commitment = pedersen.Commitment{1} }), "overdrawn fx disputed fx teller"},
		"wallets owe the desk":   {lies(func(_ *day, p *Position) { p.Owed = Amount{big.NewInt(-5)} }), "malformed fx"},
		"a line is with a peer":  {lies(func(d *day, p *Position) { p.Lines = []Line{{Party: d.at(shop), Member: true}} }), "malformed fx"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDay()
			test.change(d)
			if got := d.outcome(d.gather(t).Verdict()); got != test.want {
				t.Errorf("wrong verdict: got %q, want %q", got, test.want)
			}
		})
	}
}

func TestADoubtKeepsTheBooksOpenAndHidesNoFault(t *testing.T) {
	d := newDay()
	delete(d.cuts, leaver)
	v := d.gather(t).Verdict()
	v.Expect(map[string]string{"USD": "1"})
	if v.IsClosed() || len(v.Faults) > 0 {
		t.Errorf("with a doubt alone, the books are closed or wrong: %+v", v)
	}
	d.pay(fx, shop, 501)
	if v := d.gather(t).Verdict(); !v.IsClosed() || d.outcome(v) != "overdrawn fx doubts leaver fx" {
		t.Errorf("with a fault too, the verdict is %+v", v)
	}
}

func TestASenderThatAnAbandonedDeskMayHaveRepaidIsAnOpeningPosition(t *testing.T) {
	var fixed []Fixed
	for i, step := range []struct {
		credited uint64
		accept   bool
		want     string
	}{
		{5, false, "doubts shop doubts leaver fx"},
		{5, true, "900 = 700 + 200"},
		{5, false, "900 = 700 + 200"},
		{6, false, "no_bank shop"}, // the leaver has paid nothing since
		{5, false, "900 = 700 + 200"},
	} {
		d := newDay()
		d.note(shop, money.Deposited, stranger, step.credited)
		d.note(fx, money.ToMember, leaver, 5) // which paid the stranger with it
		delete(d.cuts, leaver)
		d.openings.Fixed = fixed
		if step.accept {
			d.openings.Free = []format.Address{{}}
		}
		v := d.gather(t).Verdict()
		if got := d.outcome(v); got != step.want {
			t.Errorf("wrong verdict of close %d: got %q, want %q", i, got, step.want)
		}
		if step.accept != slices.Contains(v.Accepted, d.at(shop)) {
			t.Errorf("close %d takes %v on trust", i, v.Accepted)
		}
		fixed = v.Fixed
	}
}

func TestAnOpeningPositionStaysAsTheFirstCloseFixedIt(t *testing.T) {
	openings := Openings{Free: []format.Address{newDay().at(fx)}}
	for i, step := range []struct {
		opening uint64
		want    string
	}{{70, "970 = 770 + 200"}, {70, "970 = 770 + 200"}, {71, "reopened fx"}, {71, "reopened fx"}, {0, "reopened fx"}, {70, "970 = 770 + 200"}} {
		d := newDay()
		d.call.Opened, d.openings, d.call.Root.Leaves[shop].Number = []string{"USD"}, openings, uint64(20+i)
		d.cuts[fx].Open(dollars(step.opening))
		v := d.gather(t).Verdict()
		if got := d.outcome(v); got != step.want {
			t.Errorf("wrong verdict of close %d: got %q, want %q", i, got, step.want)
		}
		openings = Openings{Fixed: v.Fixed}
	}
}

func TestAnAnswerCountsOnlyForItsOwnMemberAndCall(t *testing.T) {
	d, other := newDay(), newDay()
	other.call.Time++
	other.cuts[leaver].last.Number--
	forged, altered := d.answer(t, fx), d.answer(t, fx)
	forged.sign(d.net, d.keys[shop])
	altered.Positions[0].Lines = nil
	d.cuts[fx] = LastCut(&d.call.Account, d.call.Leaf(d.at(fx)))
	for name, a := range map[string]*Answer{
		"another signs it": forged, "it is altered": altered, "it is to another call": other.answer(t, fx),
		"a leaver wrote more after it": other.answer(t, leaver), "it is the last of a desk that stays": d.answer(t, fx),
	} {
		if Gather(d.net, d.call, Openings{}).Add(a) == nil {
			t.Errorf("an answer is taken although %s", name)
		}
	}
}

// With a blind of 0, or a share with no mask, the auditor could read or guess an amount.
func TestAnAnswerHidesWhatAMemberHolds(t *testing.T) {
	d := newDay()
	d.call.Opened = []string{"USD"}
	d.cuts[fx].Open(dollars(70))
	p := d.answer(t, fx).Positions[0]
	for _, amount := range []int64{70, 500, -500} {
		if guess := unhidden(Amount{big.NewInt(amount)}); guess.Commit() == p.Opening || guess.Commit() == p.Nets[0].Commitment || guess.Value == p.Share.Value {
			t.Errorf("the answer shows %d", amount)
		}
	}
}
