package books

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/books/pedersen"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A recovery can lose a note and keep its debit. The two members' books then differ by that amount for good.
// A call can have them show the difference, and nothing more: both hide the same random amount, and give the rest in the clear.

// A Loss is money that left one of two members, and has not reached the other. See also IsAtBank.
type Loss struct {
	Members [2]format.Address `json:"members,omitzero"` // the lower first
	Asset   string            `json:"asset"`
	Amount  Amount            `json:"amount"`
}

// Code implements codec.Value.
func (l *Loss) Code(c *codec.Coder) {
	l.Members[0].Code(c)
	l.Members[1].Code(c)
	codeAsset(c, &l.Asset)
	l.Amount.Code(c)
}

func compareLosses(a, b Loss) int {
	return cmp.Or(a.Members[0].Compare(b.Members[0]), a.Members[1].Compare(b.Members[1]), strings.Compare(a.Asset, b.Asset))
}

func (s side) loss(asset string, amount Amount) Loss {
	if !isLower(s.member, s.party) {
		s = s.other()
	}
	return Loss{[2]format.Address{s.member, s.party}, asset, amount}
}

// CodeLosses codes a list of them, in order.
func CodeLosses(c *codec.Coder, losses *[]Loss) {
	codec.List(c, losses, maxLines)
	isUnordered := func(l Loss) bool { return !l.IsAtBank() && !isLower(l.Members[0], l.Members[1]) }
	if c.Decoding() && (!ascends(*losses, compareLosses) || slices.ContainsFunc(*losses, isUnordered)) {
		c.Fail(errors.New("the losses are out of order"))
	}
}

// codeTime codes a call's time. Any losses come first, behind a time that no call has, so that a call with none keeps its digest.
func (k *Call) codeTime(c *codec.Coder) {
	const lossesFollow = slip.Time(math.MaxUint64)
	first := k.Time
	if len(k.Losses) > 0 {
		first = lossesFollow
	}
	codec.Uint(c, &first)
	if first == lossesFollow {
		CodeLosses(c, &k.Losses)
		codec.Uint(c, &k.Time)
	} else if c.Decoding() {
		k.Time, k.Losses = first, nil
	}
	if first == lossesFollow && len(k.Losses) == 0 {
		c.Fail(errors.New("a call announces losses, and has none"))
	}
}

// findLoss returns the place that a pair's loss in an asset has, or would have.
func findLoss(losses []Loss, s side, asset string) (int, bool) {
	return slices.BinarySearchFunc(losses, s.loss(asset, Amount{}), compareLosses)
}

// measures reports whether the call has a loss of two members, in any asset.
func (k *Call) measures(s side) bool {
	i, _ := findLoss(k.Losses, s, "")
	return i < len(k.Losses) && k.Losses[i].Members == s.loss("", Amount{}).Members
}

// WithMissing returns the call that measures what a verdict on this one misses, and with accept writes off what that has measured.
// It is nil if this call does so already.
func (k *Call) WithMissing(missing []Loss, accept bool) *Call {
	next, changed := *k, false
	next.Losses = slices.Clone(k.Losses)
	for _, l := range missing {
		i, listed := slices.BinarySearchFunc(next.Losses, l, compareLosses)
		switch {
		case listed && accept:
			next.Losses[i], changed = l, true
		case !listed && (accept || l.Amount.Sign() == 0): // a leaver's is measured already
			next.Losses, changed = slices.Insert(next.Losses, i, l), true
		}
	}
	if !changed {
		return nil
	}
	return &next
}

// padBytes hides any true sum, and leaves room for it in an Amount.
const padBytes = amountBytes - 1

// padLosses moves all but a shared random amount of each measured gain into a line.
func (h hiding) padLosses(losses []Loss, figures map[string]*Figures) {
	for _, l := range losses {
		place := slices.Index(l.Members[:], h.Member)
		if place < 0 {
			continue
		}
		peer := l.Members[1-place]
		secret, answers := h.pairs[peer]
		if !answers {
			continue
		}
		random := pedersen.Hash([]byte("loss pad"), secret[:], []byte(l.Asset), h.Call[:])
		pad := Amount{new(big.Int).SetBytes(random[:padBytes])}
		if place == 1 {
			pad = Amount{}.minus(pad)
		}
		f := cmp.Or(figures[l.Asset], &Figures{Gains: map[format.Address]Amount{}})
		f.enter(Line{Party: peer, Member: true, In: f.Gains[peer].minus(pad)})
		figures[l.Asset], f.Gains[peer] = f, pad
		if i, found := slices.BinarySearchFunc(h.Counts, peer, func(n Count, a format.Address) int { return n.Party.Compare(a) }); !found {
			h.Counts = slices.Insert(h.Counts, i, Count{Party: peer})
		}
	}
}

// missUnmeasured lists the assets in which the nets of two members differ, and whose loss the call does not measure.
// If none does, it lists the first: a teller may have rebooked all of an offer whose note is lost.
func (j *judging) missUnmeasured(s side, ours, theirs map[string]pedersen.Commitment) {
	assets := slices.Concat(slices.Collect(maps.Keys(ours)), slices.Collect(maps.Keys(theirs)))
	slices.Sort(assets)
	for i, asset := range slices.Compact(assets) {
		differs := ours[asset] != theirs[asset] || i == 0 && maps.Equal(ours, theirs)
		if _, listed := findLoss(j.call.Losses, s, asset); !listed && differs {
			j.Missing = append(j.Missing, s.loss(asset, Amount{}))
		}
	}
}

// writesOff reports whether the call accepts so large a loss. If it is smaller, a note has come after all, and no later close accepts more.
func (j *judging) writesOff(s side, asset string, lost Amount) bool {
	i, listed := findLoss(j.Accepts, s, asset)
	if !listed || lost.Sign() < 0 || j.Accepts[i].Amount.minus(lost).Sign() < 0 {
		return false
	}
	j.Accepts[i].Amount = lost
	if lost.Sign() > 0 {
		j.Losses = append(j.Losses, j.Accepts[i])
	}
	return true
}
