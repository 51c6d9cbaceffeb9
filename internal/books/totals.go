package books

import (
	"cmp"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// A Total is the treasury's money in one asset. It is the Opening and all deposits, less payouts and what is Lost, and it is also Held and Owed.
type Total struct {
	Asset   string   `json:"asset"`
	Total   Amount   `json:"total"`
	Held    Amount   `json:"held_by_desks"`   // with their suspense
	Owed    Amount   `json:"owed_to_wallets"` // with the tellers' suspense
	Opening Amount   `json:"opening"`
	Lost    Amount   `json:"lost,omitzero"`
	Sources []Source `json:"sources"`
}

// A Source is a key through which money has come into the treasury, or left it.
type Source struct {
	Kind     SourceKind     `json:"kind"`
	Party    format.Address `json:"party,omitzero"` // zero for several
	Deposits Amount         `json:"deposits"`
	Payouts  Amount         `json:"payouts"`

	creditors []format.Address // the members that have had more from it than they paid it
}

// A SourceKind says what such a key is.
type SourceKind string

// The kinds of source.
const (
	Bank          SourceKind = "bank"
	Sender        SourceKind = "sender" // that has never been one of the treasury's banks
	AbandonedDesk SourceKind = "abandoned_desk"
	KeptByBanks   SourceKind = "kept_by_banks" // since a recovery lost it on its way to one, or from one
)

// isAbandoned reports the party of a member's line that no answer speaks for.
func (j *judging) isAbandoned(party format.Address) bool {
	return party == format.Address{} || slices.Contains(j.Abandoned, party)
}

// sources returns those of each asset, in order.
func (j *judging) sources() map[string][]Source {
	all := map[string][]Source{}
	for e := range j.lines {
		s := Source{Kind: Sender, Party: e.Party, Deposits: e.In, Payouts: e.Out}
		switch {
		case e.Member && !j.isAbandoned(e.Party):
			continue
		case e.Member && e.In.Sign() < 0:
			s.Kind, s.Deposits, s.Payouts = AbandonedDesk, Amount{}, Amount{}.minus(e.In)
		case e.Member:
			s.Kind = AbandonedDesk
		case j.call.Account.EverBank(e.Party):
			s.Kind = Bank
		}
		i, found := slices.BinarySearchFunc(all[e.asset], s, func(a, b Source) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), a.Party.Compare(b.Party)) })
		if !found {
			all[e.asset] = slices.Insert(all[e.asset], i, Source{Kind: s.Kind, Party: s.Party})
		}
		sum := &all[e.asset][i]
		sum.Deposits, sum.Payouts = sum.Deposits.plus(s.Deposits), sum.Payouts.plus(s.Payouts)
		if s.net().Sign() > 0 {
			sum.creditors = append(sum.creditors, e.member)
		}
	}
	return all
}

func (s *Source) net() Amount { return s.Deposits.minus(s.Payouts) }

func (j *judging) total() {
	sources, openings, owed := j.sources(), j.addOpenings(), map[string]Amount{}
	j.writeOffShortfalls(sources)
	for _, a := range j.sound {
		for _, p := range a.Positions {
			owed[p.Asset] = owed[p.Asset].plus(p.Owed)
		}
	}
	for e := range j.lines {
		if e.Member && j.hasNotJoined(e.Party) && j.call.Account.IsTeller(e.Party) {
			owed[e.asset] = owed[e.asset].minus(e.In)
		}
	}
	for _, asset := range slices.Sorted(maps.Keys(owed)) {
		t := Total{Asset: asset, Total: openings[asset], Owed: owed[asset], Opening: openings[asset], Sources: append([]Source{}, sources[asset]...)}
		for _, s := range t.Sources {
			t.Total = t.Total.plus(s.net())
		}
		for _, l := range j.Losses {
			if l.Asset == asset {
				t.Lost, t.Total = t.Lost.plus(l.Amount), t.Total.minus(l.Amount)
			}
		}
		t.Held = t.Total.minus(t.Owed)
		j.Totals = append(j.Totals, t)
	}
}
