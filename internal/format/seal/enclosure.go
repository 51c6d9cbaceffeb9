package seal

import (
	"cmp"
	"crypto/subtle"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// An enclosure is a memo that passes tellers. Its payer signs it and seals it to the payee, for one payment,
// so a teller can drop it, but can neither read it nor move it to another payment.
//
// It has the same bytes on every device, so that a repeat has the same terms. Its salt is a keyed digest of the
// memo, so two memos never share a key, and the payer can open it again without knowing the memo.

const enclosureHead = saltBytes + encBytes

func enclosureInfo(net *format.Network, p slip.Payment) format.Hash {
	return net.Digest("enclosure info", p.Code)
}

// enclosureDigest has a purpose of its own, or a payee could pass the signature off as a note's.
func enclosureDigest(net *format.Network, info format.Hash, memo []byte) format.Hash {
	return net.Digest("enclosure", func(c *codec.Coder) {
		info.Code(c)
		c.Fixed(memo)
	})
}

func (s *Sealer) enclosureSalt(info format.Hash, memo []byte) []byte {
	seed := s.key.Seed()
	digest := s.net.Digest("enclosure salt", func(c *codec.Coder) {
		c.Fixed(seed[:])
		info.Code(c)
		c.Fixed(memo)
	})
	return digest[:saltBytes]
}

// Enclose seals the memo of the key's payment p. An empty memo needs no enclosure.
func (s *Sealer) Enclose(p slip.Payment, memo []byte) ([]byte, error) {
	if len(memo) == 0 {
		return nil, nil
	}
	s = cmp.Or(s.first, s)
	l, err := s.line(lineName{to: p.Payee})
	if err != nil {
		return nil, err
	}
	info := enclosureInfo(s.net, p)
	salt, signature := s.enclosureSalt(info, memo), s.net.Sign(s.key, enclosureDigest(s.net, info, memo))
	return l.keys.key(salt, info).box().seal(slices.Concat(salt, l.enc[:]), slices.Concat(signature[:], memo)), nil
}

// OpenOwnEnclosure returns the memo of a payment that the key has made. Only the key can make its salt, so that stands for the signature.
func (s *Sealer) OpenOwnEnclosure(p slip.Payment, enclosure []byte) ([]byte, error) {
	s = cmp.Or(s.first, s)
	memo, _, err := decryptEnclosure(s.net, p, enclosure, func([encBytes]byte) (exporter, bool) {
		l, err := s.line(lineName{to: p.Payee})
		return l.keys, err == nil
	})
	if memo != nil && subtle.ConstantTimeCompare(enclosure[:saltBytes], s.enclosureSalt(enclosureInfo(s.net, p), memo)) == 0 {
		return nil, errForged
	}
	return memo, err
}

// OpenEnclosure returns the memo of a payment to this key.
func (o *Opener) OpenEnclosure(p slip.Payment, enclosure []byte) ([]byte, error) {
	memo, signed, err := decryptEnclosure(o.net, p, enclosure, cmp.Or(o.first, o).line)
	if forged(o.net, []format.Signed{signed}) != nil {
		return nil, errForged
	}
	return memo, err
}

// An Enclosed is a payment and its enclosure.
type Enclosed struct {
	slip.Payment
	Enclosure []byte
}

// OpenEnclosures is OpenEnclosure for many, whose signatures it checks together. One that does not open has a nil memo.
func (o *Opener) OpenEnclosures(all []Enclosed) [][]byte {
	memos, signatures := make([][]byte, len(all)), make([]format.Signed, len(all))
	for i, e := range all {
		memos[i], signatures[i], _ = decryptEnclosure(o.net, e.Payment, e.Enclosure, cmp.Or(o.first, o).line)
	}
	for _, i := range forged(o.net, signatures) {
		memos[i] = nil
	}
	return memos
}

// decryptEnclosure returns the memo, and the signature that must hold for it. An empty enclosure has neither.
func decryptEnclosure(net *format.Network, p slip.Payment, enclosure []byte, line func([encBytes]byte) (exporter, bool)) ([]byte, format.Signed, error) {
	if len(enclosure) == 0 {
		return nil, format.Signed{}, nil
	}
	if len(enclosure) < enclosureHead {
		return nil, format.Signed{}, errUnreadable
	}
	keys, ok := line([encBytes]byte(enclosure[saltBytes:]))
	info := enclosureInfo(net, p)
	plain, err := keys.key(enclosure[:saltBytes], info).box().open(enclosure[enclosureHead:])
	if !ok || err != nil {
		return nil, format.Signed{}, errUnreadable
	}
	var signature format.Signature
	memo := plain[copy(signature[:], plain):]
	if len(memo) == 0 {
		return nil, format.Signed{}, errMalformed
	}
	return memo, format.Signed{By: p.Payer, Digest: enclosureDigest(net, info, memo), Signature: signature}, nil
}
