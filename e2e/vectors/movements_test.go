package vectors

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func showMovements(r *movement.Record) fields {
	kinds := []string{"unknown", "paid", "received", "refunded", "passed_on", "sent_back", "uncredited", "suspended", "refused", "taken_back", "swept", "offered", "released", "gave", "got", "unknown"}
	text := func(a format.Address) string {
		if a == (format.Address{}) {
			return ""
		}
		return a.String()
	}
	shown := fields{"time": fmt.Sprint(r.Time.UnixMilli())}
	for i, m := range r.Movements {
		kind := kinds[min(int(m.Kind), len(kinds)-1)]
		shown[fmt.Sprint(i)] = fmt.Sprintf("%s|%s|%s|%d|%s|%t|%s|%s", kind, text(m.Party), m.Asset, m.Amount, m.ID, m.Direct, text(m.Via), text(m.Payee))
		if m.Ref != (slip.Ref{}) {
			shown[fmt.Sprint(i, " ref")] = m.Ref.String()
		}
		if t := m.Trade; t != nil {
			shown[fmt.Sprint(i, " trade")] = fmt.Sprintf("%t|%s|%s|%d", t.Taker, t.Ref, t.Asset, t.Amount)
		}
		if m.Treasury != (format.Hash{}) {
			shown[fmt.Sprint(i, " advice")] = fmt.Sprintf("%s|%d|%d|%d|%s|%t|%t", m.Treasury, m.Entry, m.Time.UnixMilli(), m.Reason, m.Memo, m.MemoUnproved, m.MemoCut)
		}
	}
	return shown
}

func movementRecords() []vector {
	shop, teller := format.Address{1}, format.Address{2}
	kept, sent := format.Hash{3}, time.UnixMilli(1_799_000_000_456)
	record := func(name string, ofWallet bool, movements ...movement.Movement) vector {
		r := &movement.Record{Time: time.UnixMilli(1_800_000_000_123), Movements: movements}
		want := showMovements(r)
		if ofWallet {
			want["same"] = "true"
		}
		return good(name, hex.EncodeToString(r.Encode(treasury.Partitions)), want)
	}
	const start, dollars = "01" + "00" + "0103555344" + "01", "0500000000" // one movement of 5 USD
	return []vector{
		record("nothing moved", true),
		record("a wallet collects and pays", true,
			movement.Movement{Kind: movement.Received, Party: shop, Asset: "USD", Amount: 125, Via: teller},
			movement.Movement{Kind: movement.Received, Asset: "EUR", Amount: math.MaxUint64, Via: teller},
			movement.Movement{Kind: movement.Refunded, Party: teller, Asset: "USD", Amount: 1 << 32},
			movement.Movement{Kind: movement.SentBack, Party: shop, Asset: "USD", Amount: 1, Direct: true},
			movement.Movement{Kind: movement.Uncredited, Party: shop, Asset: "USD", Amount: 2},
			movement.Movement{Kind: movement.Paid, Party: shop, Asset: "USD", Amount: 3, ID: "M\u00e4rz 1"},
			movement.Movement{Kind: movement.Paid, Party: teller, Asset: "USD", Amount: 4, ID: "M\u00e4rz 1"},
			movement.Movement{Kind: movement.Paid, Party: shop, ID: "nrpay1." + strings.Repeat("0f", 16)},
		),
		record("a wallet's advices", true,
			movement.Movement{Kind: movement.Received, Party: shop, Asset: "USD", Amount: 100, Ref: slip.Ref{1}, Treasury: kept, Entry: 1, Time: sent, Memo: "M\u00e4rz"},
			movement.Movement{Kind: movement.Paid, Party: shop, Asset: "USD", Amount: 30, Ref: slip.Ref{2}, Treasury: kept, Entry: 200, Time: sent, Memo: "one la", MemoCut: true},
			movement.Movement{
				Kind: movement.Refunded, Party: shop, Asset: "USD", Amount: 30, Ref: slip.Ref{2}, Treasury: kept, Entry: 201, Time: sent,
				Reason: slip.TurnedDown, Memo: "sold out", MemoUnproved: true,
			},
			movement.Movement{Kind: movement.Swept, Party: teller, Asset: "USD", Amount: 5, Treasury: kept, Entry: 202, Time: sent},
			movement.Movement{Kind: movement.Paid, Party: shop, Asset: "USD", Amount: 1, Ref: slip.Ref{3}},
		),
		record("a wallet trades", true,
			movement.Movement{Kind: movement.Gave, Party: shop, Asset: "USD", Amount: 324, Ref: slip.Ref{1}, Treasury: kept, Entry: 1, Time: sent, Trade: &slip.Trade{Taker: true, Ref: slip.Ref{2}, Asset: "EUR", Amount: 300}},
			movement.Movement{Kind: movement.Got, Party: shop, Asset: "EUR", Amount: 300, Ref: slip.Ref{1}, Treasury: kept, Entry: 2, Time: sent, Trade: &slip.Trade{Taker: true, Ref: slip.Ref{2}, Asset: "USD", Amount: 324}},
			movement.Movement{Kind: movement.Offered, Asset: "EUR", Amount: 300, Ref: slip.Ref{3}, Treasury: kept, Entry: 3, Time: sent},
			movement.Movement{Kind: movement.Got, Party: shop, Asset: "USD", Amount: 110, Ref: slip.Ref{3}, Treasury: kept, Entry: 4, Time: sent, Trade: &slip.Trade{Ref: slip.Ref{4}, Asset: "EUR", Amount: 100}},
			movement.Movement{Kind: movement.Released, Asset: "EUR", Amount: 200, Ref: slip.Ref{3}, Treasury: kept, Entry: 5, Time: sent, Reason: slip.Cancelled},
		),
		record("a desk and its colleagues", false,
			movement.Movement{Kind: movement.Received, Party: bob.Address(), Asset: "USD", Amount: 7, Place: &movement.Place{Number: 300, Index: 2}},
			movement.Movement{Kind: movement.PassedOn, Party: shop, Asset: "USD", Amount: 8, Payee: alice.Address()},
		),
		record("a kind of a later release", false, movement.Movement{Kind: 100, Party: shop, Asset: "USD", Amount: 9}),
		good("the smallest movement", start+"01000000"+dollars, fields{"time": "1", "same": "true", "0": "paid||USD|5||false||"}),
		bad("an address that it lacks", start+"01000200"+dollars, "malformed"),
		bad("a third desk", start+"01000500"+dollars, "malformed"),
		bad("an asset that it lacks", start+"01000001"+dollars, "malformed"),
		bad("an unknown field", start+"018080010000"+dollars, "malformed"),
		bad("an amount cut short", start+"01000000"+"0500", "malformed"),
	}
}

func readMovements(_ *testing.T, input string) (fields, error) {
	record, err := movement.Decode(try.Value(hex.DecodeString(input)), treasury.Partitions)
	if err != nil {
		return nil, fmt.Errorf("cannot decode: %w", err)
	}
	shown := showMovements(record)
	isLater := func(m movement.Movement) bool { return m.Kind > movement.Got } // no wallet writes what it does not know
	if hex.EncodeToString(record.Encode(nil)) == input && !slices.ContainsFunc(record.Movements, isLater) {
		shown["same"] = "true"
	}
	return shown, nil
}
