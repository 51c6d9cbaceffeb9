package door

import (
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// ErrBadCard reports a card that has expired, or that the operator's present key has not signed.
var ErrBadCard = errors.New("the node's card does not hold")

// A Card is an operator's word that a key is that of one of its doors.
type Card struct {
	Operator  uint8
	Since     uint32 // the generation with which the signing key got its seat
	Key       [32]byte
	Expires   format.Expiry
	Signature format.Signature
}

// SignCard returns the card for a door's key. The signer must hold a seat.
func SignCard(net *format.Network, signer format.Key, public [32]byte, now time.Time) Card {
	seat := net.OperatorOf(signer.Address())
	card := Card{Operator: uint8(seat), Since: net.Tenure(seat).Since, Key: public, Expires: format.ExpiryAt(now.Add(KeyLife))}
	card.Signature = net.Sign(signer, card.digest(net))
	return card
}

func (k *Card) codeTerms(c *codec.Coder) {
	codec.Uint(c, &k.Operator)
	codec.Uint(c, &k.Since)
	c.Fixed(k.Key[:])
	codec.Uint(c, &k.Expires)
}

func (k *Card) digest(net *format.Network) format.Hash { return net.Digest("card", k.codeTerms) }

// Code implements codec.Value.
func (k *Card) Code(c *codec.Coder) {
	k.codeTerms(c)
	k.Signature.Code(c)
}

// Lasts reports whether a card that was verified once still speaks for the holder of a seat.
func (k *Card) Lasts(holder *format.Tenure, now time.Time) bool {
	return k.Since == holder.Since && now.Before(k.Expires.Time())
}

// Verify checks that the holder of this operator's seat has signed the card, and that it lasts.
func (k *Card) Verify(net *format.Network, operator int, holder *format.Tenure, now time.Time) error {
	if int(k.Operator) != operator || !k.Lasts(holder, now) || !net.Verify(holder.Key, k.digest(net), k.Signature) {
		return ErrBadCard
	}
	return nil
}
