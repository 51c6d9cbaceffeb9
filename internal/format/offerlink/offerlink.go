// Package offerlink encodes the link by which a taker finds an offer.
//
// A link has no signature, and its price may be old. The take names both assets and the least that it gets, and the teller holds it to those.
package offerlink

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

const (
	prefix     = "nroffer1."
	maxLink    = 4096
	checkBytes = 4
)

// A Link names an offer, with its terms as they were. Its Amount is the most that one take could get then.
type Link struct {
	Treasury format.Hash
	Maker    format.Address
	slip.Offer
}

// Code implements codec.Value.
func (l *Link) Code(c *codec.Coder) {
	l.Treasury.Code(c)
	l.Maker.Code(c)
	l.Offer.Code(c)
}

func withCheck(body []byte) []byte {
	check := sha256.Sum256(body)
	return append(body, check[:checkBytes]...)
}

func (l *Link) String() string {
	return prefix + base64.RawURLEncoding.EncodeToString(withCheck(codec.Encode(l)))
}

// In opens the offer in a wallet page. It is in the fragment, which no server sees. With no page it is String.
func (l *Link) In(page string) string { return strings.TrimPrefix(page+"#"+l.String(), "#") }

var errNoLink = errors.New("this is not the link of an offer, or not all of one: copy the whole link again")

// Is reports a text that is meant for a link, whole or not.
func Is(text string) bool { return strings.Contains(text, prefix) }

// Parse reads what String or In has made.
func Parse(text string) (*Link, error) {
	if len(text) > maxLink {
		return nil, errNoLink
	}
	text = strings.TrimSpace(text[strings.LastIndexByte(text, '#')+1:])
	raw, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(text, prefix))
	l := new(Link)
	if err != nil || codec.Decode(raw[:max(len(raw)-checkBytes, 0)], l) != nil || l.String() != text || seal.CheckAddress(l.Maker) != nil {
		return nil, errNoLink
	}
	return l, nil
}
