// Package sliptest has a slip of each kind, for tests and vectors.
package sliptest

import (
	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A Sample is a slip, and the kind of note that may hold it.
type Sample struct {
	Name   string
	Slip   slip.Slip
	Direct bool
}

// Ref is that of every sample's payment.
var Ref = slip.Ref{0x01, 0xa3, 0x18, 0x5c, 0x50, 0x00, 7, 15: 9}

// Offer is that of the samples.
var Offer = slip.Offer{Ref: slip.Ref{8, 7, 6, 5, 15: 1}, Until: Ref.Time() + 3_600_000, Asset: "EUR", Amount: 10_000, For: "USD", Price: slip.Price{Give: 80_000, Want: 86_400}}

// Samples returns slips about a payment between two usable addresses.
func Samples(payer, payee format.Address) []Sample {
	payment := slip.Payment{Payer: payer, Payee: payee, Ref: Ref, Asset: "USD", Amount: 300}
	recall := slip.Recall{Payer: payer, Payee: payee, Ref: Ref}
	why := slip.Why{Reason: slip.TurnedDown, Words: "sold out"}
	balances := ledger.Balances{{Asset: "EUR", Amount: uint128.New(5, 1)}, {Asset: "USD", Amount: uint128.From64(700)}}
	held := slip.Holding{Owner: slip.WalletOf(payer), Asset: "USD", Amount: ledger.Sum{Lo: 40, Hi: 2}}
	advice := func(event slip.Event, why slip.Why, enclosure []byte) *slip.Advice {
		var terms slip.Terms
		if event != slip.Returned && event != slip.Settled {
			terms[7] = 6
		}
		return &slip.Advice{
			Terms: terms, Number: 130, Open: true, Balances: balances, Event: event, Entry: 129, Repeat: true,
			Ref: Ref, Party: payee, Asset: "USD", Amount: ledger.Sum{Lo: 300}, Why: why, Enclosure: enclosure,
		}
	}
	return append([]Sample{
		{"an order", &slip.Order{Ref: Ref, Deadline: Ref.Time() + 30_000, Payee: payee, Asset: "USD", Amount: 300, Enclosure: []byte{1, 2}}, true},
		{"an inquiry", &slip.Inquiry{Ref: Ref, Desks: []format.Address{payee}}, true},
		{"a wallet's recall", &recall, true},
		{"a member's recall", &recall, false},
		{"a denial", &slip.Denial{Recall: recall, Reason: slip.TooSoon}, false},
		{"a transfer with a memo", &slip.Transfer{Payment: payment, Memo: []byte("order 17")}, false},
		{"a transfer with an enclosure", &slip.Transfer{Payment: payment, Enclosure: []byte{1, 2}}, false},
		{"a message", &slip.Transfer{Payment: slip.Payment{Payer: payer, Payee: payee}, Memo: []byte("hello")}, false},
		{"a return", &slip.Return{Treasury: format.Hash{3}, By: payer, Payment: payment, Why: why}, false},
		{"a declined note", &slip.Declined{Note: format.NoteID{4}, Asset: "USD", Amount: 300, Why: why}, false},
		{"the verdict paid", advice(slip.Paid, slip.Why{}, []byte{1, 2}), false},
		{"the verdict refused, for a reason of a later release", advice(slip.Refused, slip.Why{Reason: 200}, nil), false},
		{"the advice of a return", advice(slip.Returned, why, nil), false},
		{"the answer to an inquiry", &slip.Advice{Number: 3, Open: true, Balances: balances, Ref: Ref, Desks: []format.Address{payee}}, false},
		{"a deposit", &slip.Deposit{Transfer: slip.Transfer{Payment: payment, Enclosure: []byte{1, 2}}}, false},
		{"a settlement", &slip.Settlement{Payment: payment}, false},
		{"the advice of a settlement", advice(slip.Settled, slip.Why{}, nil), false},
		{"an allowance", &slip.Allowance{Control: slip.Control{
			Ref: Ref, Wallet: payee, Tag: format.Hash{6},
			Controls: slip.Controls{Version: 2, Limits: []slip.Limit{{Asset: "USD", Payment: 300, Day: 9000}}},
		}}, true},
		{"a sweep", &slip.Sweep{Debts: []slip.Holding{held}, Total: 3}, false},
		{"an estate", &slip.Estate{
			Balances: balances, Debts: []slip.Holding{held}, Suspense: []slip.Holding{held},
			Payouts: []slip.Payout{{Key: ledger.PaidOutKey(payer, payee, "USD")[1:], Sum: held.Amount}}, Keys: []ledger.LeftKey{{Desk: payer, Key: [32]byte{5}}},
			Records: []ledger.Edit{{Key: "Y1", Value: []byte{7}}}, Version: 3,
		}, false},
		{"an order that is answered elsewhere", &slip.Order{Ref: Ref, Payee: payee, Asset: "USD", Amount: 300, AnswerTo: &payer}, true},
		{"a question", &slip.Question{Recall: recall, Asked: slip.Ref{1, 15: 2}}, true},
		{"a control", &slip.Control{Ref: Ref, Wallet: payer, Controls: slip.Controls{Version: 2, Frozen: true, Limits: []slip.Limit{{Asset: "USD", Payment: 300, Day: slip.Unlimited}}}}, true},
		{"a guarded order", &slip.Order{Ref: Ref, Payee: payee, Asset: "USD", Amount: 300, Guard: &slip.Guard{Device: slip.Device{7}, Seen: 200}}, true},
	}, append(trades(payer, payee), words(payer, payee)...)...)
}

// words returns slips about a wallet's recovery words, and about staff.
func words(wallet, other format.Address) []Sample {
	controls := slip.Controls{Version: 2, Frozen: true, Limits: []slip.Limit{{Asset: "USD", Payment: 300, Day: 900}}}
	custody := format.Custody{Recovery: other, Generation: 300, Signer: wallet, ByRecovery: format.Signature{1}}
	order := &slip.Order{Ref: Ref, Payee: other, Asset: "USD", Amount: 300}
	control := slip.Control{Ref: Ref, Wallet: wallet, Controls: controls}
	check := &slip.Check{Ref: Ref}
	return []Sample{
		{"a check", check, true},
		{"a check with words", &slip.Mandate{Wallet: wallet, Custody: format.Custody{Recovery: other}, Slip: check}, true},
		{"a recovered wallet's order", &slip.Mandate{Wallet: wallet, Custody: custody, Slip: order}, true},
		{"a control by staff", &slip.StaffControl{Staff: slip.Staff{Name: "anna", Until: Ref.Time()}, Control: control},
			true},
		{"a report", &slip.Report{Ref: Ref, Reason: slip.ControlsSet, Controls: controls, Protected: true, Generation: 2},
			false},
	}
}

// trades returns slips about a maker's Offer, and a take of it.
func trades(taker, maker format.Address) []Sample {
	named, take := Offer, slip.Take{Ref: Ref, Deadline: Ref.Time() + 60_000, Maker: maker, Offer: Offer.Ref, Asset: "USD", Amount: 324, For: "EUR", Least: 299}
	named.Taker, named.Whole = taker, true
	guarded := take
	guarded.Guard = &slip.Guard{Device: slip.Device{7}, Seen: 200}
	guardedOffer := Offer
	guardedOffer.Guard = &slip.Guard{Device: slip.Device{7}, Seen: 200, Dated: Ref.Time()}
	back := func(p slip.Payment, reason slip.Reason, trade slip.Trade) *slip.Return {
		return &slip.Return{Treasury: format.Hash{3}, By: p.Payer, Payment: p, Why: slip.Why{Reason: reason}, Trade: &trade}
	}
	advice := func(event slip.Event, ref slip.Ref, party format.Address, asset string, amount uint64, terms slip.Terms, trade *slip.Trade) *slip.Advice {
		return &slip.Advice{
			Number: 9, Open: true, Balances: ledger.Balances{{Asset: "EUR", Amount: uint128.From64(300)}}, Event: event, Entry: 8,
			Ref: ref, Party: party, Asset: asset, Amount: ledger.Sum{Lo: amount}, Terms: terms, Trade: trade,
		}
	}
	got, gave := slip.Trade{Taker: true, Ref: Offer.Ref, Asset: "EUR", Amount: 300}, slip.Trade{Ref: Ref, Asset: "EUR", Amount: 300}
	refused := advice(slip.Refused, Ref, maker, "USD", 324, slip.TermsOf(&take), &slip.Trade{Taker: true, Ref: Offer.Ref})
	refused.Reason = slip.LowBalance
	return []Sample{
		{"a desk's offer", new(Offer), false},
		{"a wallet's offer, whole and for one taker", &named, true},
		{"a desk's take", &take, false},
		{"a wallet's guarded take", &guarded, true},
		{"a list", &slip.List{Quotes: []slip.Quote{{Offer: Offer.Ref.Handle(), Want: 86_480, Until: Offer.Until}, {Offer: slip.Handle{9}, Want: 5, Until: Offer.Until + 1000}}}, false},
		{"a cancel", &slip.Cancel{Ref: Ref, Offer: Offer.Ref}, true},
		{"a look at prices", &slip.Look{Ref: Ref, Maker: maker}, true},
		{"the answer to a look", &slip.Offers{Ref: Ref, Offers: []slip.Offer{Offer, named}}, false},
		{"a maker's leg", back(slip.Payment{Payer: maker, Payee: taker, Ref: Offer.Ref, Asset: "USD", Amount: 324}, slip.Filled, gave), false},
		{"a refused take", back(slip.Payment{Payer: taker, Payee: maker, Ref: Ref, Asset: "USD", Amount: 324}, slip.BelowLeast, slip.Trade{Taker: true, Ref: Offer.Ref}), false},
		{"the rest of an offer", back(slip.Payment{Payer: maker, Payee: taker, Ref: Offer.Ref, Asset: "EUR", Amount: 9700}, slip.Cancelled, slip.Trade{}), false},
		{"the verdict traded", advice(slip.Traded, Ref, maker, "USD", 324, slip.TermsOf(&take), &got), false},
		{"the verdict offered", advice(slip.Offered, named.Ref, taker, "EUR", 10_000, slip.TermsOf(&named), nil), false},
		{"the verdict on a refused take", refused, false},
		{"the advice of a sale", advice(slip.Sold, Offer.Ref, taker, "USD", 324, slip.Terms{}, &gave), false},
		{"the advice of a release", advice(slip.Released, Offer.Ref, format.Address{}, "EUR", 9700, slip.Terms{}, nil), false},
		{"a wallet's offer with a dated guard", &guardedOffer, true},
	}
}
