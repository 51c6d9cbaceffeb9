package upgrade

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/money/suspense"
)

var desk = format.GenerateKey()

func address(n int) (a format.Address) {
	binary.BigEndian.PutUint64(a[:], uint64(n+1))
	return a
}

// converted returns the register of a desk whose first release paid these outputs, one in each transition.
// An output with no amount stands for one that the folder lacks.
func converted(outputs ...Output) (books records, steps int) {
	s := Survey{Net: new(format.Network), Key: desk, Account: &format.Account{Partitions: []format.Address{desk.Address()}}}
	for i, out := range outputs {
		t := Transition{Number: uint64(i + 1), Pays: true}
		if out.Amount > 0 {
			t.Outputs = []Output{out}
		}
		s.Add(t)
	}
	plan := s.Plan()
	for books = (records{}); !plan.Make(books, steps); steps++ {
		if books[VersionKey] != nil {
			panic("the version came before the last step")
		}
	}
	return books, steps + 1
}

var notes uint64

// toHeir returns what an heir makes of a return, for which it has no tags.
func toHeir(from format.Address, asset string, amount uint64) Return {
	r := Return{From: from, Asset: asset, Amount: amount, Route: seal.Route{Returns: &seal.Origin{Partition: desk.Address(), Number: 1}}, Heir: true}
	notes++
	binary.BigEndian.PutUint64(r.Note[:], notes)
	return r
}

func (r records) entries() (keys []string, entries []suspense.Entry) {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if e, err := suspense.ReadEntry(r[key]); err == nil && strings.HasPrefix(key, suspense.Prefix) {
			keys, entries = append(keys, key), append(entries, e)
		}
	}
	return keys, entries
}

func (r records) size() (n int) {
	for _, value := range r {
		n += min(len(value), 1)
	}
	return n
}

func TestStrangersNeitherFillTheListNorMoveItsTotals(t *testing.T) {
	payee := address(-1)
	payee[0] = 1
	books, _ := converted(Output{}, Output{To: payee, Asset: "USD", Amount: 10})
	const flood = 20_000
	for i := range flood {
		r := toHeir(address(i), fmt.Sprint("A", i%50), 1<<62)
		r.For, r.Payout = &seal.Origin{Partition: address(i)}, i%2 == 0
		if verdict := Judge(books, r); verdict != money.Suspended {
			t.Fatalf("return %d is %v", i, verdict)
		}
	}
	if summary := suspense.ReadSummary(books[suspense.SummaryKey]); books.size() > 5*suspense.RoomOfStrangers || len(summary.Amounts) > 0 {
		t.Fatalf("the register has %d records, and the totals are %v", books.size(), summary.Amounts)
	}
	Judge(books, toHeir(payee, "USD", 10))
	_, entries := books.entries()
	slices.SortFunc(entries, suspense.Compare)
	var counted uint64
	for _, e := range entries {
		counted += e.Count
	}
	if e := entries[0]; e.Party != payee || e.Amount != 10 || e.Unvouched || counted != flood+1 {
		t.Errorf("the list counts %d notes, and begins with %+v", counted, e)
	}
}

func TestAPayeesReturnsTakeFewEntriesAndLoseNoAmount(t *testing.T) {
	books, _ := converted(Output{To: address(0), Asset: "USD", Amount: 1000})
	for i := range 2000 {
		r := toHeir(address(0), "USD", 1)
		r.For = &seal.Origin{Partition: address(i)}
		if verdict := Judge(books, r); (verdict == money.Suspended) != (i < 1000) {
			t.Fatalf("return %d is %v", i, verdict)
		}
	}
	if summary := suspense.ReadSummary(books[suspense.SummaryKey]); summary.Entries != suspense.RoomOfPayee+1 || !summary.Amounts.Of("USD").Equals64(1000) {
		t.Errorf("in suspense is %+v", summary)
	}
}

func TestALargeConversionTakesSmallSteps(t *testing.T) {
	outputs := make([]Output, 5000)
	for i := range outputs {
		outputs[i] = Output{To: address(i), Asset: "USD", Amount: 1}
	}
	if books, steps := converted(outputs...); books.size() != 2*len(outputs)+3 || steps < 10 {
		t.Errorf("%d steps made %d records", steps, books.size())
	}
}

// Wallets return and spend at random, also twice, while entries are settled, handed on, and balances carried over.
func TestNoOrderOfEventsCountsMoneyTwice(t *testing.T) {
	const wallets, older, newer = 4, 50, 30
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var outputs []Output
		for i := range wallets {
			outputs = append(outputs, Output{To: address(i), Asset: "USD", Amount: older})
		}
		books, _ := converted(outputs...)
		var held ledger.Balances
		uncarried := []int{0, 1, 2, 3}
		carry := func() {
			if len(uncarried) > 0 {
				Carry(books, desk.Address(), Debt{Wallet: address(uncarried[0]), Asset: "USD", Amount: older}, &held)
				uncarried = uncarried[1:]
			}
		}
		for i := range wallets {
			suspense.Add(books, ledger.OwedKey(address(i), "USD"), newer)
		}
		for range 30 {
			wallet, amount := address(random.IntN(wallets)), 1+random.Uint64N(older)
			keys, entries := books.entries()
			switch step := random.IntN(8); {
			case step < 3 && Judge(books, toHeir(wallet, "USD", amount)) == money.Credited:
				_ = held.Credit("USD", amount)
			case step == 3: // it spends what it can
				_ = held.Credit("USD", amount-suspense.Take(books, ledger.OwedKey(wallet, "USD"), amount))
			case step == 4:
				carry()
			case step == 5 && len(keys) > 0:
				record := books[keys[0]]
				suspense.Remove(books, keys[0], entries[0])
				suspense.Adopt(books, record)
			case step > 5 && len(keys) > 0:
				decision := []suspense.Decision{{To: suspense.Dismissed}, {To: suspense.ToBalance}, {To: suspense.ToBalance, Amount: 1}}[random.IntN(3)]
				decision, _ = decision.Complete(entries[0])
				suspense.Settle(books, keys[0], entries[0], decision)
				_ = held.Credit("USD", decision.Amount)
			}
		}
		for range wallets {
			carry()
		}
		// What a wallet has returned beyond all that it was paid is its own lie, which the books keep in sight.
		total := held.Of("USD").Lo + suspense.ReadSummary(books[suspense.SummaryKey]).Amounts.Of("USD").Lo
		for i := range wallets {
			owed, ahead := suspense.SumIn(books[ledger.OwedKey(address(i), "USD")]).Lo, suspense.SumIn(books[suspense.AheadKey(format.Address{}, address(i), "USD")]).Lo
			if owed > 0 && ahead > 0 {
				t.Fatalf("with seed %d a wallet can spend %d that it has returned", seed, min(owed, ahead))
			}
			total += owed - ahead
		}
		if total != wallets*(older+newer) {
			t.Fatalf("with seed %d the books add up to %d", seed, total)
		}
	}
}
