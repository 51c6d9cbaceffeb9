package shop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
	"noterelay.example/noterelay/internal/money"
)

var (
	// ErrNotPaid says that the desk has credited no payment of a reference. One may still wait in its mailbox.
	ErrNotPaid = errors.New("no payment of that reference has been credited")
	// ErrOverRefund refuses a refund that would take a sale's refunds past what was paid.
	ErrOverRefund error = slip.OverRefund
)

// maxRequestLead is how far ahead a request may be dated. After a later Ref, the teller would search for each of the wallet's orders.
const maxRequestLead = 24 * time.Hour

// NewRequest signs a desk's request, which lasts for life. It writes nothing. A reference that is paid already is ErrInvalid.
func NewRequest(ctx context.Context, w *partition.Writer, terms till.Terms, life time.Duration) (*till.Request, error) {
	last, _ := w.Book.Head()
	treasury := last.Account
	if treasury == (format.Hash{}) {
		head, err := w.Client.Head(ctx, w.Key, w.Key.Address())
		if err != nil {
			return nil, err
		}
		treasury = head.Account
	}
	if treasury == (format.Hash{}) {
		return nil, api.Invalid(errors.New("only a desk that has joined its treasury can make a request"))
	}
	if err := w.Client.AwaitTime(ctx); err != nil {
		return nil, err
	}
	r, err := till.New(w.Client.Net, w.Key, treasury, terms, w.Client.Now(), life)
	if err != nil {
		return nil, api.Invalid(err)
	}
	// Or a shop that used a reference again would take the old payment for the new customer's.
	if _, err := Sale(ctx, w, terms.Reference); err == nil {
		return nil, api.Invalid(fmt.Errorf("the reference %q is paid already: give each sale its own", terms.Reference))
	} else if !errors.Is(err, ErrNotPaid) {
		return nil, err
	}
	return r, nil
}

// ParseRequest reads a request's link, and checks that its shop has signed it.
func ParseRequest(net *format.Network, link string) (*till.Request, error) {
	r, err := till.Parse(net, link)
	if err != nil {
		return nil, api.Invalid(err)
	}
	return r, nil
}

// PayRequest pays a request from the wallet's account, and returns the id that it used. However many devices
// repeat it, it pays once. After a refusal, as for a low balance, a repeat is a new try.
// Saved does not say that this wallet was first: the shop sends any later payment back.
func PayRequest(ctx context.Context, w *partition.Writer, r *till.Request) (id string, result api.Result, err error) {
	c := w.Client
	partial, err := checkRequest(ctx, w, r)
	if errors.Is(err, api.ErrInvalid) {
		return "", api.RefusalError(format.NoteID{}, err), err
	} else if err != nil {
		result = api.DoubtError(format.NoteID{}, err) // an earlier call may have paid
		return "", result, result.Err
	}
	id, result = tryRequest(ctx, w, r)
	if result.Outcome == api.Refused && partial { // that may be an old refusal, from the part that was not read
		w.Wallet.Reading.Lock()
		_, err := w.Wallet.Look(ctx, 0, 0)
		w.Wallet.Reading.Unlock()
		if err != nil {
			result = api.DoubtError(format.NoteID{}, err)
			return "", result, result.Err
		}
		id, result = tryRequest(ctx, w, r)
	}
	if errors.Is(result.Err, slip.Expired) && c.Now().After(r.Expires()) {
		result.Err = fmt.Errorf("%w: the request expired at %s: %w", api.ErrRefused, r.Expires().Format(time.RFC3339), slip.Expired)
	}
	return id, result, result.Err
}

// tryRequest goes through a request's tries, until one is not refused, or is refused anew.
func tryRequest(ctx context.Context, w *partition.Writer, r *till.Request) (id string, result api.Result) {
	net, p := w.Client.Net, api.Payment{To: r.Shop, Asset: r.Asset, Amount: r.Amount, Memo: []byte(r.Reference)}
	var before money.View                                                         // a refusal up to its number is an earlier call's, whose advice may answer this one too
	_ = codec.Decode(w.Wallet.Copy().Records[money.ViewKey(r.Treasury)], &before) // with none it stays 0
	for try := range till.MaxTries {
		id = keyed.Source{Treasury: r.Treasury, Ref: r.Try(try)}.ID(net, w.Key, api.Fingerprint(&p, net))
		result, _ = w.Pay(ctx, id, p) // which has the error
		verdict := result.Advice      // only the teller closes a try, and every device must pass over the same ones
		if result.Outcome != api.Refused || verdict == nil || !verdict.Repeat && verdict.Entry > before.Number {
			break
		}
	}
	return id, result
}

// checkRequest brings the purse up to date, and reports whether that left some of the mailbox unread.
func checkRequest(ctx context.Context, w *partition.Writer, r *till.Request) (partial bool, _ error) {
	if len(w.Client.Net.Tellers[r.Treasury]) == 0 {
		return false, api.Invalid(errors.New("the request is from a treasury whose tellers the network file does not list"))
	}
	if err := w.Client.AwaitTime(ctx); err != nil {
		return false, err
	}
	if r.Ref.Time() > slip.At(w.Client.Now().Add(maxRequestLead)) {
		return false, api.Invalid(errors.New("the request is dated over a day ahead of the network's time"))
	}
	if w.MayOrder() {
		w.Wallet.Reading.Lock()
		defer w.Wallet.Reading.Unlock()
		if g, err := w.Wallet.Look(ctx, wallets.SkimBytes, 0); err != nil || !w.Wallet.IsDesk() {
			return g.Partial, err
		}
	}
	return false, api.Invalid(errors.New("a request is paid from a wallet's account, and this key is a desk's"))
}

// Sale returns the payment of a reference with its refunds, or ErrNotPaid. It needs only the key, and fences nobody.
func Sale(ctx context.Context, w *partition.Writer, reference string) (money.Sale, error) {
	if err := till.CheckReference(reference); err != nil {
		return money.Sale{}, api.Invalid(err)
	}
	if err := w.CheckCurrent(ctx); err != nil { // a standby may have credited or refunded it
		return money.Sale{}, err
	}
	return storedSale(ctx, w, reference)
}

func storedSale(ctx context.Context, w *partition.Writer, reference string) (money.Sale, error) {
	books := money.NewDraft(&money.Facts{Recovered: remote.WasRecovered(w.Key)}, booking.ReadFunc(func(key string) ([]byte, error) {
		if value, err := w.Book.Register.Get(key); value != nil || err != nil || !money.Lasting(key) {
			return value, err
		}
		if err := w.Reader.LookUp(ctx, layout.RecordPrefix+key); err != nil {
			return nil, err
		}
		return w.Book.Register.Get(key)
	}), nil)
	sale, paid := books.Sale(reference)
	if paid || books.Err() != nil {
		return sale, books.Err()
	}
	return sale, fmt.Errorf("%w: %q", ErrNotPaid, reference)
}

// RefundID returns the idempotency key of the payment that Refund makes under an id.
func RefundID(id string) string {
	return booking.RefundIDPrefix + strings.TrimPrefix(id, booking.RefundIDPrefix)
}

// Refund pays a part of a sale back to its payer, or with an amount of 0 the whole price. It is Pay under RefundID(id).
// After ErrNotPaid nothing was tried, and the id is still free.
func Refund(ctx context.Context, w *partition.Writer, id, reference string, amount uint64) (api.Result, error) {
	if id == "" {
		return api.Pair(api.RefusalError(format.NoteID{}, api.Invalid(errors.New("a refund needs an id"))))
	}
	if flaw := keyed.CheckSpelling(id); flaw != nil { // the prefix would hide a space at its start
		return api.Pair(api.RefusalError(format.NoteID{}, api.Invalid(fmt.Errorf("the id %+.80q %w", id, flaw))))
	}
	sale, err := Sale(ctx, w, reference)
	switch {
	case errors.Is(err, ErrNotPaid), errors.Is(err, api.ErrInvalid):
		return api.Pair(api.RefusalError(format.NoteID{}, err))
	case err != nil:
		return api.Pair(api.DoubtError(format.NoteID{}, remote.IDUnchecked(err)))
	}
	return w.Pay(ctx, RefundID(id), api.Payment{To: sale.Payer, Asset: sale.Asset, Amount: cmp.Or(amount, sale.Amount), Memo: []byte(booking.RefundMemoPrefix + reference)})
}
