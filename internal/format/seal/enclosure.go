package seal

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// An enclosure is a memo that passes tellers. Its payer signs it and seals it to the payee, for one payment,
// so a teller can drop it, but can neither read it nor move it to another payment.
//
// It has the same bytes on every device, so that a repeat has the same terms. Its salt is a keyed digest of the
// memo, so two memos never share a key, and the payer can open it again without knowing the memo.

const (
	enclosureSalt = 16
	enclosureHead = enclosureSalt + encBytes
)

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

func keyedDigest(net *format.Network, purpose string, key format.Key, info format.Hash, rest []byte) format.Hash {
	seed := key.Seed()
	return net.Digest(purpose, func(c *codec.Coder) {
		c.Fixed(seed[:])
		info.Code(c)
		c.Fixed(rest)
	})
}

// Enclose seals the memo of payer's payment p. An empty memo needs no enclosure.
func Enclose(net *format.Network, payer format.Key, p slip.Payment, memo []byte) ([]byte, error) {
	if len(memo) == 0 {
		return nil, nil
	}
	info := enclosureInfo(net, p)
	salt := keyedDigest(net, "enclosure salt", payer, info, memo)
	enc, sealer, err := setup(keyedDigest(net, "enclosure secret", payer, info, salt[:enclosureSalt]), p.Payee, info)
	if err != nil {
		return nil, err
	}
	signature := net.Sign(payer, enclosureDigest(net, info, memo))
	return sealer.seal(append(salt[:enclosureSalt], enc...), append(signature[:], memo...)), nil
}

// OpenEnclosure returns the memo of a payment to this key.
func (o *Opener) OpenEnclosure(p slip.Payment, enclosure []byte) ([]byte, error) {
	return o.decryptEnclosure(p, enclosure).verify(o.net)
}

// An Enclosed is a payment and its enclosure.
type Enclosed struct {
	slip.Payment
	Enclosure []byte
}

// OpenEnclosures is OpenEnclosure for many, whose signatures it checks together. One that does not open has a nil memo.
func (o *Opener) OpenEnclosures(all []Enclosed) [][]byte {
	unchecked, signatures := make([]signedMemo, len(all)), make([]format.Signed, 0, len(all))
	for i, e := range all {
		unchecked[i] = o.decryptEnclosure(e.Payment, e.Enclosure)
		if unchecked[i].memo != nil {
			signatures = append(signatures, unchecked[i].Signed)
		}
	}
	memos, good := make([][]byte, len(all)), len(signatures) > 2 && o.net.VerifyAll(signatures)
	for i, m := range unchecked {
		memos[i] = m.memo
		if !good {
			memos[i], _ = m.verify(o.net)
		}
	}
	return memos
}

// OpenOwnEnclosure returns the memo of a payment that payer made.
func OpenOwnEnclosure(net *format.Network, payer format.Key, p slip.Payment, enclosure []byte) ([]byte, error) {
	return decryptEnclosure(net, p, enclosure, func(info format.Hash) (*box, bool) {
		_, opener, err := setup(keyedDigest(net, "enclosure secret", payer, info, enclosure[:enclosureSalt]), p.Payee, info)
		return opener, err == nil
	}).verify(net)
}

// A signedMemo is what an enclosure holds, or why it holds nothing. It is zero for an empty one.
type signedMemo struct {
	memo []byte
	format.Signed
	err error
}

func (m signedMemo) verify(net *format.Network) ([]byte, error) {
	if m.memo != nil && !net.Verify(m.By, m.Digest, m.Signature) {
		return nil, errForged
	}
	return m.memo, m.err
}

func (o *Opener) decryptEnclosure(p slip.Payment, enclosure []byte) signedMemo {
	return decryptEnclosure(o.net, p, enclosure, func(info format.Hash) (*box, bool) {
		return recipientBox(o.key, [encBytes]byte(enclosure[enclosureSalt:]), info[:])
	})
}

func decryptEnclosure(net *format.Network, p slip.Payment, enclosure []byte, boxOf func(info format.Hash) (*box, bool)) signedMemo {
	if len(enclosure) == 0 {
		return signedMemo{}
	}
	if len(enclosure) < enclosureHead {
		return signedMemo{err: errUnreadable}
	}
	info := enclosureInfo(net, p)
	opener, ok := boxOf(info)
	if !ok {
		return signedMemo{err: errUnreadable}
	}
	plain, err := opener.open(enclosure[enclosureHead:])
	if err != nil {
		return signedMemo{err: errUnreadable}
	}
	var signature format.Signature
	memo := plain[copy(signature[:], plain):]
	if len(memo) == 0 {
		return signedMemo{err: errMalformed}
	}
	return signedMemo{memo: memo, Signed: format.Signed{By: p.Payer, Digest: enclosureDigest(net, info, memo), Signature: signature}}
}
