package deskd

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/qrcode"
	"noterelay.example/noterelay/internal/node/web"
)

// DefaultRequestLife is how long a request lasts unless its maker says.
const DefaultRequestLife = 15 * time.Minute

const maxPage = 256

// An Ask is the body of a call that makes a payment request.
type Ask struct {
	Reference string  `json:"reference"`
	Amount    string  `json:"amount"`
	Asset     string  `json:"asset"`
	Seconds   *uint32 `json:"expires_in,omitempty"`
	Page      string  `json:"page,omitempty"`
}

// Asked is a payment request, ready to be shown.
type Asked struct {
	Link      string    `json:"link"`
	Reference string    `json:"reference"`
	Expires   time.Time `json:"expires"`
	QR        []byte    `json:"qr_png,omitempty"`
}

// A Sale says whether a reference is paid.
type Sale struct {
	Reference string         `json:"reference"`
	Paid      bool           `json:"paid"`
	From      client.Address `json:"from,omitzero"`
	Ref       client.Ref     `json:"ref,omitzero"`
	Asset     string         `json:"asset,omitempty"`
	Amount    uint64         `json:"amount,string"`
	Refunded  uint64         `json:"refunded,string"`
	// AtMost says that Refunded may count an earlier release's refund which has come back, or a rebooked payment that was none.
	AtMost bool `json:"refunded_at_most,omitempty"`
	// AskAlso has, if it is not paid, the desks whose heir this one is. A sale of theirs may have the same reference.
	AskAlso []client.Address `json:"ask_also,omitempty"`
}

// A Refund is the body of a call that pays a sale back. With no amount it is of the whole price.
type Refund struct {
	ID        string  `json:"id"`
	Reference string  `json:"reference"`
	Amount    *string `json:"amount,omitempty"`
}

// A Till is a shop's side of its requests. A Remote is one, and so is a LocalTill.
type Till interface {
	Request(context.Context, Ask) (Asked, error)
	Sale(ctx context.Context, reference string) (Sale, error)
	Refund(context.Context, Refund) (client.Result, error)
}

// A LocalTill works with a writer of this process.
type LocalTill struct {
	Writer  *client.Writer
	Network *client.Network
	Pages   *web.WalletPages
}

func parsePrice(text string) (uint64, error) {
	amount, err := strconv.ParseUint(text, 10, 64)
	if err != nil || amount == 0 {
		return 0, invalid(fmt.Errorf("the amount is %.40q: give a whole number of the asset's smallest unit, above 0", text))
	}
	return amount, nil
}

// parsePart reads an amount that is left out to mean the whole, and then returns 0.
func parsePart(text *string) (uint64, error) {
	if text == nil {
		return 0, nil
	}
	return parsePrice(*text)
}

// page returns the wallet page that a link opens. Unless one is named, it is the first operator's that is up.
func (t LocalTill) page(ctx context.Context, named string) (string, error) {
	if named == "" {
		return t.Pages.Up(ctx, t.Network), nil
	}
	page, err := url.Parse(named)
	if err != nil || len(named) > maxPage || page.Scheme != "https" && page.Scheme != "http" || page.Host == "" || strings.Contains(named, "#") {
		return "", invalid(fmt.Errorf("the page is %.80q: give a URL such as https://relay.example/wallet/, of up to %d bytes", named, maxPage))
	}
	return page.String(), nil
}

// Request implements Till.
func (t LocalTill) Request(ctx context.Context, ask Ask) (Asked, error) {
	amount, amountErr := parsePrice(ask.Amount)
	page, pageErr := t.page(ctx, ask.Page)
	if err := errors.Join(amountErr, pageErr); err != nil {
		return Asked{}, err
	}
	life := DefaultRequestLife
	if ask.Seconds != nil {
		life = time.Duration(*ask.Seconds) * time.Second
	}
	r, err := t.Writer.NewRequest(ctx, client.RequestTerms{Asset: ask.Asset, Amount: amount, Reference: ask.Reference}, life)
	if err != nil {
		return Asked{}, err
	}
	code, err := qrcode.New(r.Link(page))
	if err != nil {
		return Asked{}, err
	}
	return Asked{r.Link(page), r.Reference, r.Expires(), code.PNG()}, nil
}

// Sale implements Till.
func (t LocalTill) Sale(ctx context.Context, reference string) (Sale, error) {
	sale, err := t.Writer.Sale(ctx, reference)
	if errors.Is(err, client.ErrNotPaid) {
		leavers, err := t.Writer.InheritedFrom()
		return Sale{Reference: reference, AskAlso: leavers}, err
	}
	return Sale{reference, true, sale.Payer, sale.Ref, sale.Asset, sale.Amount, sale.Refunded, sale.AtMost, nil}, err
}

// Refund implements Till.
func (t LocalTill) Refund(ctx context.Context, r Refund) (client.Result, error) {
	amount, err := parsePart(r.Amount)
	if err != nil {
		return client.Result{Outcome: client.Refused, Err: err}, err
	}
	return t.Writer.Refund(ctx, r.ID, r.Reference, amount)
}

func (a *api) request(w http.ResponseWriter, r *http.Request) error {
	var ask Ask
	if err := readBody(w, r, &ask); err != nil {
		return err
	}
	asked, err := a.till.Request(r.Context(), ask)
	if err != nil {
		return err
	}
	return reply(w, asked)
}

func (a *api) sale(w http.ResponseWriter, r *http.Request) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil || len(query) != 1 || len(query["reference"]) != 1 {
		return invalid(errors.New("give one reference, escaped as in a URL, such as ?reference=order-17"))
	}
	sale, err := a.till.Sale(r.Context(), query.Get("reference"))
	if err != nil {
		return err
	}
	return reply(w, sale)
}

func (a *api) refund(w http.ResponseWriter, r *http.Request) error {
	var refund Refund
	if err := readBody(w, r, &refund); err != nil {
		return err
	}
	result, err := a.till.Refund(r.Context(), refund)
	if errors.Is(err, client.ErrNotPaid) {
		return fmt.Errorf("%w: %q", client.ErrNotPaid, refund.Reference)
	}
	return a.tell(w, client.Settlement{Result: result})
}

// Request implements Till.
func (r *Remote) Request(ctx context.Context, ask Ask) (asked Asked, err error) {
	err = r.call(ctx, http.MethodPost, "/v1/requests", ask, &asked)
	return asked, err
}

// Sale implements Till.
func (r *Remote) Sale(ctx context.Context, reference string) (sale Sale, err error) {
	err = r.call(ctx, http.MethodGet, "/v1/requests?reference="+url.QueryEscape(reference), nil, &sale)
	return sale, err
}

// Refund implements Till.
func (r *Remote) Refund(ctx context.Context, refund Refund) (client.Result, error) {
	return r.write(ctx, "/v1/refunds", refund)
}
