package seal

import (
	"bytes"
	"crypto/rand"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// The slips that one transition sends to one recipient are a bundle. They share one key exchange and
// one signature, which are nearly all the cost of a note. Yet each is a note of its own, with its own key
// and its own path to what was signed. So it is consumed, bounced and shown to others without the rest.

// SlipOverhead is the most that a sealed Order, Transfer or Advice adds to its memo, besides an advice's balances.
const SlipOverhead = 1024

// A bundleHead begins each sealed slip, in the clear.
type bundleHead [encBytes + saltBytes]byte

const (
	// With the salt in each note, a payer can open any bounce, and keeps no record for that.
	saltBytes = 8
	// slipMark is set in the last byte of enc. No X25519 key has that bit, so a plain note never does.
	slipMark = 0x80
)

func (h *bundleHead) enc() [encBytes]byte {
	enc := [encBytes]byte(h[:])
	enc[encBytes-1] &^= slipMark
	return enc
}

// IsSlip reports whether a note that is no bounce holds a slip, and not a Content.
func IsSlip(note *format.Note) bool {
	return len(note.Sealed) >= len(bundleHead{}) && note.Sealed[encBytes-1]&slipMark != 0
}

// A sealedSlip is the plaintext of one note.
type sealedSlip struct {
	direct bool
	from   format.Address // which an output has in its stamp
	slip.Any
	path      format.Path
	signature format.Signature
}

func (s *sealedSlip) Code(c *codec.Coder) {
	if s.direct {
		s.from.Code(c)
	}
	s.Any.Code(c)
	s.path.Code(c)
	s.signature.Code(c)
}

func (s *sealedSlip) leaf(net *format.Network, envelope format.Hash) format.Hash {
	return net.Digest("slip", func(c *codec.Coder) {
		envelope.Code(c)
		s.from.Code(c)
		s.Any.Code(c)
	})
}

// bundleInfo is what the notes of a bundle have in common.
func bundleInfo(net *format.Network, note *format.Note) format.Hash {
	return net.Digest("bundle info", func(c *codec.Coder) {
		note.To.Code(c)
		if note.Stamp != nil {
			note.Stamp.Partition.Code(c)
			codec.Uint(c, &note.Stamp.Number)
		}
	})
}

// bundleDigest is what the sender signs. It covers the head and the tree's size,
// or whoever knows a plaintext could make a second valid note of it.
func bundleDigest(net *format.Network, head *bundleHead, size uint32, root format.Hash) format.Hash {
	return net.Digest("bundle", func(c *codec.Coder) {
		c.Fixed(head[:])
		codec.Uint(c, &size)
		root.Code(c)
	})
}

// sendBundle makes the exchange of the bundle that note is in, and completes a head that has its salt.
func sendBundle(net *format.Network, key OutputKey, note *format.Note, head *bundleHead) (exporter, error) {
	recipient, err := exchangeKey(note.To)
	if err != nil {
		return exporter{}, err
	}
	info := bundleInfo(net, note)
	random := net.Digest("bundle secret", func(c *codec.Coder) {
		c.Fixed(key[:])
		c.Fixed(head[encBytes:])
		info.Code(c)
	})
	enc, x, ok := send(random, recipient, info[:])
	if !ok {
		return exporter{}, ErrBadAddress
	}
	enc[encBytes-1] |= slipMark
	copy(head[:], enc[:])
	return x.exporter(), nil
}

// An Unsealed is a note from format.NewNote, and what it is to say.
type Unsealed struct {
	Note *format.Note
	Slip slip.Slip
}

// Bundles groups a transition's outputs by recipient, but an answer that is awaited stays alone. Each group can be sealed by itself, on any goroutine.
func Bundles(outputs []Unsealed) (bundles [][]Unsealed) {
	places := map[format.Address]int{}
	for _, out := range outputs {
		if _, awaited := answered(out.Slip); awaited {
			bundles = append(bundles, []Unsealed{out})
			continue
		}
		place, found := places[out.Note.To]
		if !found {
			place, places[out.Note.To] = len(bundles), len(bundles)
			bundles = append(bundles, nil)
		}
		bundles[place] = append(bundles[place], out)
	}
	return bundles
}

// Bundle completes one group from Bundles. Whoever has key can open those notes, should they bounce.
// The memo of from's own transfer that does not go straight to its payee becomes an enclosure.
func Bundle(net *format.Network, from format.Key, key OutputKey, bundle []Unsealed) error {
	var head bundleHead
	_, _ = rand.Read(head[encBytes:]) // documented never to fail
	if ref, awaited := answered(bundle[0].Slip); awaited {
		ticket := Ticket(net, bundle[0].Note.To, ref)
		copy(head[format.TicketAt:], ticket[:])
	}
	keys, err := sendBundle(net, key, bundle[0].Note, &head)
	if err != nil {
		return err
	}
	plain, envelopes, leaves := make([]sealedSlip, len(bundle)), make([]format.Hash, len(bundle)), make([]format.Hash, len(bundle))
	for i, out := range bundle {
		plain[i] = sealedSlip{direct: out.Note.Stamp == nil, from: from.Address()}
		plain[i].Slip, err = HideMemo(net, from, out)
		if err != nil {
			return err
		}
		envelopes[i] = out.Note.Envelope(net)
		leaves[i] = plain[i].leaf(net, envelopes[i])
	}
	tree := format.NewTree(leaves)
	signature := net.Sign(from, bundleDigest(net, &head, uint32(len(bundle)), tree.Root()))
	for i, out := range bundle {
		plain[i].path, plain[i].signature = tree.Path(i), signature
		codec.Borrow(plain[i].Code, func(encoded []byte) {
			out.Note.Sealed = keys.box(envelopes[i][:]).seal(bytes.Clone(head[:]), encoded)
		})
		out.Note.Identify(net)
	}
	return nil
}

// HideMemo returns an output's slip as Bundle seals it. A caller may do that beforehand, on any goroutine.
func HideMemo(net *format.Network, from format.Key, out Unsealed) (_ slip.Slip, err error) {
	t, isTransfer := out.Slip.(*slip.Transfer)
	if !isTransfer || t.Payer != from.Address() || t.Payee == out.Note.To || len(t.Memo) == 0 {
		return out.Slip, nil
	}
	hidden := &slip.Transfer{Payment: t.Payment}
	hidden.Enclosure, err = Enclose(net, from, t.Payment, t.Memo)
	return hidden, err
}

// Direct completes a direct note that holds a slip.
func Direct(net *format.Network, from format.Key, note *format.Note, s slip.Slip) error {
	var random OutputKey // it cannot bounce
	_, _ = rand.Read(random[:])
	return Bundle(net, from, random, []Unsealed{{note, s}})
}
