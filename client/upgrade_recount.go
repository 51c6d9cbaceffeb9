package client

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/money"
)

// A listedRegister can also find the first key in a range, or "".
type listedRegister interface {
	money.Register
	NextKey(from, end string) (string, error)
}

// NextKey implements listedRegister.
func (r records) NextKey(from, end string) (first string, _ error) {
	for key, value := range r {
		if value != nil && from <= key && key < end {
			first, end = key, key
		}
	}
	return first, nil
}

func mustRecount(d *money.Draft, register listedRegister) bool {
	return d.MustRecount(func(table string) bool {
		first, _ := register.NextKey(table, tableEnd(table)) // a folder that fails stops the writer
		return strings.HasPrefix(first, table)
	})
}

// draftRecount follows a wallet's conversion. Its notes and payments wait until that is done.
func (w *Writer) draftRecount(d *draft) {
	m := &w.duties.conversion.moves
	if m.recounted || d.opaque || !m.recounting && isNothing(d.Balances) {
		return
	}
	m.recounting = mustRecount(d.Draft, w.book.register)
	if m.recounting {
		m.recounting = !d.step(func() money.Verdict { return d.Recount(d.number - 1) }).Done()
		d.needed = d.needed || !m.recounting
	}
	m.recounted, m.shares.due, m.shares.notBefore = !m.recounting, m.recounting, w.core.Now.Add(errandEvery)
}

// findRemnants answers money.Remnants.
func (c *Client) findRemnants(ctx context.Context, key Key, need money.Need) (money.Answer, error) {
	last, _ := strconv.ParseUint(need.Key, 10, 64) // the rules wrote it
	var finder money.RemnantFinder
	var balances ledger.Balances
	for past, err := range c.changes(ctx, key, 1, 0) {
		if err != nil {
			return money.Answer{}, err
		}
		t := money.Past{Edits: editsOf(past.Change), Before: slices.Clone(balances)}
		if err := balances.Apply(c.net, key, past.header, past.sealed); err != nil {
			return money.Answer{}, err
		}
		t.Record, _ = movement.Decode(past.Movements, nil) // an earlier release wrote none
		t.After = balances
		if !finder.Add(t) || past.header.Number == last {
			return money.Answer{Remnants: finder.Found}, nil
		}
	}
	return money.Answer{}, errNotYet
}
