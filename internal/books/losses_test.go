package books

import (
	"testing"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/testnet/try"
)

// follow makes the calls that an auditor does after a recovery, and returns the last verdict.
func (d *day) follow(t *testing.T, accept bool) *Verdict {
	for range 4 {
		v := d.gather(t).Verdict()
		next := d.call.WithMissing(v.Missing, accept)
		if next == nil {
			return v
		}
		try.OK(t, codec.Decode(codec.Encode(&Call{Account: d.call.Account, Losses: next.Losses}), new(lossesOf)))
		*d.call = *next
	}
	t.Fatal("the calls do not end")
	return nil
}

// lossesOf reads the start of a call, since a day's account is not signed.
type lossesOf struct{ Call }

func (k *lossesOf) Code(c *codec.Coder) {
	k.Auditor.Code(c)
	k.codeTime(c)
	for c.More() {
		c.Fixed(make([]byte, 1))
	}
}

func TestALostNoteIsMeasuredAndWrittenOffOnlyIfThatIsAccepted(t *testing.T) {
	d := newDay()
	d.note(fx, money.ToMember, shop, 5)
	v := d.follow(t, false)
	if d.outcome(v) != "waits for shop" || len(v.Missing) != 1 || v.Missing[0].Amount.String() != "5" {
		t.Fatalf("before it is accepted, the verdict is %+v", v)
	}
	v = d.follow(t, true)
	if d.outcome(v) != "895 = 695 + 200" || len(v.Losses) != 1 || v.Totals[0].Lost.String() != "5" {
		t.Fatalf("once it is accepted, the verdict is %+v", v)
	}
	accepted := v.Accepts

	for name, test := range map[string]struct {
		change func(*day)
		want   string
	}{
		"more is paid":         {func(d *day) { d.pay(shop, fx, 50) }, "895 = 695 + 200"},
		"another note is late": {func(d *day) { d.note(fx, money.ToMember, shop, 1) }, "waits for shop"},
		"the note comes back":  {func(d *day) { d.note(shop, money.FromMember, fx, 5) }, "900 = 700 + 200"},
		"the payee takes more": {func(d *day) { d.note(shop, money.FromMember, fx, 6) }, "disputed fx shop"},
		"the payer overdraws":  {func(d *day) { d.pay(fx, shop, 496) }, "overdrawn fx"},
		"a sum is false":       {func(d *day) { d.note(fx, money.ToMember, shop, 1); d.note(shop, money.FromMember, fx, 9) }, "disputed fx shop"},
	} {
		later := newDay()
		later.call.Losses = accepted
		later.note(fx, money.ToMember, shop, 5)
		test.change(later)
		if got := later.outcome(later.gather(t).Verdict()); got != test.want {
			t.Errorf("if %s, the verdict is %q, want %q", name, got, test.want)
		}
	}
}

func TestALeaversLostNoteIsWrittenOff(t *testing.T) {
	d := newDay()
	d.note(leaver, money.Deposited, bank, 7)
	d.note(leaver, money.ToMember, shop, 7)
	if v := d.follow(t, true); d.outcome(v) != "900 = 700 + 200" || v.Totals[0].Lost.String() != "7" {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestMeasuringALossShowsNoOtherAmount(t *testing.T) {
	d := newDay()
	d.note(fx, money.ToMember, teller, 5)
	d.follow(t, false)
	for _, l := range d.answer(t, fx).Positions[0].Lines {
		if l.Party == d.at(teller) && l.In.int().BitLen() > 100 {
			return
		}
	}
	t.Error("no padded line is in the answer")
}

func TestASenderIsNoFaultUntilAllWhoMayHaveRepaidItHaveAnswered(t *testing.T) {
	d := newDay()
	d.note(shop, money.Deposited, stranger, 5)
	delete(d.cuts, fx)
	if got := d.outcome(d.gather(t).Verdict()); got != "doubts shop waits for fx" {
		t.Errorf("the verdict is %q", got)
	}
}

func TestANewCloseKeepsTheFaultsOfTheOneThatItGivesUp(t *testing.T) {
	d, news := newDay(), new(News)
	d.pay(fx, shop, 501)
	for _, silent := range []int{shop, fx} {
		d.call.Time++
		delete(d.cuts, silent)
		for range 2 {
			try.OK(t, news.Add(d.call, d.gather(t).Verdict(), false))
			if len(news.Open.Faults) != 1 {
				t.Errorf("the news has the faults %+v", news.Open.Faults)
			}
		}
	}
	d = newDay()
	if err := news.Add(d.call, d.gather(t).Verdict(), false); err != nil || news.Open != nil || len(news.Faults) > 0 {
		t.Errorf("after a sound close the news is %+v, %v", news, err)
	}
}

func TestTheBanksFigureIncludesWhatIsWrittenOff(t *testing.T) {
	for figure, faults := range map[string]int{"900": 0, "895": 1} {
		d := newDay()
		d.note(fx, money.ToMember, shop, 5)
		v := d.follow(t, true)
		v.Expect(map[string]string{"USD": figure})
		if len(v.Faults) != faults {
			t.Errorf("with %s expected, the faults are %+v", figure, v.Faults)
		}
	}
}
