package seal

import (
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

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

// An opening remembers the costly results for some notes that are opened together.
type opening struct {
	*Opener
	exchanges map[exchangeName]exporter
	usable    map[format.Address]bool
	signed    map[format.Signed]int // the place in batch
	batch     *ed25519.BatchVerifier
}

type exchangeName struct {
	enc  [encBytes]byte
	info format.Hash
}

// OpenSlips opens notes for which IsSlip holds. Those of one bundle cost little more than one, so give it neighbours together.
func (o *Opener) OpenSlips(notes []*format.Note) []OpenedSlip {
	all := opening{
		o, map[exchangeName]exporter{}, map[format.Address]bool{}, map[format.Signed]int{},
		ed25519.NewBatchVerifier().ForceNoPublicKeyExpansion(),
	}
	opened, places := make([]OpenedSlip, len(notes)), make([]int, len(notes))
	for i, note := range notes {
		opened[i], places[i] = all.open(note)
	}
	_, valid := all.batch.Verify(rand.Reader)
	for i := range opened {
		switch {
		case opened[i].Err != nil || valid[places[i]]:
		case CheckAddress(opened[i].From) != nil:
			opened[i] = OpenedSlip{Err: errMalformed}
		default:
			opened[i] = OpenedSlip{Err: errForged}
		}
	}
	return opened
}

// open checks all but the signature, and returns the place of that in the batch.
func (o *opening) open(note *format.Note) (_ OpenedSlip, place int) {
	keys, ok := o.exchange(note)
	if !ok {
		return OpenedSlip{Err: errUnreadable}, 0
	}
	s, signed, err := decryptSlip(o.net, keys, note)
	if err != nil {
		return OpenedSlip{Err: err}, 0
	}
	for _, named := range slip.Named(s) {
		if named != signed.By && named != note.To && !o.isUsable(named) {
			return OpenedSlip{Err: errMalformed}, 0
		}
	}
	place, seen := o.signed[signed]
	if !seen {
		place, o.signed[signed] = len(o.signed), len(o.signed)
		o.batch.AddWithOptions(signed.By[:], signed.Digest[:], signed.Signature[:], usableSigner)
	}
	return OpenedSlip{From: signed.By, Slip: s}, place
}

func (o *opening) exchange(note *format.Note) (_ exporter, ok bool) {
	if !IsSlip(note) {
		return exporter{}, false
	}
	name := exchangeName{(*bundleHead)(note.Sealed).enc(), bundleInfo(o.net, note)}
	keys, known := o.exchanges[name]
	if known {
		return keys, true
	}
	x, ok := receive(o.key, name.enc, name.info[:])
	if ok {
		keys = x.exporter()
		o.exchanges[name] = keys
	}
	return keys, ok
}

func (o *opening) isUsable(a format.Address) bool {
	usable, known := o.usable[a]
	if !known {
		usable = CheckAddress(a) == nil
		o.usable[a] = usable
	}
	return usable
}

// decryptSlip returns a note's slip, and the signature that must hold for it.
func decryptSlip(net *format.Network, keys exporter, note *format.Note) (slip.Slip, format.Signed, error) {
	head, envelope := (*bundleHead)(note.Sealed), note.Envelope(net)
	encoded, err := keys.box(envelope[:]).open(note.Sealed[len(head):])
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
	root, err := plain.path.Root(plain.leaf(net, envelope))
	if err != nil {
		return nil, format.Signed{}, errMalformed
	}
	return plain.Slip, format.Signed{By: plain.from, Digest: bundleDigest(net, head, plain.path.Size, root), Signature: plain.signature}, nil
}

// OpenOwnSlip opens an output that Bundle sealed with this key.
func OpenOwnSlip(net *format.Network, key OutputKey, note *format.Note) (slip.Slip, error) {
	if note.Stamp == nil || !IsSlip(note) {
		return nil, errUnreadable
	}
	keys, err := sendBundle(net, key, note, new(bundleHead(note.Sealed)))
	if err != nil {
		return nil, errUnreadable
	}
	s, signed, err := decryptSlip(net, keys, note)
	if err == nil && !net.Verify(signed.By, signed.Digest, signed.Signature) { // the recipient knows the cipher's key too
		return nil, errForged
	}
	return s, err
}
