package deskd

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"
	"unicode/utf8"

	"noterelay.example/noterelay/client"
)

// A bank's service is a desk's, on a chain with no account. It has these operations besides.

// What a note is to a bank and to those that it deals with. Events give it as the kind.
const (
	Deposit    = "deposit"
	Declined   = "declined"
	CashOut    = "payout"
	Settlement = "settlement"
	Return     = "return"
)

var paidKinds = map[client.Kind]string{
	client.KindDeposit: Deposit, client.KindSettlement: Settlement, client.KindReturn: Return,
}

// kindOf returns that for a note that a desk has consumed, or else a key with no account.
func kindOf(n *client.Incoming, atDesk bool) string {
	switch {
	case n.Kind == client.KindDeposit:
		return Deposit
	case n.DeclinesDeposit():
		return Declined
	case n.Settles():
		return Settlement
	case !atDesk && n.Kind == client.KindTransfer && n.Amount > 0 && n.Discarded == "" &&
		n.Stamp.Account != client.Hash{}:
		return CashOut
	}
	return ""
}

// A deposit is the body of a request to make one.
type deposit struct {
	order
	Treasury client.Hash `json:"treasury,omitzero"`
}

// A payoutAnswer is the body of a request to settle a payout, or to return it.
type payoutAnswer struct {
	Payout client.NoteID `json:"payout"`
	Reason string        `json:"reason,omitempty"`
}

// banking is for a handler that only a bank has.
func (a *api) banking(handle handler) handler {
	return a.limited(func(w http.ResponseWriter, r *http.Request) error {
		if !a.info.Bank {
			return invalid(errors.New("this is a desk, and only 'noterelay bank run' serves that"))
		}
		return handle(w, r)
	})
}

func (a *api) deposit(w http.ResponseWriter, r *http.Request) error {
	var body deposit
	if err := readBody(w, r, &body); err != nil {
		return err
	}
	if body.ID == "" {
		return errNoID
	}
	payment, err := body.payment()
	if err != nil {
		return invalid(err)
	}
	if body.Treasury != (client.Hash{}) {
		payment.From = client.AccountIn(body.Treasury)
	}
	result, _ := a.writer.Deposit(r.Context(), body.ID, payment) // the result has the error
	return a.tell(w, client.Settlement{Result: result})
}

func (a *api) settlePayout(w http.ResponseWriter, r *http.Request) error {
	return a.answerPayout(w, r, func(body payoutAnswer) (client.Result, error) {
		if body.Reason != "" {
			return client.Result{}, invalid(errors.New(`a settlement has no "reason": only a return does`))
		}
		return a.writer.SettlePayout(r.Context(), body.Payout)
	})
}

func (a *api) returnPayout(w http.ResponseWriter, r *http.Request) error {
	return a.answerPayout(w, r, func(body payoutAnswer) (client.Result, error) {
		return a.writer.ReturnPayout(r.Context(), body.Payout, body.Reason)
	})
}

func (a *api) answerPayout(w http.ResponseWriter, r *http.Request, do func(payoutAnswer) (client.Result, error)) error {
	var body payoutAnswer
	if err := readBody(w, r, &body); err != nil {
		return err
	}
	if body.Payout == (client.NoteID{}) {
		return invalid(errors.New(`"payout" is missing: give the note_id that it came with`))
	}
	result, err := do(body)
	if errors.Is(err, client.ErrUnknownPayout) || errors.Is(err, client.ErrInvalid) {
		return err
	}
	return a.tell(w, client.Settlement{Result: result})
}

// Deposit is client.Writer.Deposit at the bank.
func (r *Remote) Deposit(ctx context.Context, id string, p client.Payment) (client.Result, error) {
	if !utf8.ValidString(id) { // JSON would make it another id
		return client.Result{}, invalid(fmt.Errorf("the id %+q is not UTF-8", id))
	}
	said := terms{p.To.String(), strconv.FormatUint(p.Amount, 10), p.Asset, MemoOf(p.Memo)}
	return r.patient(2).write(ctx, "/v1/deposits", deposit{order{id, said}, p.From.Treasury()})
}

// SettlePayout is client.Writer.SettlePayout at the bank.
func (r *Remote) SettlePayout(ctx context.Context, payout client.NoteID) (client.Result, error) {
	return r.patient(2).write(ctx, "/v1/settlements", payoutAnswer{Payout: payout})
}

// ReturnPayout is client.Writer.ReturnPayout at the bank.
func (r *Remote) ReturnPayout(ctx context.Context, payout client.NoteID, reason string) (client.Result, error) {
	return r.patient(2).write(ctx, "/v1/returns", payoutAnswer{payout, reason})
}

// patient is for a request that takes the service so many calls to the operators, one after another.
func (r *Remote) patient(calls int) *Remote {
	patient := *r
	patient.Timeout *= time.Duration(calls)
	return &patient
}
