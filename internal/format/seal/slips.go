package seal

import (
	"crypto/rand"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A bundle is some slips of one transition that share a signature. Yet each is a note of its own, with its own key
// and its own path to what was signed. So it is consumed, bounced and shown to others without the rest.

// SlipOverhead is the most that a sealed Order, Transfer or Advice adds to its memo, besides an advice's balances.
const SlipOverhead = 1024

// A slipHead begins each sealed slip, in the clear. It is the line's enc, and then the salt.
type slipHead [encBytes + saltBytes]byte

// slipMark is set in the last byte of enc. No X25519 key has that bit, so a plain note never does.
const slipMark = 0x80

// newHead draws the salt. Twin writers and redrafts make different notes with one envelope, and only that keeps their keys apart.
func newHead(net *format.Network, l line, out Unsealed) (h slipHead) {
	copy(h[:], l.enc[:])
	h[encBytes-1] |= slipMark
	_, _ = rand.Read(h.salt()) // documented never to fail
	if ref, awaited := answered(out.Slip); awaited {
		ticket := Ticket(net, out.Note.To, ref)
		copy(h[format.TicketAt:], ticket[:])
	}
	return h
}

func (h *slipHead) salt() []byte { return h[encBytes:] }

func (h *slipHead) enc() [encBytes]byte {
	enc := [encBytes]byte(h[:])
	enc[encBytes-1] &^= slipMark
	return enc
}

// IsSlip reports whether a note that is no bounce holds a slip, and not a Content.
func IsSlip(note *format.Note) bool {
	return len(note.Sealed) >= len(slipHead{}) && note.Sealed[encBytes-1]&slipMark != 0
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

// A cover is what a slip is sealed under.
type cover struct {
	head     slipHead
	envelope format.Hash
	key      messageKey
}

func coverOf(net *format.Network, keys exporter, head slipHead, note *format.Note) cover {
	envelope := note.Envelope(net)
	return cover{head, envelope, keys.key(head.salt(), envelope)}
}

// leaf has the head, or whoever knows a plaintext could make a second valid note of it.
// It has the key since other recipients see it in their paths, and must not test guesses against it.
func (s *sealedSlip) leaf(net *format.Network, under *cover) format.Hash {
	return net.Digest("slip", func(c *codec.Coder) {
		c.Fixed(under.key[:])
		c.Fixed(under.head[:])
		under.envelope.Code(c)
		s.from.Code(c)
		s.Any.Code(c)
	})
}

// bundleDigest is what the sender signs. It has the tree's size, since one path may fit two sizes.
func bundleDigest(net *format.Network, size uint32, root format.Hash) format.Hash {
	return net.Digest("bundle", func(c *codec.Coder) {
		codec.Uint(c, &size)
		root.Code(c)
	})
}

// An Unsealed is a note from format.NewNote, and what it is to say.
type Unsealed struct {
	Note *format.Note
	Slip slip.Slip
}

// leastBundle is how many slips are worth a signature. Twice as many would save each 3 µs, and cost each 32 bytes at every operator.
const leastBundle = 4

// Bundles groups a transition's outputs. Those for one recipient stay together, so that it checks one signature.
// Each group can be sealed by itself, on any goroutine.
func Bundles(outputs []Unsealed) (bundles [][]Unsealed) {
	var groups [][]Unsealed
	places := make(map[format.Address]int, len(outputs))
	for _, out := range outputs {
		place, found := places[out.Note.To]
		if !found {
			place, places[out.Note.To] = len(groups), len(groups)
			groups = append(groups, nil)
		}
		groups[place] = append(groups[place], out)
	}
	var few []Unsealed
	for _, group := range groups {
		if len(group) >= leastBundle {
			bundles = append(bundles, group)
			continue
		}
		few = append(few, group...)
		if len(few) >= leastBundle {
			bundles, few = append(bundles, few), nil
		}
	}
	if few != nil {
		bundles = append(bundles, few)
	}
	return bundles
}

// Bundle completes one group from Bundles. Whoever has the DeskOutputKey can open those notes, should they bounce.
// The memo of the key's own transfer that does not go straight to its payee becomes an enclosure.
func (s *Sealer) Bundle(bundle []Unsealed) error {
	plain, covers, leaves := make([]sealedSlip, len(bundle)), make([]cover, len(bundle)), make([]format.Hash, len(bundle))
	for i, out := range bundle {
		plain[i] = sealedSlip{direct: out.Note.Stamp == nil, from: s.key.Address()}
		l, err := s.line(lineName{out.Note.To, !plain[i].direct})
		if err != nil {
			return err
		}
		plain[i].Slip, err = s.HideMemo(out)
		if err != nil {
			return err
		}
		covers[i] = coverOf(s.net, l.keys, newHead(s.net, l, out), out.Note)
		leaves[i] = plain[i].leaf(s.net, &covers[i])
	}
	tree := format.NewTree(leaves)
	signature := s.net.Sign(s.key, bundleDigest(s.net, uint32(len(bundle)), tree.Root()))
	for i, out := range bundle {
		plain[i].path, plain[i].signature = tree.Path(i), signature
		codec.Borrow(plain[i].Code, func(encoded []byte) {
			out.Note.Sealed = covers[i].key.box().seal(covers[i].head[:], encoded) // a copy, since the head has no room
		})
		out.Note.Identify(s.net)
	}
	return nil
}

// HideMemo returns an output's slip as Bundle seals it. A caller may do that beforehand, on any goroutine.
func (s *Sealer) HideMemo(out Unsealed) (_ slip.Slip, err error) {
	t, isTransfer := out.Slip.(*slip.Transfer)
	deposit, isDeposit := out.Slip.(*slip.Deposit)
	if isDeposit {
		t, isTransfer = &deposit.Transfer, true
	}
	if !isTransfer || t.Payer != s.key.Address() || t.Payee == out.Note.To || len(t.Memo) == 0 {
		return out.Slip, nil
	}
	hidden := &slip.Transfer{Payment: t.Payment}
	hidden.Enclosure, err = s.Enclose(t.Payment, t.Memo)
	if isDeposit {
		return &slip.Deposit{Transfer: *hidden}, err
	}
	return hidden, err
}

// Direct completes a direct note that holds a slip.
func (s *Sealer) Direct(note *format.Note, says slip.Slip) error {
	return s.Bundle([]Unsealed{{note, slip.From(s.key, says)}})
}
