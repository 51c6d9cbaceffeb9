package deskd

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"noterelay.example/noterelay/client"
)

func (a *api) offer(w http.ResponseWriter, r *http.Request) error {
	var body offering
	if err := readBody(w, r, &body); err != nil {
		return err
	}
	if body.ID == "" {
		return errNoID
	}
	o := client.Offer{Asset: body.Asset, For: body.For, Life: time.Duration(body.LifeMS) * time.Millisecond, Whole: body.Whole}
	var wrong [3]error
	o.Amount, wrong[0] = amountIn("amount", &body.Amount)
	o.Want, wrong[1] = amountIn("want", &body.Want)
	if body.Taker != nil {
		o.Taker, wrong[2] = addressIn("taker", *body.Taker)
	}
	if err := errors.Join(wrong[:]...); err != nil {
		return invalid(err)
	}
	made, _ := a.writer.Offer(r.Context(), body.ID, o) // the result has the error
	return a.tellDeal(w, made.Result, Dealt{Offer: ListingOf(made.Link), Tellers: made.Tellers})
}

func addressIn(field, text string) (client.Address, error) {
	address, err := client.ParseAddress(text)
	if err != nil {
		return address, fmt.Errorf("%q: %w", field, err)
	}
	return address, nil
}

func (a *api) take(w http.ResponseWriter, r *http.Request) error {
	var body taking
	if err := readBody(w, r, &body); err != nil {
		return err
	}
	if body.ID == "" {
		return errNoID
	}
	link, err := client.ParseOfferLink(body.Link)
	if err != nil {
		return err
	}
	t := client.Take{Offer: link}
	var wrong [2]error
	t.Amount, wrong[0] = amountIn("amount", &body.Amount)
	t.Least, wrong[1] = amountIn("least", body.Least)
	if err := errors.Join(wrong[:]...); err != nil {
		return invalid(err)
	}
	traded, _ := a.writer.Take(r.Context(), body.ID, t) // the result has the error
	return a.tellDeal(w, traded.Result, Dealt{Paid: traded.Paid, Got: traded.Got, Asset: link.Asset, TradeID: traded.ID})
}

func (a *api) reprice(w http.ResponseWriter, r *http.Request) error {
	var body repricing
	if err := readBody(w, r, &body); err != nil {
		return err
	}
	quotes := make([]client.Quote, len(body.Quotes))
	for i, q := range body.Quotes {
		want, err := amountIn("want", q.Want)
		quotes[i] = client.Quote{Offer: q.Offer, Want: want}
		if q.LifeMS != nil && *q.LifeMS == 0 { // which would keep the expiry
			err = errors.New(`"life_ms" is 0: to end the offer, cancel it`)
		} else if q.LifeMS != nil {
			quotes[i].Life = time.Duration(*q.LifeMS) * time.Millisecond
		}
		if err != nil {
			return invalid(fmt.Errorf("quote %d of %d: %w", i+1, len(quotes), err))
		}
	}
	ended, err := a.writer.Reprice(r.Context(), quotes...)
	return a.tellDeal(w, ResultOf(err), Dealt{Ended: ended})
}

// ResultOf returns the outcome of a call that has only an error.
func ResultOf(err error) client.Result {
	switch {
	case err == nil:
		return client.Result{Outcome: client.Saved}
	case errors.Is(err, client.ErrRefused):
		return client.Result{Outcome: client.Refused, Err: err}
	}
	return client.Result{Outcome: client.InDoubt, Err: err}
}

// soleParameter returns the value of a query that has this parameter, once, and nothing else.
func soleParameter(r *http.Request, name, example string) (string, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil || len(query) != 1 || len(query[name]) != 1 || query.Get(name) == "" {
		return "", invalid(fmt.Errorf("give one %s, escaped as in a URL, such as ?%[1]s=%s", name, example))
	}
	return query.Get(name), nil
}

func (a *api) cancel(w http.ResponseWriter, r *http.Request) error {
	offer, err := soleParameter(r, "offer", "q1")
	if err != nil {
		return err
	}
	done, _ := a.writer.Cancel(r.Context(), offer) // the result has the error
	return a.tellDeal(w, done.Result, Dealt{Released: &done.Released, Asset: done.Asset})
}

func (a *api) offers(w http.ResponseWriter, r *http.Request) error {
	maker := a.info.Address
	if r.URL.RawQuery != "" {
		text, err := soleParameter(r, "maker", maker.String())
		if err != nil {
			return err
		}
		maker, err = addressIn("maker", text)
		if err != nil {
			return invalid(err)
		}
	}
	links, err := a.writer.Offers(r.Context(), client.Hash{}, maker)
	if err != nil {
		return err
	}
	list := listings{make([]*Listing, len(links))}
	for i, link := range links {
		list.Offers[i] = ListingOf(link)
	}
	return reply(w, list)
}

// tellDeal is tell, with what was done if it is saved.
func (a *api) tellDeal(w http.ResponseWriter, result client.Result, done Dealt) error {
	if result.Err != nil {
		result.Number = 0 // a refused take has committed too, but no failure names a transition
		return a.tell(w, client.Settlement{Result: result})
	}
	a.monitor.answered(result.Outcome)
	return reply(w, answer{Outcome: result.Outcome.String(), Number: result.Number, Ref: result.Ref, Dealt: done})
}
