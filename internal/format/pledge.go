package format

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

// A consent cannot be taken back, so operators that have signed rival drafts need proof that those are lost before
// they sign another. They get it as in Paxos, with the draft's file as the message. Each pledges itself to the draft in
// a round: it lists all that it has signed, and signs no other draft until it has pledged itself to a higher
// round, or to a higher id in the same one. If the pledges leave no rival a majority, their makers may sign.
//
// Suppose that two drafts passed. If no signature rested on pledges, MayFollow was broken. Otherwise take the highest
// round and id that any of theirs rested on: its pledges showed that the other draft could not pass below that.
// Only signers read pledges, so a finished handover has none.

// maxRoundsAhead bounds how far one draft raises a signer's round, so that a leaked key cannot use the rounds up.
const maxRoundsAhead = 1 << 10

// A DraftName is what a pledge says of a draft.
type DraftName struct {
	ID   Hash
	Seat uint8
}

// Signings is the drafts of one generation that an operator has signed.
type Signings struct {
	Drafts []DraftName // in the order of signing
	// Moved says that it may have left drafts with higher ids for the first, under a release that did not record those.
	Moved bool
}

// mayInclude reports whether the operator may have signed a draft.
func (s *Signings) mayInclude(draft DraftName) bool {
	return slices.Contains(s.Drafts, draft) || s.Moved && bytes.Compare(draft.ID[:], s.Drafts[0].ID[:]) > 0
}

// A Pledge is one operator's word to a draft's other signers.
type Pledge struct {
	Seat  uint8
	Round uint64
	Signings
	Signature Signature
}

func (p *Pledge) digest(net *Network, draft Hash) Hash {
	return net.Digest("handover pledge", func(c *codec.Coder) {
		draft.Code(c)
		codec.Uint(c, &p.Round)
		c.Bool(&p.Moved)
		codec.Each(c, &p.Drafts, len(p.Drafts), func(c *codec.Coder, name *DraftName) {
			name.ID.Code(c)
			codec.Uint(c, &name.Seat)
		})
	})
}

// A Draft is a handover on its way round the signers.
type Draft struct {
	Handover
	Pledges []Pledge
}

// Check is CheckDraft, and checks the pledges too. The seat's own key may have leaked, so its word does not count.
func (d *Draft) Check(net *Network) error {
	if err := d.CheckDraft(net); err != nil {
		return err
	}
	id, seen := d.ID(net), map[uint8]bool{d.Seat: true}
	for _, p := range d.Pledges {
		if seen[p.Seat] || int(p.Seat) >= len(net.Operators) || len(p.Drafts) == 0 ||
			!net.Verify(net.Seat(int(p.Seat)).Key, p.digest(net, id), p.Signature) {
			return fmt.Errorf("operator %d's pledge to the handover does not hold", p.Seat)
		}
		seen[p.Seat] = true
	}
	return nil
}

// rivalsAreLost reports whether the pledges, which are of one round, leave no other draft a majority.
func (d *Draft) rivalsAreLost(net *Network, id Hash) bool {
	// The first stands for any draft that no pledge lists: it has the highest id, and anyone may sign it.
	rivals := []DraftName{{Hash(bytes.Repeat([]byte{0xff}, len(id))), MaxOperators}}
	for _, p := range d.Pledges {
		rivals = append(rivals, p.Drafts...)
	}
	return !slices.ContainsFunc(rivals, func(rival DraftName) bool {
		signers := 0
		for seat := range uint8(len(net.Operators)) {
			i := slices.IndexFunc(d.Pledges, func(p Pledge) bool { return p.Seat == seat })
			if seat != rival.Seat && (i < 0 || d.Pledges[i].mayInclude(rival)) {
				signers++
			}
		}
		return rival.ID != id && signers >= net.Majority()
	})
}

// A SigningRecord is what an operator must remember of the drafts that it has met. The zero one has met none.
type SigningRecord struct {
	Last Handover // that it signed, as it was then
	Signings
	Round   uint64 // of its last pledge, or 0
	Pledged Hash   // the draft of that pledge
	Wavered bool   // it has pledged itself to another draft too
	Steps   uint64 // how often the rest has changed, which tells an old copy from the newest
}

// Consider adds to a draft that has passed Check the operator's consent if that is safe, and its pledge if
// one is needed. It reports whether it consented. The caller must save r before it lets the draft out.
func (r *SigningRecord) Consider(net *Network, key Key, d *Draft) bool {
	if r.Last.Generation > d.Generation {
		return false
	}
	if r.Last.Generation < d.Generation {
		*r = SigningRecord{}
	} else if len(r.Drafts) == 0 {
		r.listLast(net, key)
	}
	name := DraftName{d.ID(net), d.Seat}
	signed, was := slices.Contains(r.Drafts, name), *r
	free := r.Round == 0 || r.Pledged == name.ID && !r.Wavered
	consents := signed || free && d.MayFollow(net, &r.Last)
	if !consents || signed && len(d.Pledges) > 0 {
		r.pledge(net, key, d)
		consents = consents || d.rivalsAreLost(net, name.ID)
	}
	if consents && !signed {
		r.Last, r.Drafts = d.Handover, append(slices.Clip(r.Drafts), name)
	}
	if r.Steps == 0 || len(r.Drafts) != len(was.Drafts) || r.Round != was.Round || r.Pledged != was.Pledged {
		r.Steps++
	}
	if consents {
		d.Sign(net, key)
	}
	if len(d.Consents) >= net.Majority() {
		d.Pledges = nil
	}
	return consents
}

// listLast fills in a record of an earlier release, which holds only the last draft.
func (r *SigningRecord) listLast(net *Network, key Key) {
	own := uint8(net.OperatorOf(key.Address()))
	others := slices.DeleteFunc(slices.Clone(r.Last.Consents), func(s Consent) bool { return s.Seat == own })
	r.Signings = Signings{[]DraftName{{r.Last.ID(net), r.Last.Seat}}, len(others) >= len(net.Operators)-net.Majority()}
}

// pledge joins the draft's round, or begins a higher one if the operator is past that. Only that round's pledges stay.
func (r *SigningRecord) pledge(net *Network, key Key, d *Draft) {
	id, round := d.ID(net), max(r.Round, 1)
	if bytes.Compare(id[:], r.Pledged[:]) < 0 {
		round++
	}
	for _, p := range d.Pledges {
		round = max(round, min(p.Round, r.Round+maxRoundsAhead))
	}
	r.Wavered = r.Wavered || r.Round > 0 && r.Pledged != id
	r.Round, r.Pledged = round, id
	own := Pledge{Seat: uint8(net.OperatorOf(key.Address())), Round: round, Signings: r.Signings}
	own.Signature = net.Sign(key, own.digest(net, id))
	others := slices.DeleteFunc(slices.Clone(d.Pledges), func(p Pledge) bool { return p.Seat == own.Seat || p.Round != round })
	d.Pledges = append(others, own)
	slices.SortFunc(d.Pledges, func(a, b Pledge) int { return cmp.Compare(a.Seat, b.Seat) })
}
