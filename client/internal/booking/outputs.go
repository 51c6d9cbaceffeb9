package booking

import (
	"errors"
	"fmt"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

const (
	PayoutBytes = 64 // in a change
	OutputBytes = seal.Overhead + 128
)

// ErrNoTellers refuses a desk's payment to a wallet, while its treasury has no tellers.
var ErrNoTellers error = slip.NoTellers

var errNotJoined = errors.New("the desk to pay has not joined the treasury yet: have it join, and pay under a new id")

// PayBatch books all of a batch, or returns why it is refused. Unless the verdict is Paid, nothing has changed.
// A payment to a bank waits until it is informed, by a read of the roster that began after it was asked for.
func (d *Draft) PayBatch(batch []api.Outgoing, informed bool) (money.Verdict, error) {
	if terms := api.DealIn(&batch[0]); terms != nil {
		return d.payDeal(batch, terms)
	}
	if api.IsBanks(&batch[0]) {
		return d.payAsBank(batch)
	}
	refused := money.Verdict{Outcome: money.Refused}
	if len(batch) > 1 && d.Account == nil {
		return refused, errBatchNeedsDesk
	}
	if strings.HasPrefix(batch[0].ID, money.CarryIDPrefix) && !d.HasRoom() {
		return money.Verdict{Outcome: money.NoRoom}, nil
	}
	payments := make([]money.Payment, len(batch))
	for i := range batch {
		out := &batch[i]
		if d.Account.HasLeft(out.To) { // which gets no message either
			return refused, inBatch(i, len(batch), slip.PayeeLeft)
		}
		if need, err := d.checkLonePayment(out); err != nil {
			return refused, err
		} else if need != (money.Need{}) {
			return money.Verdict{Outcome: money.Waits, Need: need}, nil
		}
		payments[i] = money.Payment{To: out.To, Ref: out.Ref, Asset: out.Asset, Amount: out.Amount, Memo: out.Memo, Refunds: refunds(out)}
	}
	if err := d.Earlier.BookPayment(d, batch[0]); err != nil {
		return refused, err
	}
	d.ListOutputs(false)
	verdict := d.Step(func() money.Verdict {
		if !informed && !d.Opaque && PaysBank(d.Account, batch) {
			return money.Verdict{Outcome: money.Waits, Need: RosterRead}
		}
		verdict := d.payBy(d.Draft, payments...)
		if !informed && verdict.Outcome == money.Refused && amendable(verdict.Reason) { // a refusal would close the id for good
			return money.Verdict{Outcome: money.Waits, Need: RosterRead}
		}
		return verdict
	})
	if verdict.Outcome == money.Refused {
		return verdict, d.whyRefused(payments, verdict.Reason)
	}
	if verdict.Done() {
		d.listPaid(batch, api.KindTransfer)
	}
	return verdict, nil
}

// listPaid adds to the event a batch whose outputs the rules have just made.
func (d *Draft) listPaid(batch []api.Outgoing, kind api.Kind) {
	for _, out := range batch {
		out.Kind, out.Via, api.UnsealedOf(&out).Slip = kind, d.Outputs[d.listed].To, d.Outputs[d.listed].Slip
		d.Change += PayoutBytes + history.PaymentRecordBytes(&out, d.Event.Paid)
		d.Event.Paid = append(d.Event.Paid, out)
		d.listed++
	}
}

// payBy is Pay of some books. An opaque payment goes straight to its payee, and can never come back, so it needs no rule.
func (d *Draft) payBy(books *money.Draft, payments ...money.Payment) money.Verdict {
	if !d.Opaque {
		return books.Pay(payments...)
	}
	balances, outputs, sealed := append(ledger.Balances(nil), books.Balances...), books.Outputs, books.Sealed
	for _, p := range payments {
		if balances.Debit(p.Asset, p.Amount) != nil {
			return money.Verdict{Outcome: money.Refused, Why: slip.Why{Reason: slip.LowBalance}}
		}
		outputs, sealed = append(outputs, money.Output{To: p.To}), sealed+len(p.Memo)+seal.Overhead
	}
	if len(outputs) > format.MaxOutputs || sealed > format.MaxOutputBytes || books.Change > MaxSizeForPayments {
		return money.Verdict{Outcome: money.NoRoom}
	}
	books.Balances, books.Outputs, books.Sealed = balances, outputs, sealed
	return money.Verdict{Outcome: money.Paid}
}

// whyRefused finds the payment for which the rules have refused a batch, by trying them in turn.
func (d *Draft) whyRefused(payments []money.Payment, reason slip.Reason) error {
	trial := money.NewDraft(d.Facts, ReadFunc(func(key string) ([]byte, error) { return d.Get(key), nil }), d.Balances)
	for i, p := range payments {
		var err error = reason
		switch {
		case d.stepWith(d.Answers, func() money.Verdict { return d.payBy(trial, p) }).Outcome != money.Refused:
			continue
		case reason == slip.LowBalance && d.Teller:
			err = fmt.Errorf("%w: all that a teller holds is its wallets'", ledger.ErrOverdraft)
		case reason == slip.LowBalance:
			err = trial.Balances.Debit(p.Asset, p.Amount)
		case reason == slip.NoTellers && d.Account.Index(p.To) >= 0:
			err = errNotJoined
		}
		return inBatch(i, len(payments), err)
	}
	return reason
}

func inBatch(index, count int, err error) error {
	if count == 1 {
		return err
	}
	return fmt.Errorf("payment %d of %d, after those before it: %w", index+1, count, err)
}

// ListOutputs adds to the event the outputs that the rules have made by themselves. With debits, their money has left a teller's accounts.
func (d *Draft) ListOutputs(debits bool) {
	for ; d.listed < len(d.Outputs); d.listed++ {
		made := d.Outputs[d.listed]
		said := api.Incoming{From: d.Key.Address()}
		api.Describe(&said, made.Slip, made.To)
		out := api.WithUnsealed(api.Outgoing{Kind: said.Kind, Ref: said.Ref, Via: made.To, Route: said.Route}, api.Unsealed{Slip: made.Slip})
		out.Payment = api.Payment{To: made.To, Asset: said.Asset, Amount: said.Amount, Memo: said.Memo}
		switch s := made.Slip.(type) {
		case *slip.Transfer:
			out.To, out.Memo = s.Payee, nil // the memo is not for this member's software
		case *slip.Advice:
			out.Payment, out.Route, out.Advice = api.Payment{To: made.To}, seal.Route{}, s
		}
		api.UnsealedOf(&out).Debits = debits && out.Amount > 0
		d.Event.Relayed = append(d.Event.Relayed, out)
	}
}
