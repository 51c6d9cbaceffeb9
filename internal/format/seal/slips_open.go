package seal

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// An OpenedSlip is a note's slip and its signer, or why it has none.
type OpenedSlip struct {
	From format.Address
	Slip slip.Slip
	Err  error
}

// OpenSlips opens notes for which IsSlip holds. Those of one bundle cost little more than one, so give it neighbours together.
func (o *Opener) OpenSlips(notes []*format.Note) []OpenedSlip {
	opened, signatures := make([]OpenedSlip, len(notes)), make([]format.Signed, len(notes))
	for i, note := range notes {
		opened[i].Slip, signatures[i], opened[i].Err = o.openSlip(note)
		opened[i].From = signatures[i].By
	}
	for _, i := range forged(o.net, signatures) {
		opened[i] = OpenedSlip{Err: errForged}
	}
	return opened
}

// openSlip checks all but the signature, which it returns.
func (o *Opener) openSlip(note *format.Note) (slip.Slip, format.Signed, error) {
	if !IsSlip(note) {
		return nil, format.Signed{}, errUnreadable
	}
	keys, ok := o.line((*slipHead)(note.Sealed).enc())
	if !ok {
		return nil, format.Signed{}, errUnreadable
	}
	s, signed, err := decryptSlip(o.net, keys, note)
	if err == nil && (o.isUnusable(signed.By) || slices.ContainsFunc(slip.Named(s), o.isUnusable)) {
		return nil, format.Signed{}, errMalformed
	}
	return s, signed, err
}

func (o *Opener) isUnusable(a format.Address) bool {
	if a == o.self {
		return false
	}
	usable, known := o.usable.get(a)
	if !known {
		usable = CheckAddress(a) == nil
		o.usable.put(a, usable)
	}
	return !usable
}

// forged returns the places of the signatures that do not hold, passing over those that are zero.
// It checks equal neighbours only once, and all together if that is quicker.
func forged(net *format.Network, signatures []format.Signed) (places []int) {
	if len(signatures) >= leastBatch {
		distinct := slices.Compact(slices.DeleteFunc(slices.Clone(signatures), func(s format.Signed) bool { return s == format.Signed{} }))
		if len(distinct) >= leastBatch && net.VerifyAll(distinct) {
			return nil
		}
	}
	var last format.Signed
	var holds bool
	for i, s := range signatures {
		if s == (format.Signed{}) {
			continue
		}
		if s != last {
			last, holds = s, net.Verify(s.By, s.Digest, s.Signature)
		}
		if !holds {
			places = append(places, i)
		}
	}
	return places
}

// leastBatch is how many signatures it takes for checking them together to be quicker.
const leastBatch = 3

// decryptSlip returns a note's slip, and the signature that must hold for it.
func decryptSlip(net *format.Network, keys exporter, note *format.Note) (slip.Slip, format.Signed, error) {
	under := coverOf(net, keys, slipHead(note.Sealed), note)
	encoded, err := under.key.box().open(note.Sealed[len(under.head):])
	if err != nil {
		return nil, format.Signed{}, errUnreadable
	}
	plain := sealedSlip{direct: note.Stamp == nil}
	if !plain.direct {
		plain.from = note.Stamp.Partition
	}
	if codec.Decode(encoded, &plain) != nil || !slip.Fits(plain.Slip, note.Stamp) {
		return nil, format.Signed{}, errMalformed
	}
	root, err := plain.path.Root(plain.leaf(net, &under))
	if err != nil {
		return nil, format.Signed{}, errMalformed
	}
	return plain.Slip, format.Signed{By: plain.from, Digest: bundleDigest(net, plain.path.Size, root), Signature: plain.signature}, nil
}

// OpenOwnSlip opens an output, given its payer's DeskOutputKey.
func OpenOwnSlip(net *format.Network, key OutputKey, note *format.Note) (slip.Slip, error) {
	if note.Stamp == nil || !IsSlip(note) {
		return nil, errUnreadable
	}
	l, err := deriveLine(net, key, note.To)
	if err != nil {
		return nil, errUnreadable
	}
	s, signed, err := decryptSlip(net, l.keys, note)
	if err == nil && !net.Verify(signed.By, signed.Digest, signed.Signature) { // the recipient knows the cipher's key too
		return nil, errForged
	}
	return s, err
}
