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

// ReadHandover reads a handover, which may lack signatures.
func ReadHandover(path string) (format.Handover, error) {
	var card handoverCard
	s, err := readTOML(path, &card)
	if err == nil && card.Number == 0 {
		err = s.blame("", errors.New("the handover has no number"))
	}
	if err == nil {
		err = card.check(s)
	}
	return card.handover(), err
}

// WriteHandover writes or replaces a handover.
func WriteHandover(path string, h format.Handover) error {
	return writeTOML(path, "A noterelay handover, which gives one operator's seat to a new key. It holds no secret.", cardOf(h))
}
