package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Debt is an amount of one asset between a desk and a key outside its account.
type Debt struct {
	Wallet Address `json:"wallet"`
	Asset  string  `json:"asset"`
	Amount uint64  `json:"amount,string"`
}

// A Tally sums what went between a desk and outsiders with no record of a debt.
type Tally struct {
	Desk     Address `json:"desk"`
	Paid     []Debt  `json:"paid"`     // under the first release
	Credited []Debt  `json:"credited"` // on the sender's word alone, in any release
	// Early is the part of Credited that this desk had not paid the wallet by then.
	Early []Debt `json:"early,omitempty"`
	// Final says that the desk had left, and Carried is then the part of Paid that it had carried over.
	Final   bool   `json:"final,omitempty"`
	Carried []Debt `json:"carried,omitempty"`
}

type purse struct {
	wallet Address
	asset  string
}

type sums map[purse]uint64

func (s sums) add(wallet Address, asset string, amount uint64) {
	p := purse{wallet, asset}
	s[p] += min(amount, math.MaxUint64-s[p])
}

func (s sums) list() (debts []Debt) {
	order := func(a, b purse) int { return cmp.Or(a.wallet.Compare(b.wallet), cmp.Compare(a.asset, b.asset)) }
	for _, p := range slices.SortedFunc(maps.Keys(s), order) {
		if s[p] > 0 {
			debts = append(debts, Debt{p.wallet, p.asset, s[p]})
		}
	}
	return debts
}

// TallyOf reads a desk's transitions up to number head from its state folders. Together they must have every one
// that may count, since a missing credit would let a wallet spend its money twice.
func TallyOf(account *Account, head uint64, folders ...*Records) (*Tally, error) {
	flows, seen := make([][]flow, head+1), make([]bool, head+1)
	tally := new(Tally)
	for _, records := range folders {
		tally.Desk = records.key.Address()
		for e, err := range records.Events(0) {
			if err != nil {
				return nil, err
			}
			if e.Number <= head && !seen[e.Number] && (!e.Rebuilt || e.onlyJoins()) {
				seen[e.Number] = true
				flows[e.Number] = e.flows(account)
			}
		}
	}
	if len(folders) > 0 {
		if err := folders[0].markIdle(seen); err != nil {
			return nil, err
		}
	}
	if missing := slices.Index(seen[1:], false); missing >= 0 {
		return nil, invalid(fmt.Errorf("no state folder that was given has the notes of transition %d", missing+1))
	}
	paid, credited, unspent, early := sums{}, sums{}, sums{}, sums{}
	for _, f := range slices.Concat(flows...) {
		if f.paid {
			paid.add(f.Wallet, f.Asset, f.Amount)
			unspent.add(f.Wallet, f.Asset, f.Amount)
		} else {
			credited.add(f.Wallet, f.Asset, f.Amount)
			early.add(f.Wallet, f.Asset, unspent.deduct(purse{f.Wallet, f.Asset}, f.Amount))
		}
	}
	tally.Paid, tally.Credited, tally.Early = paid.list(), credited.list(), early.list()
	if len(folders) > 0 {
		if err := folders[0].finish(tally, head); err != nil {
			return nil, err
		}
	}
	return tally, nil
}

// markIdle marks the missing transitions that the chain shows to add nothing to a tally, up to the first that may.
// No folder has the one by which a key was replaced, or a bequest sent.
func (r *Records) markIdle(seen []bool) error {
	first, head := uint64(slices.Index(seen[1:], false)+1), uint64(len(seen)-1)
	if first == 0 {
		return nil
	}
	for page, err := range r.client.walk(context.Background(), r.key, wire.ReadChain{Partition: r.key.Address(), From: first, Changes: true}, head) {
		if err != nil {
			return err
		}
		for i, sealed := range page.Changes {
			h := &page.Stretch.Headers[i]
			if h.Number > head || !seen[h.Number] && !r.isIdle(h, sealed) {
				return nil
			}
			seen[h.Number] = true
		}
	}
	return nil
}

// isIdle reports a transition that consumed nothing, and paid nothing under the first release.
func (r *Records) isIdle(h *Header, sealed []byte) bool {
	net := r.client.net
	change, err := ledger.OpenChange(net, r.key, h, sealed)
	return h.SpentHash == format.SpentHash(net, nil) && (h.PaidHash == format.PaidHash(net, nil) || err == nil && change.Registered)
}

// onlyJoins reports the transition by which a desk joined its account, which moved no money.
func (e *Event) onlyJoins() bool { return e.Number == 1 && len(e.Balances) == 0 }

// A flow is an amount that a desk paid an outsider, or else credited from one.
type flow struct {
	Debt
	paid bool
}

func (e *Event) flows(account *Account) (flows []flow) {
	for _, note := range e.Received {
		if note.Discarded == "" && note.Returns == nil && note.PassTo == nil && account.Index(note.From) < 0 {
			flows = append(flows, flow{Debt{note.From, note.Asset, note.Amount}, false})
		}
	}
	for _, out := range e.Paid {
		if e.firstRelease && account.Index(out.To) < 0 {
			flows = append(flows, flow{Debt{out.To, out.Asset, out.Amount}, true})
		}
	}
	return flows
}

func sumsOf(debts []Debt) sums {
	s := sums{}
	for _, debt := range debts {
		s.add(debt.Wallet, debt.Asset, debt.Amount)
	}
	return s
}

// spent returns what a desk credited, less what cannot have been the account's money: it
// came before this desk had paid the wallet that much, and is more than the others ever did.
func (t *Tally) spent(paidByAll sums) sums {
	credited, paidHere := sumsOf(t.Credited), sumsOf(t.Paid)
	for p, early := range sumsOf(t.Early) {
		if all := paidByAll[p]; all < math.MaxUint64 { // where a sum stops
			credited.deduct(p, early-min(early, all-paidHere[p]))
		}
	}
	return credited
}

// Unspent returns what one desk still owes of its first release's payments. It needs a Tally of each of the account's
// desks, past ones too, since a wallet may have spent its money at any. What a desk credited counts first against that
// desk's own payments, and then against the others' in the account's order. So all desks reach the same shares.
func Unspent(account *Account, desk Address, tallies ...*Tally) ([]Debt, error) {
	tallies, err := inOrder(account, tallies)
	if err != nil {
		return nil, invalid(err)
	}
	left, elsewhere, paidByAll := map[Address]sums{}, sums{}, sums{}
	for _, tally := range tallies {
		for _, debt := range tally.Paid {
			paidByAll.add(debt.Wallet, debt.Asset, debt.Amount)
		}
	}
	for _, tally := range tallies {
		own := sumsOf(tally.Paid)
		for p, amount := range tally.spent(paidByAll) {
			elsewhere.add(p.wallet, p.asset, own.deduct(p, amount))
		}
		left[tally.Desk] = own
	}
	for p, spent := range elsewhere {
		for _, tally := range tallies {
			spent = left[tally.Desk].deduct(p, spent)
		}
	}
	return left[desk].list(), nil
}

// deduct takes as much of an amount as it can, and returns the rest.
func (s sums) deduct(p purse, amount uint64) (rest uint64) {
	taken := min(s[p], amount)
	if taken > 0 {
		s[p] -= taken
	}
	return amount - taken
}

// inOrder sorts tallies as the account lists its desks, and checks that there is one of each.
func inOrder(account *Account, tallies []*Tally) ([]*Tally, error) {
	byPlace := make([]*Tally, len(account.Partitions))
	for _, tally := range tallies {
		place := account.Index(tally.Desk)
		if place < 0 {
			return nil, fmt.Errorf("a tally is of %v, which is no desk of this account", tally.Desk)
		}
		if byPlace[place] != nil {
			return nil, fmt.Errorf("two tallies are of desk %v", tally.Desk)
		}
		byPlace[place] = tally
	}
	for place, desk := range account.Partitions {
		switch {
		case byPlace[place] != nil:
		case account.HasLeft(desk):
			return nil, fmt.Errorf("the tally of desk %v is missing. It has left, but a wallet may have spent its money there, and its key can still tally. "+
				`If it never paid or credited a wallet, a file with {"desk":"%[1]v"} will do`, desk)
		default:
			return nil, fmt.Errorf("the tally of desk %v is missing, and a wallet may have spent its money there", desk)
		}
	}
	return byPlace, nil
}
