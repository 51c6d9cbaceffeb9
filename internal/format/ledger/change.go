package ledger

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Payout records in a change that an idempotency key was paid, so that no later writer pays it again.
type Payout struct {
	Key   [16]byte // the start of a digest of the idempotency key
	Terms [16]byte // and of the payment
	Note  format.NoteID
}

// Code implements codec.Value.
func (p *Payout) Code(c *codec.Coder) {
	c.Fixed(p.Key[:])
	c.Fixed(p.Terms[:])
	p.Note.Code(c)
}

type payoutList []Payout

func (l *payoutList) Code(c *codec.Coder) {
	codec.List(c, (*[]Payout)(l), format.MaxOutputs)
	if len(*l) == 0 {
		c.Fail(errors.New("an empty list of payouts must be left out"))
	}
}

func encodeChange(entries Balances, payouts payoutList) []byte {
	plain := codec.Encode(&entries)
	if len(payouts) > 0 {
		plain = append(plain, codec.Encode(&payouts)...)
	}
	return plain
}

func decodeChange(plain []byte) (entries Balances, payouts payoutList, err error) {
	rest, err := codec.DecodePrefix(plain, &entries)
	if err == nil && len(rest) > 0 {
		err = codec.Decode(rest, &payouts)
	}
	return entries, payouts, err
}

// OpenChange checks the change of the transition with header h, and decrypts it.
func OpenChange(net *format.Network, key format.Key, h *format.Header, change []byte) (entries Balances, payouts []Payout, err error) {
	if format.ChangeHash(net, change) != h.ChangeHash || len(change) < changeSaltBytes {
		return nil, nil, fmt.Errorf("transition %d has no state change that matches its header", h.Number)
	}
	aead, nonce := changeCipher(net, key, change[:changeSaltBytes])
	plain, err := aead.Open(nil, nonce, change[changeSaltBytes:], nil)
	if err == nil {
		entries, payouts, err = decodeChange(plain)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the state change of transition %d cannot be read: %w", h.Number, err)
	}
	return entries, payouts, nil
}
