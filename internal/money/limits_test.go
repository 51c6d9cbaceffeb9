package money

import (
	"errors"
	"maps"
	"math"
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
)

// fullAccount returns a teller at which Alice holds 1 of as many assets as she may.
func fullAccount(t *testing.T) *chain {
	c := newChain(teller)
	for i := range slip.MaxAccountAssets {
		c.book(t, Credited, wages(alice, assetAt(i), 1))
	}
	return c
}

func TestAFullAccountLosesNothing(t *testing.T) {
	c, wallet := fullAccount(t), slip.WalletOf(alice)
	if back := only[*slip.Return](t, c.book(t, SentBack, wages(alice, "USD", 5))); back.Reason != slip.ManyAssets {
		t.Errorf("the transfer goes back because %v", back.Reason)
	}
	c.book(t, Credited, wages(bob, "USD", 5))
	if refusal := only[*slip.Advice](t, c.book(t, Refused, purchase(bob, 1, alice, "USD", 5))); refusal.Balances.Of("USD").Lo != 5 {
		t.Errorf("a refused order leaves %v", refusal.Balances)
	}
	c.book(t, Suspended, from(desk, &slip.Sweep{Debts: []slip.Holding{{Owner: wallet, Asset: "USD", Amount: ledger.Sum{Lo: 7, Hi: 1}}}}))

	paid := only[*slip.Transfer](t, c.book(t, Paid, purchase(alice, 1, shop, assetAt(0), 1)))
	c.book(t, Credited, wages(alice, "EUR", 5)) // in the place that she has freed
	c.book(t, Suspended, from(shop, &slip.Return{Treasury: treasuryID, By: teller, Payment: paid.Payment, Why: slip.Why{Reason: slip.TurnedDown}}))
	if swept, returned := c.sum(SuspenseKey(wallet, "USD")), c.sum(SuspenseKey(wallet, assetAt(0))); swept != (ledger.Sum{Lo: 7, Hi: 1}) || returned.Lo != 1 {
		t.Errorf("suspense holds %v and %v", swept, returned)
	}

	settle := func(amount uint64) func(*Draft) Verdict {
		return func(d *Draft) Verdict {
			return d.Settle(SuspenseKey(wallet, "USD"), Settlement{To: alice, Amount: amount})
		}
	}
	c.do(t, Refused, settle(8))
	c.book(t, Paid, purchase(alice, 2, shop, assetAt(1), 1))
	c.do(t, Paid, settle(math.MaxUint64))
	c.do(t, Refused, settle(9))
	if got := only[*slip.Advice](t, c.do(t, Paid, settle(8))).Balances.Of("USD"); got != uint128.New(7, 1) || c.records[SuspenseKey(wallet, "USD")] != nil {
		t.Errorf("once it is settled she has %v", got)
	}
}

func TestAnHeirAtItsLimitKeepsAnEstateInSuspense(t *testing.T) {
	leaver, heir := newChain(desk), newChain(shop)
	leaver.balances = ledger.Balances{{Asset: assetAt(0), Amount: uint128.From64(3)}, {Asset: "USD", Amount: uint128.From64(500)}}
	heir.balances = holdingEach(ledger.MaxAssets)
	estate := only[*slip.Estate](t, leaver.do(t, Paid, func(d *Draft) Verdict { return d.HandOver(shop, nil) }))
	heir.book(t, Suspended, from(desk, estate))
	key := SuspenseKey(slip.WalletOf(desk), "USD")
	if heir.balances.Of(assetAt(0)).Lo != 4 || heir.sum(key).Lo != 500 || !leaver.balances.Of("USD").IsZero() {
		t.Errorf("the heir has %v, and %v in suspense", heir.balances[0], heir.sum(key))
	}
	if paid := only[*slip.Transfer](t, heir.do(t, Paid, func(d *Draft) Verdict { return d.Settle(key, Settlement{To: bank, Amount: 500}) })); paid.Amount != 500 {
		t.Errorf("it settles %+v", paid)
	}
	leaver.do(t, Refused, func(d *Draft) Verdict { return d.HandOver(teller, nil) })
}

func TestAFullListLosesTheAssetsThatAreSpent(t *testing.T) {
	c := newChain(shop)
	c.balances = holdingEach(ledger.MaxAssets)
	c.book(t, SentBack, wages(shop, "USD", 5))
	c.do(t, Paid, func(d *Draft) Verdict { return d.Pay(Payment{To: bank, Asset: assetAt(7), Amount: 1}) })
	d := c.draft()
	if verdict := d.Book(wages(shop, "USD", 5)); verdict.Outcome != Credited || !d.Unlists || d.Balances.Lists(assetAt(7)) {
		t.Errorf("the verdict is %+v, and the draft has %+v", verdict, d.Used)
	}
}

func TestStrangersLeaveRoomForTheAssetsOfOthers(t *testing.T) {
	c := newChain(desk)
	c.Policy.Anyone, c.balances = true, holdingEach(ledger.MaxOpenAssets)
	c.book(t, SentBack, &Note{From: alice, Plain: &seal.Content{Asset: "USD", Amount: 1}})
	c.book(t, Credited, &Note{From: alice, Plain: &seal.Content{Asset: assetAt(0), Amount: 1}})
	c.book(t, Credited, &Note{From: bank, Plain: &seal.Content{Asset: "USD", Amount: 1}})
}

func TestNoBalanceOverflows(t *testing.T) {
	c := newChain(desk)
	c.balances = ledger.Balances{{Asset: "USD", Amount: uint128.Max.Sub64(4)}}
	c.book(t, SentBack, wages(desk, "USD", 5))
	c.book(t, Credited, wages(desk, "USD", 4))
}

func TestAnApplicationFundsOnlyItsOwnDesk(t *testing.T) {
	c, deposit := newChain(desk), &seal.Content{Asset: "USD", Amount: 1}
	c.book(t, Credited, &Note{From: desk, Plain: deposit, Accepted: true})
	c.book(t, Credited, &Note{From: alice, Plain: deposit, Accepted: true})
	c.book(t, SentBack, &Note{From: shop, Plain: deposit, Accepted: true})
}

// checkFits checks that a draft fits in a transition.
func checkFits(t *testing.T, d *Draft) {
	t.Helper()
	key, change, sealed := format.GenerateKey(), 0, 0
	net, _ := format.NewNetwork("test", 1, []format.Operator{{Key: key.Address()}})
	for key, value := range d.Edits {
		change += len(codec.Encode(&ledger.Edit{Key: key, Value: value}))
	}
	var outputs []seal.Unsealed
	for i, out := range d.Outputs {
		outputs = append(outputs, seal.Unsealed{Note: &format.Note{To: out.To, Stamp: &format.Stamp{Number: math.MaxUint64, Index: uint16(i)}}, Slip: out.Slip})
	}
	for _, bundle := range seal.Bundles(outputs) {
		if err := seal.NewSealer(net, key).Bundle(bundle); err != nil {
			t.Fatal(err)
		}
	}
	for _, out := range outputs {
		sealed += len(out.Note.Sealed)
	}
	if change > d.Change || d.Change > format.MaxChange || sealed > d.Sealed || d.Sealed > format.MaxOutputBytes || len(outputs) > format.MaxOutputs {
		t.Errorf("a draft that counts %+v has %d bytes of edits, and %d outputs of %d bytes", d.Used, change, len(outputs), sealed)
	}
}

func TestADraftEndsBeforeItOutgrowsATransition(t *testing.T) {
	for name, c := range map[string]struct {
		enclosure int
		orders    int
	}{"short memos": {10, format.MaxOutputs / 2}, "the longest": {slip.MaxEnclosure, 7}} {
		home := newChain(teller)
		home.book(t, Credited, wages(alice, "USD", 1000))
		d := home.draft()
		for i := 1; ; i++ {
			note := purchase(alice, i, shop, "USD", 1)
			note.Slip.(*slip.Order).Enclosure = make([]byte, c.enclosure)
			edits := maps.Clone(d.Edits)
			if verdict := d.Book(note); verdict.Outcome == NoRoom {
				if i-1 != c.orders || !maps.EqualFunc(edits, d.Edits, slices.Equal) || d.Balances.Of("USD").Lo != uint64(1000-c.orders) {
					t.Errorf("%s: order %d has no room, and leaves %v", name, i, d.Balances)
				}
				break
			}
		}
		checkFits(t, d)
	}
}

func TestTheLargestSweepFitsInATransition(t *testing.T) {
	c, sweep := newChain(teller), new(slip.Sweep)
	for i := range slip.MaxSwept {
		wallet, account := addressOf(byte(100+i)), Account{Number: math.MaxUint64 / 2, Latest: math.MaxUint64}
		account.Holder = &wallet
		for i := range slip.MaxAccountAssets {
			account.Balances = append(account.Balances, ledger.Balance{Asset: assetAt(i) + strings.Repeat("A", 26), Amount: uint128.Max.Rsh(1)})
		}
		c.records[AccountKey(slip.WalletOf(wallet))] = codec.Encode(&account)
		sweep.Debts = append(sweep.Debts, slip.Holding{Owner: slip.WalletOf(wallet), Asset: account.Balances[0].Asset, Amount: ledger.Sum{Lo: 1}})
	}
	d := c.draft()
	if verdict := d.Book(from(desk, sweep)); verdict.Outcome != Credited || len(d.Outputs) != slip.MaxSwept {
		t.Fatalf("%+v, with %d advices", verdict, len(d.Outputs))
	}
	checkFits(t, d)
}

func TestOnLowDisksALongMemoIsRefusedAndDraftsAreSmall(t *testing.T) {
	c, long := newChain(teller), purchase(alice, 1, shop, "USD", 1)
	c.book(t, Credited, wages(alice, "USD", 1000))
	c.LowDisks, long.Slip.(*slip.Order).Enclosure = true, make([]byte, slip.MaxEnclosure)
	d := c.draft()
	if verdict := d.Book(long); verdict.Reason != slip.LongMemo {
		t.Errorf("the verdict is %+v", verdict)
	}
	credit := wages(bob, "USD", 1)
	credit.Slip.(*slip.Transfer).Enclosure = make([]byte, slip.MaxEnclosure)
	if verdict := d.Book(credit); verdict.Reason != slip.LongMemo {
		t.Errorf("the verdict on a credit is %+v", verdict)
	}
	for i := 2; d.Book(purchase(alice, i, shop, "USD", 1)).Done(); i++ {
	}
	if d.Change+d.Sealed > lowDiskBytes {
		t.Errorf("the draft has %+v", d.Used)
	}
}

func TestATellersLiveRecordsDoNotGrowWithItsOrders(t *testing.T) {
	c := newChain(teller)
	c.book(t, Credited, wages(alice, "USD", 1<<30))
	c.Unread = true // so an order that searched would wait
	for i := 1; i <= 600; i++ {
		c.book(t, Paid, purchase(alice, i, []format.Address{shop, bank, bob}[i%3], "USD", 1))
		maps.DeleteFunc(c.records, func(key string, _ []byte) bool { return Lasting(key) })
	}
	delete(c.records, recordingKey) // of which a teller has one
	if len(c.records) != 3 {
		t.Errorf("two accounts and one bank take %d records", len(c.records))
	}
	c.book(t, Waits, purchase(alice, 600, shop, "USD", 1))
}

type brokenRegister struct{}

var errDisk = errors.New("the disk has failed")

func (brokenRegister) Get(string) ([]byte, error) { return nil, errDisk }

func TestARecordThatCannotBeReadSpoilsTheDraft(t *testing.T) {
	c := newChain(teller)
	c.records[AccountKey(slip.WalletOf(alice))] = []byte{0xff}
	for _, d := range []*Draft{c.draft(), NewDraft(&c.Facts, brokenRegister{}, nil)} {
		d.Book(wages(alice, "USD", 1))
		if d.Err() == nil {
			t.Error("a teller would start her account anew")
		}
	}
}

// FuzzBook checks that no slip stops a member, and that none from a stranger gives it money.
func FuzzBook(f *testing.F) {
	for _, sample := range sliptest.Samples(alice, bob) {
		f.Add(codec.Encode(&slip.Any{Slip: sample.Slip}))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var read slip.Any
		if codec.Decode(input, &read) != nil {
			return
		}
		for _, self := range []format.Address{desk, teller, bob} {
			for _, stamp := range []*format.Stamp{nil, {Partition: alice, Number: 1}, {Account: treasuryID, Partition: shop, Number: 1}} {
				if !slip.Fits(read.Slip, stamp) {
					continue
				}
				d, note := newChain(self).draft(), &Note{Stamp: stamp, From: alice, Slip: read.Slip}
				if stamp != nil {
					note.From = stamp.Partition
				}
				d.Book(note)
				if d.Err() != nil || note.From == alice && len(d.Balances) > 0 {
					t.Errorf("%+v leaves %v, %v", read.Slip, d.Balances, d.Err())
				}
				for _, out := range d.Outputs {
					if err := codec.Decode(codec.Encode(&slip.Any{Slip: out.Slip}), new(slip.Any)); err != nil {
						t.Errorf("%+v makes %+v: %v", read.Slip, out.Slip, err)
					}
				}
			}
		}
	})
}

// BenchmarkOrders times the serial part of a teller: purchases by 250,000 wallets, with the register in memory.
func BenchmarkOrders(b *testing.B) {
	c, wallets := newChain(teller), make([]format.Address, 250_000)
	for i := range wallets {
		wallets[i] = format.Address{byte(i), byte(i >> 8), byte(i >> 16)}
		c.book(b, Credited, wages(wallets[i], "USD", 1<<30))
	}
	d, change := c.draft(), 0
	for i := 1; b.Loop(); i++ {
		if note := purchase(wallets[i*7919%len(wallets)], i, shop, "USD", 1); d.Book(note).Outcome == NoRoom {
			change, d = change+d.Change, c.draft()
			d.Book(note)
		}
	}
	b.ReportMetric(float64(change+d.Change)/float64(b.N), "change-bytes/op")
}
