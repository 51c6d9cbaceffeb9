package money

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// These tests have actors that the random economy lacks. journal/tellers-review.md says how each was found.

// fromLone returns the output of a key that is in no treasury.
func fromLone(key format.Address, s slip.Slip) *Note {
	return &Note{Stamp: &format.Stamp{Partition: key, Number: 1}, From: key, Slip: s}
}

func earlierFrom(key format.Address, content seal.Content) *Note {
	note := fromLone(key, nil)
	note.Plain = &content
	return note
}

func (c *chain) owe(to format.Address, amount uint64) {
	c.records[ledger.OwedKey(to, "USD")] = codec.Encode(&ledger.Sum{Lo: amount})
}

// A birthday search of some minutes found these two orders.
func TestARepeatWithTheSameShortTermsIsNotCalledPaid(t *testing.T) {
	order := func(amount, enclosure uint64) *slip.Order {
		return &slip.Order{Payee: shop, Asset: "USD", Amount: amount, Enclosure: binary.BigEndian.AppendUint64(nil, enclosure)}
	}
	c, cheap, dear := newChain(teller), order(512, 0xa856a78581c782f9), order(8192, 0x4c010a80aa2b887d)
	if cheap.Terms() != dear.Terms() {
		t.Fatal("the orders no longer have the same terms")
	}
	c.book(t, Credited, wages(alice, "USD", 512))
	c.book(t, Paid, &Note{From: alice, Slip: cheap})
	if got := only[*slip.Advice](t, c.book(t, Read, &Note{From: alice, Slip: dear})); got.Event != slip.Refused || got.Reason != slip.OtherTerms {
		t.Errorf("she has paid 512, and is told %q of %d", got.Event, got.Amount.Lo)
	}
}

func TestOnlyAMemberPaysInAnothersName(t *testing.T) {
	c, asBob := newChain(shop), slip.Payment{Payer: bob, Payee: shop, Asset: "USD", Amount: 5}
	c.Policy.Senders = []format.Address{alice}
	c.book(t, SentBack, fromLone(alice, &slip.Transfer{Payment: asBob}))
	c.book(t, SentBack, earlierFrom(alice, seal.Content{Asset: "USD", Amount: 5, Route: seal.Route{For: &seal.Origin{Partition: bob}}}))
	c.book(t, Credited, from(teller, &slip.Transfer{Payment: asBob}))
}

func TestAMessageIsFromItsSignerToItsRecipient(t *testing.T) {
	for message, want := range map[slip.Payment]slip.Reason{
		{Payer: desk, Payee: shop}: slip.None, {Payer: bank, Payee: shop}: slip.Unreadable, {Payer: desk, Payee: bob}: slip.Unreadable,
	} {
		if got := newChain(shop).draft().Book(from(desk, &slip.Transfer{Payment: message, Memo: []byte("ship it")})); got.Reason != want {
			t.Errorf("the verdict on %+v is %+v", message, got)
		}
	}
}

func TestATellerGetsNoMoreOfAnEarlierMemoThanItPassesOn(t *testing.T) {
	memo := bytes.Repeat([]byte("private "), 100)
	for payee, want := range map[format.Address]int{bob: ledger.MaxReason, shop: len(memo), bank: len(memo)} {
		c := newChain(desk)
		c.owe(alice, 5)
		outputs := c.book(t, Paid, earlierFrom(alice, seal.Content{Asset: "USD", Amount: 5, Memo: memo, Route: seal.Route{PassTo: &payee}}))
		if got := only[*slip.Transfer](t, outputs).Memo; !bytes.Equal(got, memo[:want]) {
			t.Errorf("%.8s gets %d bytes of the memo, want %d", outputs[0].To, len(got), want)
		}
	}
}

func TestABankCannotMoveItsEarlierDebtToAWallet(t *testing.T) {
	for _, swept := range []bool{false, true} {
		c := newChain(desk)
		c.owe(bank, 12)
		if swept {
			c.do(t, Paid, func(d *Draft) Verdict { return d.Sweep([]string{ledger.OwedKey(bank, "USD")}) })
		}
		route := seal.Route{Returns: &seal.Origin{Partition: desk, Number: 1}, For: &seal.Origin{Partition: alice}}
		c.book(t, Suspended, earlierFrom(bank, seal.Content{Asset: "USD", Amount: 7, Route: route}))
		proved := earlierFrom(bank, seal.Content{Asset: "USD", Amount: 5, Route: route})
		proved.Tagged = true
		c.book(t, Credited, proved)
		if owed := c.sum(ledger.OwedKey(alice, "USD")); owed.Lo != 5 {
			t.Errorf("the desk owes her %v", owed)
		}
	}
}

// The roster lists an auditor, but it has not joined, so it is paid like a wallet.
func TestADeskDoesNotKeepAnAuditorsReturnedPayment(t *testing.T) {
	c, auditor := newChain(desk), addressOf(7)
	c.Account = &format.Account{Partitions: []format.Address{desk, shop, teller, auditor}, Tellers: treasury.Tellers}
	c.Answers[Need{Question: Elder, Desk: auditor}] = Answer{}
	c.owe(auditor, 5)
	paid := only[*slip.Transfer](t, c.book(t, Paid, earlierFrom(auditor, seal.Content{Asset: "USD", Amount: 5, Route: seal.Route{PassTo: &shop}})))
	c.book(t, Credited, from(shop, &slip.Return{Treasury: treasuryID, By: desk, Payment: paid.Payment, Why: slip.Why{Reason: slip.TurnedDown}}))
	if owed := c.sum(ledger.OwedKey(auditor, "USD")); owed.Lo != 5 || len(c.balances) > 0 {
		t.Errorf("the desk owes the auditor %v, and has %v", owed, c.balances)
	}
}

func TestALaterSweepDoesNotStandInForAnEarlierOne(t *testing.T) {
	payroll, home := newChain(desk), newChain(teller)
	sweep := func(wallet format.Address) *slip.Sweep {
		payroll.owe(wallet, 5)
		return only[*slip.Sweep](t, payroll.do(t, Paid, func(d *Draft) Verdict { return d.Sweep([]string{ledger.OwedKey(wallet, "USD")}) }))
	}
	hers, end := sweep(alice), only[*slip.Sweep](t, payroll.do(t, Read, (*Draft).EndSweep))
	for _, next := range []*slip.Sweep{end, sweep(bob), hers} {
		home.book(t, Credited, from(desk, next))
		answer := only[*slip.Advice](t, home.book(t, Read, &Note{From: alice, Slip: &slip.Inquiry{Desks: []format.Address{desk}}}))
		if len(answer.Desks) > 0 != (next == hers) {
			t.Errorf("she has %v, and is told that %v has swept", answer.Balances, answer.Desks)
		}
	}
}

func TestAnApplicationsLongWordsDoNotSpoilAReturn(t *testing.T) {
	note := wages(shop, "USD", 5)
	note.Refusal = slip.Why{Reason: slip.TurnedDown, Words: strings.Repeat("no ", ledger.MaxReason)}
	back := only[*slip.Return](t, newChain(shop).book(t, SentBack, note))
	if err := codec.Decode(codec.Encode(back), new(slip.Return)); err != nil {
		t.Errorf("the payer cannot read the return: %v", err)
	}
}

func TestAStrangerWithAFullMailboxCannotFillATeller(t *testing.T) {
	c, stranger := newChain(teller), addressOf(7)
	c.Strangers, c.Full = 0, func(format.Address) bool { return true }
	advice := fromLone(stranger, &slip.Advice{Event: slip.Credited, Party: stranger})
	advice.Stamp.Account = format.Hash{7}
	junk := []*Note{{From: stranger, Plain: &seal.Content{Asset: "USD", Amount: 1}}, advice}
	for i := range maxCourtesies + len(junk) {
		note, want := junk[i%len(junk)], SentBack
		binary.BigEndian.PutUint32(note.ID[:], uint32(i))
		if i >= maxCourtesies {
			want = Read
		}
		c.book(t, want, note)
	}
	if len(c.records) > maxCourtesies+1 {
		t.Errorf("the teller has %d records", len(c.records))
	}

	misrouted := wages(teller, "USD", 5)
	c.book(t, SentBack, misrouted) // the treasury's own money is always held
	c.do(t, SentBack, func(d *Draft) Verdict { return d.Release(heldKey(desk, misrouted.ID)) })
	c.book(t, Read, junk[0])
	c.do(t, SentBack, func(d *Draft) Verdict { return d.Release(heldKey(stranger, format.NoteID{})) })
	c.book(t, SentBack, junk[0])
}

func TestSettledMoneyThatComesBackIsStillItsOwners(t *testing.T) {
	for _, self := range []format.Address{desk, teller} {
		c, key := newChain(self), SuspenseKey(slip.WalletOf(alice), "USD")
		c.records[key] = codec.Encode(&ledger.Sum{Lo: 5})
		paid := only[*slip.Transfer](t, c.do(t, Paid, func(d *Draft) Verdict { return d.Settle(key, Settlement{To: shop, Ref: refAt(1), Amount: 5}) }))
		c.book(t, Suspended, from(shop, &slip.Return{Treasury: treasuryID, By: self, Payment: paid.Payment, Why: slip.Why{Reason: slip.TurnedDown}}))
		if c.sum(key).Lo != 5 || len(c.balances) > 0 {
			t.Errorf("she has %v in suspense, and the member has %v", c.sum(key), c.balances)
		}
	}
}

func TestABanksEarlierDebtWaitsForAPerson(t *testing.T) {
	c, key := newChain(desk), SuspenseKey(slip.WalletOf(bank), "USD")
	c.owe(bank, 100)
	if sent := c.do(t, Paid, func(d *Draft) Verdict { return d.Sweep([]string{ledger.OwedKey(bank, "USD")}) }); len(sent) > 0 || c.sum(key).Lo != 100 {
		t.Fatalf("the debt is swept in %v, and suspense has %v", sent, c.sum(key))
	}
	returns := func(amount uint64) *Note {
		return earlierFrom(bank, seal.Content{Asset: "USD", Amount: amount, Route: seal.Route{Returns: &seal.Origin{Partition: desk, Number: 1}}})
	}
	c.book(t, Credited, returns(10))
	paid := only[*slip.Transfer](t, c.do(t, Paid, func(d *Draft) Verdict {
		return d.Settle(key, Settlement{To: bank, Ref: refAt(1), Amount: 60, WrittenOff: 30})
	}))
	c.book(t, Read, returns(60)) // which it has been paid anew
	c.book(t, Credited, returns(30))
	if paid.Amount != 60 || c.records[key] != nil || c.balances.Of("USD").Lo != 40 {
		t.Errorf("the bank gets %d, suspense has %v, and the desk %v", paid.Amount, c.sum(key), c.balances)
	}
}

func TestAFloodedTellerDropsNobodysMoney(t *testing.T) {
	c, payer := newChain(teller), addressOf(7)
	c.Full, c.records[CourtesyTable] = func(format.Address) bool { return true }, codec.Encode(&ledger.Sum{Lo: maxCourtesies})
	paid := &slip.Transfer{Payment: slip.Payment{Payer: payer, Payee: teller, Asset: "USD", Amount: 40}}
	for _, treasury := range []format.Hash{{}, {7}} {
		note := fromLone(payer, paid)
		note.Stamp.Account = treasury
		c.book(t, SentBack, note)
		released := c.do(t, SentBack, func(d *Draft) Verdict { return d.Release(heldKey(payer, note.ID)) })
		if back := only[*slip.Return](t, released); back.Payment != paid.Payment {
			t.Errorf("the payer gets %+v", back)
		}
	}
}
