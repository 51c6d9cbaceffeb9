package format

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

// Limits of handovers.
const (
	MaxHandovers     = 1024    // in a network's life
	maxHandoverBytes = 3 << 10 // so that one fits in a Hello
)

// A Handover gives one seat to a new key. The founders are generation 0, and each handover begins the next.
//
// A majority must consent, not counting the seat itself, with their keys of the generation before.
// Any two majorities share an operator, and that one keeps a SigningRecord. So a generation has one handover.
type Handover struct {
	Generation uint32
	Seat       uint8
	Holder     Operator
	Consents   []Consent // in the order of their seats
}

// A Consent is one operator's signature of a Handover.
type Consent struct {
	Seat      uint8
	Signature Signature
}

// Code implements codec.Value.
func (s *Consent) Code(c *codec.Coder) {
	codec.Uint(c, &s.Seat)
	s.Signature.Code(c)
}

func (h *Handover) codeTerms(c *codec.Coder) {
	text := func(c *codec.Coder, s *string) { c.Text(s, maxHandoverBytes) }
	codec.Uint(c, &h.Generation)
	codec.Uint(c, &h.Seat)
	text(c, &h.Holder.Name)
	h.Holder.Key.Code(c)
	codec.Each(c, &h.Holder.Seeds, maxHandoverBytes, text)
	codec.Each(c, &h.Holder.Web, maxHandoverBytes, text)
}

// Code implements codec.Value.
func (h *Handover) Code(c *codec.Coder) {
	h.codeTerms(c)
	codec.List(c, &h.Consents, MaxOperators)
}

// ID is what the consents sign.
func (h *Handover) ID(net *Network) Hash { return net.Digest("handover", h.codeTerms) }

// Sign adds an operator's consent. The caller must make sure, with a SigningRecord, that no rival can pass.
func (h *Handover) Sign(net *Network, key Key) {
	own := Consent{uint8(net.OperatorOf(key.Address())), net.Sign(key, h.ID(net))}
	others := slices.DeleteFunc(slices.Clone(h.Consents), func(s Consent) bool { return s.Seat == own.Seat })
	h.Consents = append(others, own)
	slices.SortFunc(h.Consents, func(a, b Consent) int { return cmp.Compare(a.Seat, b.Seat) })
}

// CheckDraft checks that h could be the network's next handover, and that the consents so far hold.
func (h *Handover) CheckDraft(net *Network) error { return h.checkDraft(net, net.roster()) }

func (h *Handover) checkDraft(net *Network, r *roster) error {
	const consentBytes = 1 + len(Signature{})
	switch next := len(r.handovers) + 1; {
	case int(h.Generation) != next:
		return fmt.Errorf("the handover is number %d, and the network's next is number %d", h.Generation, next)
	case next > MaxHandovers:
		return fmt.Errorf("a network can have %d handovers", MaxHandovers)
	case int(h.Seat) >= len(net.Operators):
		return fmt.Errorf("the network has no seat %d", h.Seat)
	case len(net.Operators) <= net.Majority():
		return errors.New("a handover needs a majority without the seat itself, and so a network of at least three operators")
	case r.seatOf(h.Holder.Key) >= 0:
		return errors.New("the key has held a seat before, and a handover needs a new one")
	case len(codec.Write(nil, h.codeTerms))+len(net.Operators)*consentBytes > maxHandoverBytes:
		return errors.New("the new holder's name and addresses are too long")
	}
	id := h.ID(net)
	for i, consent := range h.Consents {
		if consent.Seat == h.Seat {
			return errors.New("a seat has no say in its own handover")
		}
		if int(consent.Seat) >= len(net.Operators) || i > 0 && consent.Seat <= h.Consents[i-1].Seat {
			return errors.New("the handover's signers are unknown, repeated or out of order")
		}
		if !net.Verify(r.present(int(consent.Seat)).Key, id, consent.Signature) {
			return fmt.Errorf("operator %d's signature of the handover does not hold", consent.Seat)
		}
	}
	return nil
}

// MayFollow reports whether an operator that last signed earlier may sign h without pledges. h has passed CheckDraft.
//
// Normally it signs one draft of a generation. That alone would leave two drafts with two signatures
// each stuck for ever. So it may move on to a draft with a lower id, once that has so many signatures
// that too few operators are left for its own. Those signers never move to a higher id. If one of them
// did sign the earlier draft before, then it left by this same rule, so that draft was already lost.
func (h *Handover) MayFollow(net *Network, earlier *Handover) bool {
	if earlier.Generation != h.Generation {
		return earlier.Generation < h.Generation
	}
	id, earlierID := h.ID(net), earlier.ID(net)
	left := len(net.Operators) - 1
	for _, consent := range h.Consents {
		if consent.Seat != earlier.Seat {
			left--
		}
	}
	return id == earlierID || bytes.Compare(id[:], earlierID[:]) < 0 && left < net.Majority()
}

// Handovers is some of a network's handovers, in order.
type Handovers []Handover

// Code implements codec.Value.
func (l *Handovers) Code(c *codec.Coder) { codec.List(c, (*[]Handover)(l), MaxHandovers) }
