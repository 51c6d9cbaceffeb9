package upgrade

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// A Debt is an amount of one asset between a desk and a key outside its account.
type Debt struct {
	Wallet format.Address `json:"wallet"`
	Asset  string         `json:"asset"`
	Amount uint64         `json:"amount,string"`
	// Uncollected is the part of a debt to carry over that is not in the wallet's own balance.
	Uncollected uint64 `json:"uncollected,string,omitempty"`
	// Notes is as in money.Carried.
	Notes string `json:"notes,omitempty"`
}

// A Tally sums what went between a desk and outsiders with no record of a debt.
type Tally struct {
	Desk     format.Address `json:"desk"`
	Paid     []Debt         `json:"paid,omitzero"`     // under the first release
	Credited []Debt         `json:"credited,omitzero"` // on the sender's word alone, in any release
	// Early is the part of Credited that this desk had not paid the wallet by then.
	Early []Debt `json:"early,omitempty"`
	// Deposited is what a person has found to be a key's own money from outside, which no wallet had paid it.
	Deposited []Debt `json:"deposited,omitempty"`
	// Unspendable is the part of Paid that the wallet has not collected, or has returned.
	Unspendable []Debt `json:"unspendable,omitempty"`
	// Consumed is the rest of Paid, with the notes that paid it.
	Consumed []Debt `json:"consumed,omitempty"`
	// Shares is what the desk has carried over by now, also for others.
	Shares []Share `json:"shares,omitempty"`
	// Final says that the desk had left, and Carried is then the part of Paid that it had carried over.
	Final   bool   `json:"final,omitempty"`
	Carried []Debt `json:"carried,omitempty"`
	// Messages has, in a final tally, the digest of each id under which the desk may have carried over for another.
	Messages []string `json:"messages,omitzero"`
}

// A Share is a debt of one desk.
type Share struct {
	Desk format.Address `json:"desk"`
	Debt
}

type purse struct {
	wallet format.Address
	asset  string
}

type sums map[purse]uint64

func (s sums) add(wallet format.Address, asset string, amount uint64) {
	p := purse{wallet, asset}
	s[p] += min(amount, math.MaxUint64-s[p])
}

func (s sums) list() (debts []Debt) {
	order := func(a, b purse) int { return cmp.Or(a.wallet.Compare(b.wallet), cmp.Compare(a.asset, b.asset)) }
	for _, p := range slices.SortedFunc(maps.Keys(s), order) {
		if s[p] > 0 {
			debts = append(debts, Debt{Wallet: p.wallet, Asset: p.asset, Amount: s[p]})
		}
	}
	return debts
}

// A Flow is an amount that a desk paid an outsider, or else credited from one.
type Flow struct {
	Debt
	Paid bool
	// The rest is of a payment.
	Note        format.NoteID
	Number      uint64
	Index       uint16
	Unspendable bool
}

// Sum fills in a tally from a desk's flows, in their order.
func (t *Tally) Sum(flows []Flow) {
	paid, credited, unspent, early := sums{}, sums{}, sums{}, sums{}
	unspendable, consumed, marks := sums{}, sums{}, map[purse][]string{}
	for _, f := range flows {
		if f.Unspendable {
			unspendable.add(f.Wallet, f.Asset, f.Amount)
		} else if p := (purse{f.Wallet, f.Asset}); f.Paid {
			consumed.add(f.Wallet, f.Asset, f.Amount)
			marks[p] = append(marks[p], money.NoteMark(f.Note))
		}
		if f.Paid {
			paid.add(f.Wallet, f.Asset, f.Amount)
			unspent.add(f.Wallet, f.Asset, f.Amount)
		} else {
			credited.add(f.Wallet, f.Asset, f.Amount)
			early.add(f.Wallet, f.Asset, unspent.deduct(purse{f.Wallet, f.Asset}, f.Amount))
		}
	}
	t.Paid, t.Credited, t.Early = append([]Debt{}, paid.list()...), append([]Debt{}, credited.list()...), early.list()
	t.Unspendable, t.Consumed = unspendable.list(), consumed.list()
	for i, debt := range t.Consumed {
		all := marks[purse{debt.Wallet, debt.Asset}]
		t.Consumed[i].Notes = strings.Join(all[max(len(all)-money.MaxNoteMarks, 0):], " ")
	}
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
// What the wallet cannot have spent stays with the desk that paid it, where its return goes. A share that is carried over stands.
// It is ErrSurplus while the tallies may count some money twice.
func Unspent(account *format.Account, desk format.Address, tallies ...*Tally) ([]Debt, error) {
	tallies, err := inOrder(account, tallies)
	if err != nil {
		return nil, err
	}
	left, kept, carried, elsewhere, paidByAll := map[format.Address]sums{}, map[format.Address]sums{}, map[format.Address]sums{}, sums{}, sums{}
	for _, tally := range tallies {
		kept[tally.Desk], carried[tally.Desk] = sums{}, sums{}
	}
	for _, tally := range tallies {
		for _, debt := range tally.Paid {
			paidByAll.add(debt.Wallet, debt.Asset, debt.Amount)
		}
		for _, share := range tally.Shares {
			if of, known := carried[share.Desk]; known {
				of.add(share.Wallet, share.Asset, share.Amount)
			}
		}
	}
	if err := checkSurplus(account, tallies, paidByAll); err != nil {
		return nil, err
	}
	for _, tally := range tallies {
		own := sumsOf(tally.Paid)
		for p, amount := range carried[tally.Desk] {
			elsewhere.add(p.wallet, p.asset, own.deduct(p, amount))
		}
		for p, amount := range sumsOf(tally.Unspendable) {
			if carried[tally.Desk][p] == 0 {
				kept[tally.Desk][p] = amount - own.deduct(p, amount)
			}
		}
		for p, amount := range tally.spent(paidByAll) {
			elsewhere.add(p.wallet, p.asset, own.deduct(p, amount))
		}
		left[tally.Desk] = own
	}
	for p, spent := range elsewhere {
		for _, tally := range tallies {
			if carried[tally.Desk][p] > 0 { // what is left there will never be owed
				spent = left[tally.Desk].deduct(p, spent)
			}
		}
		for _, from := range []map[format.Address]sums{left, kept} {
			for _, tally := range tallies {
				spent = from[tally.Desk].deduct(p, spent)
			}
		}
	}
	share := sumsOf(slices.Concat(left[desk].list(), kept[desk].list()))
	maps.DeleteFunc(share, func(p purse, _ uint64) bool { return account.EverBank(p.wallet) })
	for _, tally := range tallies {
		for _, debt := range tally.Unspendable { // a bank can no longer collect that, so the sweep puts it in suspense
			if tally.Desk == desk && account.EverBank(debt.Wallet) {
				share.add(debt.Wallet, debt.Asset, debt.Amount)
				if p := (purse{debt.Wallet, debt.Asset}); carried[desk][p] == 0 {
					kept[desk][p] = share[p]
				}
			}
		}
	}
	maps.Copy(share, carried[desk])
	return withUncollected(share.list(), desk, kept[desk], tallies), nil
}

// withUncollected fills that in, and the notes. A share that is carried over keeps what its message said, or a repeat would be another payment.
func withUncollected(debts []Debt, desk format.Address, uncollected sums, tallies []*Tally) []Debt {
	notes := map[purse]string{}
	for _, tally := range tallies {
		for _, debt := range tally.Consumed {
			if tally.Desk == desk {
				notes[purse{debt.Wallet, debt.Asset}] = debt.Notes
			}
		}
	}
	for _, tally := range tallies {
		for _, share := range tally.Shares {
			if share.Desk == desk {
				uncollected.add(share.Wallet, share.Asset, share.Uncollected)
				notes[purse{share.Wallet, share.Asset}] = share.Notes
			}
		}
	}
	for i, debt := range debts {
		p := purse{debt.Wallet, debt.Asset}
		debts[i].Uncollected, debts[i].Notes = uncollected[p], notes[p]
	}
	return debts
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
func inOrder(account *format.Account, tallies []*Tally) ([]*Tally, error) {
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
		case byPlace[place] != nil, account.IsTeller(desk):
		case account.HasLeft(desk):
			return nil, fmt.Errorf("the tally of desk %v is missing. It has left, but a wallet may have spent its money there, and its key can still tally. "+
				`If it never paid or credited a wallet, a file with {"desk":"%[1]v"} will do`, desk)
		default:
			return nil, fmt.Errorf("the tally of desk %v is missing, and a wallet may have spent its money there", desk)
		}
	}
	return slices.DeleteFunc(byPlace, func(t *Tally) bool { return t == nil }), nil
}

// Uncarried is Unspent for a desk that has left, without what it has carried over itself. It also leaves out
// what the heirs between it and the last one have. digest is that of Tally.Messages.
func Uncarried(account *format.Account, desk format.Address, between []format.Address, digest func(id string) string, tallies ...*Tally) ([]Debt, error) {
	carried, messages := sums{}, map[string]bool{}
	for _, left := range append([]format.Address{desk}, between...) {
		i := slices.IndexFunc(tallies, func(t *Tally) bool { return t.Desk == left && t.Final && (left == desk || t.Messages != nil) })
		if i < 0 {
			return nil, fmt.Errorf("only a tally that desk %v made after it left shows what it has carried over, so make that again", left)
		}
		if left == desk {
			carried = sumsOf(tallies[i].Carried)
		}
		for _, message := range tallies[i].Messages {
			messages[message] = true
		}
	}
	debts, err := Unspent(account, desk, tallies...)
	return slices.DeleteFunc(debts, func(d Debt) bool { return carried[purse{d.Wallet, d.Asset}] > 0 || messages[digest(CarryID(&desk, d))] }), err
}
