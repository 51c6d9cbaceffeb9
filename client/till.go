package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
	"noterelay.example/noterelay/internal/money"
)

type (
	// A Request is a desk's signed wish to be paid. Its Link is what a customer gets.
	Request = till.Request
	// RequestTerms are what it asks for. A desk credits each Reference once, whichever of its requests was paid.
	RequestTerms = till.Terms
	// A Sale is a request that was paid.
	Sale = money.Sale
)

var (
	// ErrNotPaid says that the desk has credited no payment of a reference. One may still wait in its mailbox.
	ErrNotPaid = errors.New("no payment of that reference has been credited")
	// ErrOverRefund refuses a refund that would take a sale's refunds past what was paid.
	ErrOverRefund error = slip.OverRefund
)

// A refund is a payment with such an id and memo. So it is still one after a crash.
const refundIDPrefix, refundMemoPrefix = "nrrefund.", "Refund of "

// maxRequestLead is how far ahead a request may be dated. After a later Ref, the teller would search for each of the wallet's orders.
const maxRequestLead = 24 * time.Hour

// NewRequest signs a desk's request, which lasts for life. It writes nothing. A reference that is paid already is ErrInvalid.
func (w *Writer) NewRequest(ctx context.Context, terms RequestTerms, life time.Duration) (*Request, error) {
	last, _ := w.book.head()
	treasury := last.Account
	if treasury == (Hash{}) {
		head, err := w.client.Head(ctx, w.key, w.key.Address())
		if err != nil {
			return nil, err
		}
		treasury = head.Account
	}
	if treasury == (Hash{}) {
		return nil, invalid(errors.New("only a desk that has joined its treasury can make a request"))
	}
	r, err := till.New(w.client.net, w.key, treasury, terms, w.client.now(), life)
	if err != nil {
		return nil, invalid(err)
	}
	// Or a shop that used a reference again would take the old payment for the new customer's.
	if _, err := w.Sale(ctx, terms.Reference); err == nil {
		return nil, invalid(fmt.Errorf("the reference %q is paid already: give each sale its own", terms.Reference))
	} else if !errors.Is(err, ErrNotPaid) {
		return nil, err
	}
	return r, nil
}

// ParseRequest reads a request's link, and checks that its shop has signed it.
func ParseRequest(net *Network, link string) (*Request, error) {
	r, err := till.Parse(net, link)
	if err != nil {
		return nil, invalid(err)
	}
	return r, nil
}

// PayRequest pays a request from the wallet's account, and returns the id that it used. However many devices
// repeat it, it pays once. After a refusal, as for a low balance, a repeat is a new try.
// Saved does not say that this wallet was first: the shop sends any later payment back.
func (w *Writer) PayRequest(ctx context.Context, r *Request) (id string, result Result, err error) {
	c := w.client
	partial, err := w.checkRequest(ctx, r)
	if errors.Is(err, ErrInvalid) {
		return "", refused(NoteID{}, err), err
	} else if err != nil {
		result = inDoubt(NoteID{}, err) // an earlier call may have paid
		return "", result, result.Err
	}
	id, result = w.tryRequest(ctx, r)
	if result.Outcome == Refused && partial { // that may be an old refusal, from the part that was not read
		w.wallet.reading.Lock()
		_, err := w.wallet.look(ctx, 0, 0)
		w.wallet.reading.Unlock()
		if err != nil {
			result = inDoubt(NoteID{}, err)
			return "", result, result.Err
		}
		id, result = w.tryRequest(ctx, r)
	}
	if errors.Is(result.Err, slip.Expired) && c.now().After(r.Expires()) {
		result.Err = fmt.Errorf("%w: the request expired at %s: %w", ErrRefused, r.Expires().Format(time.RFC3339), slip.Expired)
	}
	return id, result, result.Err
}

// tryRequest goes through a request's tries, until one is not refused, or is refused anew.
func (w *Writer) tryRequest(ctx context.Context, r *Request) (id string, result Result) {
	net, p := w.client.net, Payment{To: r.Shop, Asset: r.Asset, Amount: r.Amount, Memo: []byte(r.Reference)}
	var before money.View                                                         // a refusal up to its number is an earlier call's, whose advice may answer this one too
	_ = codec.Decode(w.wallet.copy().records[money.ViewKey(r.Treasury)], &before) // with none it stays 0
	for try := range till.MaxTries {
		id = keyed.Source{Treasury: r.Treasury, Ref: r.Try(try)}.ID(net, w.key, p.fingerprint(net))
		result, _ = w.Pay(ctx, id, p) // which has the error
		if result.Outcome != Refused || result.Advice != nil && !result.Advice.Repeat && result.Advice.Entry > before.Number {
			break
		}
	}
	return id, result
}

// checkRequest ends with lookSince, and returns what that does.
func (w *Writer) checkRequest(ctx context.Context, r *Request) (partial bool, _ error) {
	switch {
	case len(w.client.net.Tellers[r.Treasury]) == 0:
		return false, invalid(errors.New("the request is from a treasury whose tellers the network file does not list"))
	case r.Ref.Time() > slip.At(w.client.now().Add(maxRequestLead)):
		return false, invalid(errors.New("the request is dated over a day ahead: check this machine's clock"))
	}
	if w.mayOrder() {
		if partial, err := w.lookSince(ctx, time.Now()); err != nil || !w.wallet.copy().desk {
			return partial, err
		}
	}
	return false, invalid(errors.New("a request is paid from a wallet's account, and this key is a desk's"))
}

// Sale returns the payment of a reference with its refunds, or ErrNotPaid. It needs only the key, and fences nobody.
func (w *Writer) Sale(ctx context.Context, reference string) (Sale, error) {
	if err := till.CheckReference(reference); err != nil {
		return Sale{}, invalid(err)
	}
	if err := w.CheckCurrent(ctx); err != nil { // a standby may have credited or refunded it
		return Sale{}, err
	}
	return w.storedSale(ctx, reference)
}

func (w *Writer) storedSale(ctx context.Context, reference string) (Sale, error) {
	books := money.NewDraft(&money.Facts{Recovered: wasRecovered(w.key)}, readFunc(func(key string) ([]byte, error) {
		if value, err := w.book.register.Get(key); value != nil || err != nil {
			return value, err
		}
		if err := w.lookUp(ctx, layout.RecordPrefix+key); err != nil {
			return nil, err
		}
		return w.book.register.Get(key)
	}), nil)
	sale, paid := books.Sale(reference)
	if paid || books.Err() != nil {
		return sale, books.Err()
	}
	return sale, fmt.Errorf("%w: %q", ErrNotPaid, reference)
}

// RefundID returns the idempotency key of the payment that Refund makes under an id.
func RefundID(id string) string { return refundIDPrefix + strings.TrimPrefix(id, refundIDPrefix) }

// Refund pays a part of a sale back to its payer, or with an amount of 0 the whole price. It is Pay under RefundID(id).
// After ErrNotPaid nothing was tried, and the id is still free.
func (w *Writer) Refund(ctx context.Context, id, reference string, amount uint64) (Result, error) {
	if id == "" {
		return refused(NoteID{}, invalid(errors.New("a refund needs an id"))).pair()
	}
	if flaw := keyed.CheckSpelling(id); flaw != nil { // the prefix would hide a space at its start
		return refused(NoteID{}, invalid(fmt.Errorf("the id %+.80q %w", id, flaw))).pair()
	}
	sale, err := w.Sale(ctx, reference)
	switch {
	case errors.Is(err, ErrNotPaid), errors.Is(err, ErrInvalid):
		return refused(NoteID{}, err).pair()
	case err != nil:
		return inDoubt(NoteID{}, idUnchecked(err)).pair()
	}
	return w.Pay(ctx, RefundID(id), Payment{To: sale.Payer, Asset: sale.Asset, Amount: cmp.Or(amount, sale.Amount), Memo: []byte(refundMemoPrefix + reference)})
}

// refunds returns the reference of the sale that a payment refunds, or "".
func (out *Outgoing) refunds() string {
	if !strings.HasPrefix(out.ID, refundIDPrefix) {
		return ""
	}
	return strings.TrimPrefix(string(out.Memo), refundMemoPrefix)
}
