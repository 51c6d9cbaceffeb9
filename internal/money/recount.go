package money

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
)

// The fifth release's conversion left an abandoned desk's share in a wallet's own balance, and forgot any shortfall.
// It deleted the shares, but the chain still has them. So such a wallet reads its chain once, and takes out the rest.

// RecountedKey is present once a wallet's own balance is known to hold no share.
const RecountedKey = DuesKey + "r"

// MustRecount reports a wallet that has money of its own, and records that only earlier releases wrote. Has looks for a key of a table.
func (d *Draft) MustRecount(has func(table string) bool) bool {
	return d.facts.Account == nil && slices.ContainsFunc(d.Balances, func(b ledger.Balance) bool { return !b.Amount.IsZero() }) &&
		d.get(RecountedKey) == nil && (has(ledger.AccountKey(format.Address{})[:1]) || has(ledger.TagsKey(0)[:1]))
}

// Recount takes the Remnants out of the own balance, in the transition after a number. No note or payment may come before it.
func (d *Draft) Recount(after uint64) Verdict {
	return d.step(paymentRoom, func() Verdict {
		remnants := d.ask(Need{Question: Remnants, Key: strconv.FormatUint(after, 10)}).Remnants
		for _, asset := range slices.Sorted(maps.Keys(remnants)) {
			r := remnants[asset]
			d.lowerOwn(asset, r.kept.Add(r.back), amount{})
			if !r.short.IsZero() {
				d.add(shortfallKey(asset), r.short)
			}
			if !r.kept.IsZero() {
				d.restoreAbandoned(asset, r.shares)
			}
		}
		d.set(RecountedKey, []byte{1})
		return Verdict{}
	})
}

// restoreAbandoned adds the dues that the conversion left out.
func (d *Draft) restoreAbandoned(asset string, shares ledger.Excess) {
	d.changeDues(func(listed dues) dues {
		all := listed
		for _, share := range shares {
			debtor, stays := d.debtorFor(share.Desk)
			if !stays && !slices.ContainsFunc(listed, func(due Due) bool { return due.Desk == debtor && due.Asset == asset }) {
				all = append(all, Due{Desk: debtor, Asset: asset, Amount: share.Amount})
			}
		}
		return all
	})
}

// A Remnant is what that conversion failed to take of one asset's shares.
type Remnant struct {
	shares ledger.Excess
	kept   amount // the balance had it then
	back   amount // it was on its way to a payee, and has come back since
	short  amount // or has not
}

// A Past is one transition of a wallet's chain.
type Past struct {
	Edits         map[string][]byte
	Before, After ledger.Balances
	Record        *movement.Record // nil if an earlier release wrote it
}

// A RemnantFinder takes in a wallet's chain from its start.
type RemnantFinder struct {
	Found   map[string]*Remnant // by asset
	records map[string][]byte
}

// Add takes in the next transition, and reports whether a later one can matter.
func (f *RemnantFinder) Add(t Past) (more bool) {
	if f.records == nil {
		f.Found, f.records = map[string]*Remnant{}, map[string][]byte{}
	}
	if t.Record != nil {
		for key := range t.Edits {
			if asset, is := strings.CutPrefix(key, ledger.BackingKey("")); is && f.records[key] != nil && t.Edits[key] == nil {
				f.Found[asset] = f.remnantOf(asset, t)
			}
		}
		for _, m := range t.Record.Movements {
			if r := f.Found[m.Asset]; r != nil && m.Kind == movement.Refunded && m.Treasury == (format.Hash{}) {
				back := least(r.short, amount{Lo: m.Amount})
				r.back, r.short = r.back.Add(back), r.short.Sub(back)
			}
		}
	}
	maps.Copy(f.records, t.Edits)
	return t.Record == nil || slices.ContainsFunc(t.After, func(b ledger.Balance) bool {
		r := f.Found[b.Asset]
		return f.records[ledger.BackingKey(b.Asset)] != nil || r != nil && !r.short.IsZero()
	})
}

// remnantOf reads the transition that converted an asset. It took whatever its movements do not explain.
func (f *RemnantFinder) remnantOf(asset string, t Past) *Remnant {
	held := t.Before.Of(asset)
	taken := held.SubWrap(t.After.Of(asset))
	for _, m := range t.Record.Movements {
		switch {
		case m.Asset != asset, m.Treasury != format.Hash{}:
		case m.Kind.Sign() > 0:
			taken = taken.AddWrap64(m.Amount)
		case m.Kind.Sign() < 0:
			taken = taken.SubWrap64(m.Amount)
		}
	}
	shares, sum, unsure := (&Draft{Edits: f.records, register: emptyRegister{}, facts: new(Facts)}).sharesOf(asset)
	return &Remnant{shares: shares, kept: beyond(least(sum, held), taken), short: beyond(beyond(sum, held), unsure)}
}

type emptyRegister struct{}

func (emptyRegister) Get(string) ([]byte, error) { return nil, nil }
