package banking

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
)

// ErrUnknownPayout is an ErrUnknownKey: the bank has credited no payout with that note's id. That closes nothing.
var ErrUnknownPayout = fmt.Errorf("the bank has credited no payout with this note's id%.0w", api.ErrUnknownKey)

// Deposit brings money into a treasury, at a desk or in a wallet's account. The id is required, and works as Pay's.
func Deposit(ctx context.Context, w *partition.Writer, id string, p api.Payment) (api.Result, error) {
	if err := errors.Join(p.Check(), api.CheckID(id), checkDeposit(id, p)); err != nil {
		return api.Pair(api.RefusalError(format.NoteID{}, err))
	}
	mailbox, err := mailboxFor(ctx, w, p)
	p.Memo = bytes.Clone(p.Memo)
	return writeAsBank(ctx, w, api.Outgoing{ID: id, Payment: p, Kind: api.KindDeposit, Via: mailbox}, err)
}

func checkDeposit(id string, p api.Payment) error {
	_, ofPayout := api.PayoutIn(id)
	switch {
	case id == "" || ofPayout || api.IsMisspelt(id) || keyed.NamesSource(id) || keyed.IsVoid(id) || remote.IsSendID(id):
		return api.Invalid(fmt.Errorf("%+.80q cannot be the id of a deposit: use the bank's own name for it", id))
	case p.Amount == 0:
		return api.Invalid(errors.New("a deposit needs an amount above 0"))
	}
	return nil
}

// mailboxFor returns where a deposit goes: to its payee if that is in a treasury of the bank's, or else to its home.
func mailboxFor(ctx context.Context, w *partition.Writer, p api.Payment) (format.Address, error) {
	treasuries, err := w.BanksFor(ctx)
	if err != nil {
		return format.Address{}, err
	}
	treasury := p.From.Treasury()
	if treasury == (format.Hash{}) {
		treasury = treasuries[0]
	} else if !slices.Contains(treasuries, treasury) {
		return format.Address{}, partition.ErrNotBank
	}
	payee, err := w.Client.Standing(ctx, p.To, true)
	if err != nil || slices.Contains(treasuries, payee.Account) { // a wallet's stolen key can join any other
		return p.To, err
	}
	return w.Client.HomeOf(treasury, p.To), nil
}

// SettlePayout tells a payout's payer that the bank has paid it outside.
func SettlePayout(ctx context.Context, w *partition.Writer, payout format.NoteID) (api.Result, error) {
	return answerPayout(ctx, w, payout, api.Outgoing{ID: api.SettleIDPrefix, Kind: api.KindSettlement})
}

// ReturnPayout gives a payout back to its payer.
func ReturnPayout(ctx context.Context, w *partition.Writer, payout format.NoteID, reason string) (api.Result, error) {
	if reason == "" || len(reason) > ledger.MaxReason || !utf8.ValidString(reason) {
		flaw := fmt.Errorf("give a reason for the customer, of 1 to %d bytes of UTF-8", ledger.MaxReason)
		return api.Pair(api.RefusalError(format.NoteID{}, api.Invalid(flaw)))
	}
	out := api.Outgoing{ID: api.ReturnIDPrefix, Kind: api.KindReturn, Payment: api.Payment{Memo: []byte(reason)}}
	return answerPayout(ctx, w, payout, out)
}

// answerPayout completes an output from a payout's record.
func answerPayout(ctx context.Context, w *partition.Writer, note format.NoteID, out api.Outgoing) (api.Result, error) {
	p, err := storedPayout(ctx, w, note)
	if errors.Is(err, ErrUnknownPayout) { // another folder may have credited it
		err = w.Claim(ctx)
		if err == nil {
			p, err = storedPayout(ctx, w, note)
		}
	}
	out.ID += note.String()
	out.To, out.Via, out.Ref, out.Asset, out.Amount = p.Payer, p.By, p.Ref, p.Asset, p.Amount
	return writeAsBank(ctx, w, out, err)
}

func storedPayout(ctx context.Context, w *partition.Writer, note format.NoteID) (p money.Payout, _ error) {
	key := money.PayoutRecordKey(note)
	if err := w.Reader.LookUp(ctx, layout.RecordPrefix+key); err != nil {
		return p, err
	}
	var value []byte
	var err error
	if !w.InLoop(func() { value, err = w.Book.Register.Get(key) }) || err != nil {
		return p, errors.Join(err, w.Err())
	} else if value == nil {
		return p, ErrUnknownPayout
	}
	return p, codec.Decode(value, &p)
}

// writeAsBank makes an output, unless finding out about it has failed. An earlier try may have made it even then.
func writeAsBank(ctx context.Context, w *partition.Writer, out api.Outgoing, failed error) (api.Result, error) {
	switch {
	case errors.Is(failed, api.ErrInvalid), errors.Is(failed, ErrUnknownPayout):
		return api.Pair(api.RefusalError(format.NoteID{}, failed))
	case failed != nil:
		return api.Pair(api.DoubtError(format.NoteID{}, failed))
	}
	results := make(chan api.Result, 1)
	w.Enqueue([]api.Outgoing{out}, func(r api.Result) { results <- r })
	select {
	case r := <-results:
		return api.Pair(r)
	case <-ctx.Done():
		return api.Pair(api.DoubtError(format.NoteID{}, context.Cause(ctx)))
	}
}
