package money

import (
	"fmt"
	"slices"
	"testing"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// These tests are of the limits, and of what a random run is too small to reach. internal/sim/economy tests the rest.

func addressOf(seed byte) format.Address { return format.KeyFromSeed([32]byte{seed}).Address() }

var (
	desk, shop, teller, bank = addressOf(1), addressOf(2), addressOf(3), addressOf(4)
	alice, bob               = addressOf(5), addressOf(6)

	treasuryID = format.Hash{9}
	treasury   = &format.Account{
		Partitions: []format.Address{desk, shop, teller}, Banks: []format.Address{bank}, Tellers: format.Tellers{Addresses: []format.Address{teller}},
	}
)

type records map[string][]byte

func (r records) Get(key string) ([]byte, error) { return r[key], nil }

// A chain is one key's books.
type chain struct {
	Facts
	records  records
	balances ledger.Balances
}

func newChain(self format.Address) *chain {
	c := &chain{records: records{}, Facts: Facts{
		Net: testNet, Self: self, Strangers: 1000, Full: func(format.Address) bool { return false },
		MayReturn: func(format.Address, bool) bool { return true },
		Answers: map[Need]Answer{
			{Question: Joined, Desk: shop}: {Yes: true}, {Question: Elder, Desk: desk}: {}, {Question: MoneyIn}: {},
		},
	}}
	if treasury.Index(self) >= 0 {
		c.Account, c.Treasury = treasury, treasuryID
	} else {
		c.Trusted = map[format.Hash][]format.Address{treasuryID: {teller}}
	}
	return c
}

func (c *chain) draft() *Draft { return NewDraft(&c.Facts, c.records, c.balances) }

func (c *chain) commit(t testing.TB, d *Draft) {
	t.Helper()
	if d.Err() != nil {
		t.Fatal(d.Err())
	}
	c.balances = d.Balances
	for key, value := range d.Edits {
		c.records[key] = value
		if value == nil {
			delete(c.records, key)
		}
	}
}

// do commits one step, which must have this outcome, and returns its outputs.
func (c *chain) do(t testing.TB, want Outcome, step func(*Draft) Verdict) []Output {
	t.Helper()
	d := c.draft()
	if got := step(d); got.Outcome != want {
		t.Fatalf("the verdict is %+v, want %v", got, want)
	}
	c.commit(t, d)
	return d.Outputs
}

func (c *chain) book(t testing.TB, want Outcome, note *Note) []Output {
	t.Helper()
	return c.do(t, want, func(d *Draft) Verdict { return d.Book(note) })
}

func (c *chain) sum(key string) (sum ledger.Sum) {
	_ = codec.Decode(c.records[key], &sum) // there may be none
	return sum
}

// from returns a member's output.
func from(member format.Address, s slip.Slip) *Note {
	return &Note{Stamp: &format.Stamp{Account: treasuryID, Partition: member, Number: 1}, From: member, Slip: s}
}

func wages(to format.Address, asset string, amount uint64) *Note {
	return from(desk, &slip.Transfer{Payment: slip.Payment{Payer: desk, Payee: to, Asset: asset, Amount: amount}})
}

func refAt(time int) (ref slip.Ref) {
	ref[3], ref[4], ref[5] = byte(time>>16), byte(time>>8), byte(time)
	return ref
}

func purchase(wallet format.Address, time int, payee format.Address, asset string, amount uint64) *Note {
	return &Note{From: wallet, Slip: &slip.Order{Ref: refAt(time), Payee: payee, Asset: asset, Amount: amount}}
}

func assetAt(i int) string { return fmt.Sprintf("A%05d", i) }

func holdingEach(assets int) (b ledger.Balances) {
	for i := range assets {
		b = append(b, ledger.Balance{Asset: assetAt(i), Amount: uint128.From64(1)})
	}
	return b
}

func only[T slip.Slip](t testing.TB, outputs []Output) T {
	t.Helper()
	outputs = slices.DeleteFunc(slices.Clone(outputs), func(out Output) bool { _, is := out.Slip.(T); return !is })
	if len(outputs) != 1 {
		t.Fatalf("there are %d outputs of type %T", len(outputs), *new(T))
	}
	return outputs[0].Slip.(T)
}
