package vectors

import (
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/till"
	"noterelay.example/noterelay/internal/testnet/try"
)

func links() []vector {
	made := time.UnixMilli(1_800_000_000_000)
	r := try.Value(till.New(home, bob, format.Hash{7}, till.Terms{Asset: "USD", Amount: 1<<64 - 1, Reference: "März #17"}, made, till.MaxLife))
	want := fields{
		"to": bob.Address().String(), "treasury": format.Hash{7}.String(), "ref": r.Ref.String(), "asset": "USD", "amount": "18446744073709551615",
		"reference": "März #17", "expires": fmt.Sprint(made.Add(till.MaxLife).UnixMilli()),
	}
	altered := func(name, failure string, change func(*till.Request)) vector {
		other := *r
		change(&other)
		return vector{Name: name, Input: other.String(), Failure: failure}
	}
	return []vector{
		{Name: "alone", Input: r.String(), Want: want},
		{Name: "in a link that was pasted", Input: " " + r.Link("https://relay.example/wallet/") + "\r\n", Want: want},
		{Name: "cut short", Input: r.String()[:len(r.String())-4], Failure: "malformed"},
		{Name: "an address", Input: bob.Address().String(), Failure: "malformed"},
		altered("another amount", "bad_signature", func(r *till.Request) { r.Amount-- }),
		altered("another shop", "bad_signature", func(r *till.Request) { r.Shop = alice.Address() }),
		altered("another expiry", "bad_signature", func(r *till.Request) { r.Ref[8]++ }),
		altered("no amount", "malformed", func(r *till.Request) { r.Amount = 0 }),
		altered("a reference that hides something", "malformed", func(r *till.Request) { r.Reference = "a\u202eb" }),
		altered("a drawn ref", "malformed", func(r *till.Request) { r.Ref[6] &= 0x7f }),
		altered("a later try", "malformed", func(r *till.Request) { r.Ref = r.Try(1) }),
	}
}

func readLink(_ *testing.T, input string) (fields, error) {
	r, err := till.Parse(home, input)
	if err != nil {
		return nil, err
	}
	return fields{
		"to": r.Shop.String(), "treasury": r.Treasury.String(), "ref": r.Ref.String(), "asset": r.Asset, "amount": fmt.Sprint(r.Amount),
		"reference": r.Reference, "expires": fmt.Sprint(r.Expires().UnixMilli()),
	}, nil
}
