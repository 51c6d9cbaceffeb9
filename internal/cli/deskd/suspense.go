package deskd

import (
	"context"
	"net/http"

	"noterelay.example/noterelay/client"
)

// A Suspense sums up a desk's suspense list.
type Suspense struct {
	Entries uint64            `json:"entries"`
	Amounts map[string]string `json:"amounts"`
}

// SuspenseOf returns nil for an empty list.
func SuspenseOf(s client.Suspense) *Suspense {
	if s.Entries == 0 {
		return nil
	}
	return &Suspense{s.Entries, stateOf(0, s.Amounts).Balances}
}

// holdings are the balances, with what is in none of them.
type holdings struct {
	State
	Suspense *Suspense `json:"suspense,omitempty"`
	currency
}

type entryList struct {
	Entries []client.SuspenseEntry `json:"entries"`
	currency
}

// A Decided is a decision about the entry with an ID.
type Decided struct {
	ID string `json:"id"`
	client.Decision
}

func (a *api) suspense(w http.ResponseWriter, r *http.Request) error {
	checked := a.currency(r)
	entries, err := a.writer.SuspenseEntries()
	if err != nil {
		return err
	}
	return reply(w, entryList{append([]client.SuspenseEntry{}, entries...), checked})
}

func (a *api) settle(w http.ResponseWriter, r *http.Request) (err error) {
	var body struct {
		Decided
		Amount *string `json:"amount"` // a Decision would take 0 for the whole entry
	}
	if err := readBody(w, r, &body); err != nil {
		return err
	}
	decided := body.Decided
	decided.Amount, err = parsePart(body.Amount)
	if err != nil {
		return err
	}
	decided.Decision, err = a.writer.Settle(r.Context(), decided.ID, decided.Decision)
	if err != nil {
		return err
	}
	return reply(w, decided)
}

// SuspenseEntries is client.Writer.SuspenseEntries at the desk.
func (r *Remote) SuspenseEntries(ctx context.Context) (_ []client.SuspenseEntry, mayBeOld bool, _ error) {
	var list entryList
	err := r.call(ctx, http.MethodGet, "/v1/suspense", nil, &list)
	return list.Entries, list.MayBeOld, err
}

// Settle is client.Writer.Settle at the desk.
func (r *Remote) Settle(ctx context.Context, id string, decision client.Decision) (client.Decision, error) {
	var decided Decided
	err := r.call(ctx, http.MethodPost, "/v1/suspense", Decided{id, decision}, &decided)
	return decided.Decision, err
}
