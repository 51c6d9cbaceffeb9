package payfile

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/client"
)

// Totals are what a file's rows come to, in digits by asset. A file that was cut short is still valid, so only they show it.
type Totals map[string]string

// TotalsOf adds up some rows.
func TotalsOf(rows []client.Row) Totals {
	sums := map[string]uint128.Uint128{}
	for i := range rows {
		sums[rows[i].Asset] = sums[rows[i].Asset].Add64(rows[i].Amount)
	}
	totals := Totals{}
	for asset, sum := range sums {
		totals[asset] = sum.String()
	}
	return totals
}

func (t Totals) String() string {
	var figures []string
	for _, asset := range slices.Sorted(maps.Keys(t)) {
		figures = append(figures, asset+"="+t[asset])
	}
	return strings.Join(figures, " ")
}

// Check fails unless the totals are just those expected, if any are.
func (t Totals) Check(expected Totals) error {
	if len(expected) == 0 || maps.Equal(t, expected) {
		return nil
	}
	return fmt.Errorf("this run paid nothing, since the file's rows come to %.1000v, and not to the expected %.1000v", t, expected)
}
