package books

import (
	"fmt"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// judgeSenders finds the money that no bank stands behind. A treasury with no banks is a trial, and has only that.
func (j *judging) judgeSenders() {
	sources := j.sources()
	for _, asset := range slices.Sorted(maps.Keys(sources)) {
		for _, s := range sources[asset] {
			if s.Party == (format.Address{}) {
				s.Payouts = s.Payouts.plus(overpaid(sources[asset]))
			}
			if s.Kind == Sender && s.net().Sign() > 0 && len(j.call.Account.AllBanks()) > 0 && !j.fixSurplus(asset, s) {
				j.blameSurplus(asset, s)
			}
		}
	}
}

// fixSurplus reports whether what a sender has put in is an accepted opening position. It can be one only
// if a desk has left with no last answer, since no total has what that desk paid back.
func (j *judging) fixSurplus(asset string, s Source) bool {
	if len(j.Abandoned) == 0 {
		return false
	}
	// The sender's own address will not do, since a member may be the sender.
	place := format.Address(j.net.Digest("repaid sender", func(c *codec.Coder) { s.Party.Code(c) }))
	now := Fixed{place, asset, unhidden(s.net()).Commit()}
	i := slices.IndexFunc(j.openings.Fixed, func(f Fixed) bool { return f.Member == place && f.Asset == asset })
	switch {
	case i >= 0 && j.openings.Fixed[i] == now:
	case j.frees(format.Address{}):
		j.accept(s.creditors...)
	case i >= 0:
		j.Fixed = append(j.Fixed, j.openings.Fixed[i])
		return false
	default:
		return false
	}
	j.Fixed = append(j.Fixed, now)
	return true
}

// blameSurplus finds a fault, unless a member that has not answered, or a desk that no close has accounted for, may have paid the sender back.
func (j *judging) blameSurplus(asset string, s Source) {
	sender := s.Party.String() + ", which is no bank"
	if s.Party == (format.Address{}) {
		sender = "further senders that are no banks"
	}
	unsure := slices.ContainsFunc(j.Abandoned, func(leaver format.Address) bool {
		return !slices.ContainsFunc(j.openings.Fixed, func(f Fixed) bool { return f.Member == leaver })
	})
	for _, member := range s.creditors {
		text := fmt.Sprintf("%s has credited %s of the treasury. %v %s have come in that way", j.name(member), sender, s.net(), asset)
		switch {
		case !j.IsHeard():
			j.Doubts = append(j.Doubts, Doubt{[]format.Address{member}, text + ", and a member that has not answered may have paid them back"})
		case !unsure:
			j.fault(NoBank, asset, []format.Address{member}, "%s", text)
		case j.IsAnswered():
			j.Doubts = append(j.Doubts, Doubt{[]format.Address{member}, text + ", and a desk that left with no last answer may have paid them back"})
		}
	}
}

// overpaid is what senders have got beyond what they are known to have put in. It pays back those that no desk names.
func overpaid(sources []Source) (sum Amount) {
	for _, s := range sources {
		if s.Kind == Sender && s.net().Sign() < 0 {
			sum = sum.minus(s.net())
		}
	}
	return sum
}
