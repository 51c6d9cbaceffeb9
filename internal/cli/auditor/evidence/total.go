package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A Total is a treasury's money at one root.
type Total struct {
	Height  uint64           `json:"height"`
	Desks   int              `json:"desks"`
	Tellers int              `json:"tellers"`
	Assets  map[string]Sums  `json:"assets"`
	Left    []format.Address `json:"left,omitempty"` // desks that are not counted, since they had left

	OnTheirWay uint64           `json:"payments_on_their_way"` // between members
	Uncounted  []format.Address `json:"uncounted,omitempty"`   // desks to which more may be on their way
	Final      bool             `json:"final"`                 // there are none of either, and nothing is in suspense
}

// Sums are the figures of one asset, in decimal digits. Together, desks can hold more than any one balance.
type Sums struct {
	Held  string `json:"held"`
	Owed  string `json:"owed"` // to wallets: by tellers, and by desks that have yet to sweep
	Total string `json:"total"`
	// OnItsWay is not in the Total, since the recipients have yet to judge it.
	OnItsWay string `json:"on_its_way"`
	// InSuspense is not in it either, until its desks have settled it.
	InSuspense string `json:"in_suspense,omitempty"`
}

// Total adds up the disclosures. It fails unless every member of the set's Root is among them, has left, or had not joined.
func (s *Set) Total() (*Total, error) {
	if len(s.disclosed) == 0 {
		return nil, errors.New("there is no total, since none of the files is a disclosure")
	}
	total := &Total{Height: s.Root.Height(), Assets: map[string]Sums{}}
	held, owed, underway, suspense := tally{}, tally{}, tally{}, tally{}
	var faults []error
	for _, leaf := range s.Root.Leaves {
		i := slices.IndexFunc(s.disclosed, func(f *Finding) bool { return f.Partition == leaf.Partition })
		switch {
		case i >= 0 && s.disclosed[i].Owed == nil:
			faults = append(faults, fmt.Errorf("desk %v does not say what it owes to wallets: have it run 'noterelay disclose' again", leaf.Partition))
		case i >= 0:
			u := cmp.Or(s.disclosed[i].Unsettled, &Unsettled{Unknown: true})
			if u.Teller {
				total.Tellers++
				owed.add(*s.disclosed[i].Balances)
			} else {
				total.Desks++
				held.add(*s.disclosed[i].Balances)
			}
			owed.add(*s.disclosed[i].Owed)
			total.OnTheirWay += min(u.Payments, math.MaxUint32) // so that no desk's figure can wrap the sum round to 0
			underway.add(u.Amounts)
			suspense.add(u.Suspense)
			if u.Unknown {
				total.Uncounted = append(total.Uncounted, leaf.Partition)
			}
		case leaf.Number == 0: // it had not joined, so it held nothing, but it may have been paid
			if !s.hadLeft(leaf.Partition) && !s.wasUnpaid(leaf.Partition) {
				total.Uncounted = append(total.Uncounted, leaf.Partition)
			}
		case s.hadLeft(leaf.Partition):
			total.Left = append(total.Left, leaf.Partition)
		case s.Account.IsTeller(leaf.Partition) || slices.Contains(s.Network.Tellers[s.Root.Account], leaf.Partition):
			faults = append(faults, fmt.Errorf("teller %v is missing: have its host run 'noterelay disclose' with its key", leaf.Partition))
		default:
			faults = append(faults, fmt.Errorf("desk %v is missing. If it has left, save a new root, and have the others disclose at that", leaf.Partition))
		}
	}
	if len(faults) > 0 {
		return nil, fmt.Errorf("there is no total without every desk and teller:\n%w", errors.Join(faults...))
	}
	total.Final = total.OnTheirWay == 0 && len(total.Uncounted) == 0 && len(suspense) == 0
	for _, assets := range []tally{held, owed, underway, suspense} {
		for asset := range assets {
			sum := new(big.Int).Add(held.of(asset), owed.of(asset))
			sums := Sums{Held: held.of(asset).String(), Owed: owed.of(asset).String(), Total: sum.String(), OnItsWay: underway.of(asset).String()}
			if suspense[asset] != nil {
				sums.InSuspense = suspense[asset].String()
			}
			total.Assets[asset] = sums
		}
	}
	return total, nil
}

// hadLeft needs the word of every desk, so that no one desk can have another's money left out.
func (s *Set) hadLeft(desk format.Address) bool {
	return !slices.ContainsFunc(s.disclosed, func(f *Finding) bool { return !f.latest.HasLeft(desk) })
}

// wasUnpaid needs every member's word too, since any could have paid it.
func (s *Set) wasUnpaid(desk format.Address) bool {
	return !slices.ContainsFunc(s.disclosed, func(f *Finding) bool { return f.Unsettled == nil || !slices.Contains(f.Unjoined, desk) })
}

type tally map[string]*big.Int

func (t tally) of(asset string) *big.Int {
	if sum, found := t[asset]; found {
		return sum
	}
	return new(big.Int)
}

func (t tally) add(balances ledger.Balances) {
	for _, b := range balances {
		t[b.Asset] = new(big.Int).Add(t.of(b.Asset), b.Amount.Big())
	}
}
