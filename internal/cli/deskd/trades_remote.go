package deskd

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"noterelay.example/noterelay/client"
)

// A Trader is a client.Writer, or a Remote that has a running desk's make the calls.
type Trader interface {
	Offer(context.Context, string, client.Offer) (client.Offered, error)
	Take(context.Context, string, client.Take) (client.Traded, error)
	Reprice(context.Context, ...client.Quote) (ended []string, _ error)
	Cancel(context.Context, string) (client.Cancelled, error)
	Offers(ctx context.Context, treasury client.Hash, maker client.Address) ([]*client.OfferLink, error)
}

// deal allows for a desk that commits, and then waits for its tellers.
func (r *Remote) deal(ctx context.Context, method, path string, body any) (client.Result, Dealt) {
	patient := *r
	patient.Timeout *= 2
	return patient.change(ctx, method, path, body)
}

// checkTreasury is for the calls whose requests name none, since a desk has only one.
func (r *Remote) checkTreasury(ctx context.Context, treasury client.Hash) error {
	if treasury == (client.Hash{}) {
		return nil
	}
	info, err := r.Info(ctx)
	if err == nil && info.Account != treasury {
		err = invalid(fmt.Errorf("a desk trades only in its own treasury, and not in %v", treasury))
	}
	return err
}

// Offer is client.Writer.Offer at the desk.
func (r *Remote) Offer(ctx context.Context, id string, o client.Offer) (made client.Offered, err error) {
	if err := r.checkTreasury(ctx, o.Treasury); err != nil {
		return made, err
	}
	body := offering{id, strconv.FormatUint(o.Amount, 10), o.Asset, strconv.FormatUint(o.Want, 10), o.For, uint32(o.Life.Milliseconds()), nil, o.Whole}
	if o.Taker != (client.Address{}) {
		body.Taker = new(o.Taker.String())
	}
	result, done := r.deal(ctx, http.MethodPost, "/v1/offers", body)
	made = client.Offered{Result: result, Tellers: done.Tellers}
	if done.Offer == nil {
		return made, result.Err
	}
	made.Link, err = client.ParseOfferLink(done.Offer.Link)
	return made, err
}

// Take is client.Writer.Take at the desk.
func (r *Remote) Take(ctx context.Context, id string, t client.Take) (client.Traded, error) {
	result, done := r.deal(ctx, http.MethodPost, "/v1/takes", taking{id, t.Offer.String(), strconv.FormatUint(t.Amount, 10), amountField(t.Least)})
	return client.Traded{Result: result, Paid: done.Paid, Got: done.Got, ID: done.TradeID}, result.Err
}

// Reprice is client.Writer.Reprice at the desk.
func (r *Remote) Reprice(ctx context.Context, quotes ...client.Quote) (ended []string, _ error) {
	body := repricing{make([]quote, len(quotes))}
	for i, q := range quotes {
		body.Quotes[i] = quote{Offer: q.Offer, Want: amountField(q.Want)}
		if q.Life != 0 {
			body.Quotes[i].LifeMS = new(uint32(q.Life.Milliseconds()))
		}
	}
	result, done := r.deal(ctx, http.MethodPatch, "/v1/offers", body)
	return done.Ended, result.Err
}

// Cancel is client.Writer.Cancel at the desk.
func (r *Remote) Cancel(ctx context.Context, offer string) (client.Cancelled, error) {
	result, done := r.deal(ctx, http.MethodDelete, "/v1/offers?offer="+url.QueryEscape(offer), nil)
	cancelled := client.Cancelled{Result: result, Asset: done.Asset}
	if done.Released != nil {
		cancelled.Released = *done.Released
	}
	return cancelled, result.Err
}

// Offers is client.Writer.Offers at the desk.
func (r *Remote) Offers(ctx context.Context, treasury client.Hash, maker client.Address) (links []*client.OfferLink, _ error) {
	if err := r.checkTreasury(ctx, treasury); err != nil {
		return nil, err
	}
	var list listings
	if err := r.call(ctx, http.MethodGet, "/v1/offers?maker="+maker.String(), nil, &list); err != nil {
		return nil, err
	}
	for _, offer := range list.Offers {
		link, err := client.ParseOfferLink(offer.Link)
		if err != nil {
			return nil, err
		}
		links = append(links, link)
	}
	return links, nil
}
