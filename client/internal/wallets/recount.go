package wallets

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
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

func MustRecount(d *money.Draft, register listedRegister) bool {
	return d.MustRecount(func(table string) bool {
		first, _ := register.NextKey(table, layout.TableEnd(table)) // a folder that fails stops the writer
		return strings.HasPrefix(first, table)
	})
}

// FindRemnants answers money.Remnants.
func FindRemnants(ctx context.Context, c *remote.Conn, key format.Key, need money.Need) (money.Answer, error) {
	last, _ := strconv.ParseUint(need.Key, 10, 64) // the rules wrote it
	var finder money.RemnantFinder
	var balances ledger.Balances
	for past, err := range history.Changes(ctx, c, key, 1, 0) {
		if err != nil {
			return money.Answer{}, err
		}
		t := money.Past{Edits: api.EditsOf(past.Change), Before: slices.Clone(balances)}
		if err := balances.Apply(c.Net, key, past.Header, past.Sealed); err != nil {
			return money.Answer{}, err
		}
		t.Record, _ = movement.Decode(past.Movements, nil) // an earlier release wrote none
		t.After = balances
		if !finder.Add(t) || past.Header.Number == last {
			return money.Answer{Remnants: finder.Found}, nil
		}
	}
	return money.Answer{}, remote.ErrNotYet
}
