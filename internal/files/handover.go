package files

import (
	"encoding/hex"
	"errors"

	"noterelay.example/noterelay/internal/format"
)

type handoverCard struct {
	Number uint32 `toml:"number"`
	Seat   uint8  `toml:"seat"`
	operatorCard
	Consents []consentCard `toml:"consent,omitempty"`
}

type consentCard struct {
	Seat      uint8         `toml:"seat"`
	Signature signatureText `toml:"signature"`
}

type signatureText format.Signature

func (s signatureText) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

func (s *signatureText) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(s) {
		return errors.New("a signature is 128 hexadecimal digits")
	}
	*s = signatureText(b)
	return nil
}

func cardOf(h format.Handover) handoverCard {
	card := handoverCard{Number: h.Generation, Seat: h.Seat, operatorCard: operatorCard(h.Holder)}
	for _, consent := range h.Consents {
		card.Consents = append(card.Consents, consentCard{consent.Seat, signatureText(consent.Signature)})
	}
	return card
}

func (c handoverCard) handover() format.Handover {
	h := format.Handover{Generation: c.Number, Seat: c.Seat, Holder: format.Operator(c.operatorCard)}
	for _, consent := range c.Consents {
		h.Consents = append(h.Consents, format.Consent{Seat: consent.Seat, Signature: format.Signature(consent.Signature)})
	}
	return h
}

type draftNameCard struct {
	ID   format.Hash `toml:"id"`
	Seat uint8       `toml:"seat"`
}

type signingsCard struct {
	Signed []draftNameCard `toml:"signed,omitempty"`
	Moved  bool            `toml:"moved,omitempty"`
}

func signingsCardOf(s format.Signings) signingsCard {
	card := signingsCard{Moved: s.Moved}
	for _, name := range s.Drafts {
		card.Signed = append(card.Signed, draftNameCard(name))
	}
	return card
}

func (c signingsCard) signings() format.Signings {
	s := format.Signings{Moved: c.Moved}
	for _, name := range c.Signed {
		s.Drafts = append(s.Drafts, format.DraftName(name))
	}
	return s
}

type pledgeCard struct {
	Seat      uint8         `toml:"seat"`
	Round     uint64        `toml:"round"`
	Signature signatureText `toml:"signature"`
	signingsCard
}

type draftCard struct {
	handoverCard
	Pledges []pledgeCard `toml:"pledge,omitempty"`
}

// A recordCard is a handover's file with more settings. So an earlier release, which would not keep a pledge, refuses it.
type recordCard struct {
	Round   uint64      `toml:"round,omitempty"`
	Pledged format.Hash `toml:"pledged,omitempty"`
	Wavered bool        `toml:"wavered,omitempty"`
	Steps   uint64      `toml:"steps,omitempty"`
	handoverCard
	signingsCard
}

// readHandoverInto fills in a file's card, of which handover is a part.
func readHandoverInto(path string, card any, handover *handoverCard) error {
	s, err := readTOML(path, card)
	if err == nil && handover.Number == 0 {
		err = s.blame("", errors.New("the handover has no number"))
	}
	if err == nil {
		err = handover.check(s)
	}
	return err
}

// ReadHandover reads a handover, which may lack signatures.
func ReadHandover(path string) (format.Draft, error) {
	var card draftCard
	err := readHandoverInto(path, &card, &card.handoverCard)
	d := format.Draft{Handover: card.handover()}
	for _, p := range card.Pledges {
		d.Pledges = append(d.Pledges, format.Pledge{Seat: p.Seat, Round: p.Round, Signings: p.signings(), Signature: format.Signature(p.Signature)})
	}
	return d, err
}

// WriteHandover writes or replaces a handover.
func WriteHandover(path string, d format.Draft) error {
	card := draftCard{handoverCard: cardOf(d.Handover)}
	for _, p := range d.Pledges {
		card.Pledges = append(card.Pledges, pledgeCard{p.Seat, p.Round, signatureText(p.Signature), signingsCardOf(p.Signings)})
	}
	return writeTOML(path, "A noterelay handover, which gives one operator's seat to a new key. It holds no secret.", card)
}

// ReadSigningRecord reads what an operator has signed and pledged.
func ReadSigningRecord(path string) (format.SigningRecord, error) {
	var card recordCard
	err := readHandoverInto(path, &card, &card.handoverCard)
	return format.SigningRecord{Last: card.handover(), Signings: card.signings(), Round: card.Round, Pledged: card.Pledged, Wavered: card.Wavered, Steps: card.Steps}, err
}

// WriteSigningRecord writes or replaces that.
func WriteSigningRecord(path string, r format.SigningRecord) error {
	card := recordCard{r.Round, r.Pledged, r.Wavered, r.Steps, cardOf(r.Last), signingsCardOf(r.Signings)}
	return writeTOML(path, "The handovers that this operator has signed. Back it up with the key, and never edit it.", card)
}
