package books

import (
	"fmt"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/books/pedersen"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Two kinds of money cannot be traced to a deposit: what a member had from an earlier release, and what has passed
// to or from a desk that was abandoned. Each is an opening position. A close takes it on trust once, and later ones hold it still.

// Openings say what a close holds the opening positions to.
type Openings struct {
	Fixed []Fixed // any other is 0
	// Free has the members whose positions this close fixes anew. The zero address stands for all.
	Free []format.Address
}

// A Fixed is one opening position. That of a sender whom an abandoned desk may have paid back has a hash as its Member.
type Fixed struct {
	Member     format.Address
	Asset      string
	Commitment pedersen.Commitment
}

// Code implements codec.Value.
func (o *Openings) Code(c *codec.Coder) {
	codec.Each(c, &o.Fixed, format.MaxPartitions*MaxAssets, func(c *codec.Coder, f *Fixed) {
		f.Member.Code(c)
		codeAsset(c, &f.Asset)
		f.Commitment.Code(c)
	})
	codec.List(c, &o.Free, format.MaxPartitions)
}

// frees does not go by name for an abandoned desk, since any member could then say that it has had money from there.
func (j *judging) frees(member format.Address) bool {
	return slices.Contains(j.openings.Free, member) && !j.isAbandoned(member) || slices.Contains(j.openings.Free, format.Address{})
}

func (j *judging) findUnopened() {
	for _, a := range j.sound {
		for _, p := range a.Positions {
			if !j.shares(a, p.Asset) && p.Opening != (pedersen.Commitment{}) && !slices.Contains(j.Unopened, p.Asset) {
				j.Unopened = append(j.Unopened, p.Asset)
			}
		}
	}
}

// shares reports whether an answer has a share of an asset's openings.
func (j *judging) shares(a *Answer, asset string) bool {
	return !j.members[a.Member] || slices.Contains(j.call.Opened, asset)
}

// addOpenings returns the sum of the members' own opening positions in each asset.
func (j *judging) addOpenings() map[string]Amount {
	secrets, commitments := map[string]pedersen.Secret{}, map[string][]pedersen.Commitment{}
	for _, a := range j.sound {
		for _, p := range a.Positions {
			if j.shares(a, p.Asset) {
				secrets[p.Asset], commitments[p.Asset] = secrets[p.Asset].Plus(p.Share), append(commitments[p.Asset], p.Opening)
			}
		}
	}
	sums := map[string]Amount{}
	for _, asset := range slices.Sorted(maps.Keys(secrets)) {
		if sum, ok := pedersen.Sum(commitments[asset], nil); ok && sum == secrets[asset].Commit() {
			sums[asset] = Amount{secrets[asset].Value.Int()}
		} else {
			j.fault(Malformed, asset, nil, "the members' opening positions in %s do not add up, so one gave a false answer", asset)
		}
	}
	return sums
}

func (j *judging) judgeOpenings() {
	before, now := map[format.Address]map[string]pedersen.Commitment{}, map[format.Address]map[string]pedersen.Commitment{}
	for _, f := range j.openings.Fixed {
		set(before, f.Member, f.Asset, f.Commitment)
	}
	for _, a := range j.sound {
		for _, p := range a.Positions {
			if p.Opening != (pedersen.Commitment{}) {
				set(now, a.Member, p.Asset, p.Opening)
			}
		}
	}
	creditors := map[format.Address][]format.Address{}
	for asset, sources := range j.sources() {
		for _, s := range sources {
			if s.Kind == AbandonedDesk && s.net().Sign() != 0 {
				set(now, s.Party, asset, unhidden(s.net()).Commit())
				creditors[s.Party] = append(creditors[s.Party], s.creditors...)
			}
		}
	}
	for _, member := range append([]format.Address{{}}, j.call.Account.Partitions...) {
		fixed := before[member]
		switch {
		case maps.Equal(fixed, now[member]):
		case j.frees(member):
			fixed = now[member]
			j.accept(member)
		default:
			j.blameOpening(member, slices.Compact(slices.SortedFunc(slices.Values(creditors[member]), format.Address.Compare)))
		}
		for _, asset := range slices.Sorted(maps.Keys(fixed)) {
			j.Fixed = append(j.Fixed, Fixed{member, asset, fixed[asset]})
		}
	}
}

func (j *judging) accept(members ...format.Address) {
	for _, member := range members {
		if !slices.Contains(j.Accepted, member) {
			j.Accepted = append(j.Accepted, member)
		}
	}
}

// blameOpening is given the members that say they have had money from an abandoned desk.
// That is no fault of theirs: the desk may have left in good order, and only its last answer be out of reach.
func (j *judging) blameOpening(member format.Address, creditors []format.Address) {
	const cameBack = "the heirs %v have money that came back through an abandoned desk, which no close has accepted"
	switch {
	case member == format.Address{} && len(j.Abandoned) == 0:
		j.fault(Reopened, "", creditors, cameBack, creditors)
	case member == format.Address{}:
		j.Doubts = append(j.Doubts, Doubt{append([]format.Address{}, creditors...), fmt.Sprintf(cameBack, creditors)})
	case j.isAbandoned(member):
		j.Doubts = append(j.Doubts, Doubt{append([]format.Address{member}, creditors...), j.name(member) +
			" has left with no last answer, and no close has accepted what the others say has passed between it and them"})
	default:
		j.fault(Reopened, "", []format.Address{member}, "%s has an opening position that no close has accepted: its money has changed by no deposit or payment", j.name(member))
	}
}
