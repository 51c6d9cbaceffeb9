package door

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
)

var (
	// ErrAsked says that the wallet wants the card. The visit may go on once it has been sent Host.AppendCard.
	ErrAsked = errors.New("the wallet asks for the card")
	// ErrRebuffed ends a visit that is for another door, is dated wrongly, has a pass that does not hold, or has come before.
	// The door answers with its card. Nothing proves that answer, and a copy of the visit may be let in
	// earlier or later, here or elsewhere. So the wallet must take it for silence.
	ErrRebuffed = errors.New("the node did not let the visit in, as after its restart")
)

// AppendCard appends the door's card and its time. It reports false if the door has no card yet.
func (d *Door) AppendCard(out []byte, now Time) ([]byte, bool) {
	k := d.shown()
	if k == nil {
		return out, false
	}
	return appendShown(out, k.card, now), true
}

// AppendCardOf is AppendCard for a wallet that names the key which it knows. While the door has that key, it shows
// that card, so the wallet's pass still holds.
func (d *Door) AppendCardOf(out []byte, known ID, now Time) ([]byte, bool) {
	if k, found := d.find(known); found && k.card != nil && now+lastHour < k.made+TimeAfter(KeyLife) {
		return appendShown(out, k.card, now), true
	}
	return d.AppendCard(out, now)
}

// lastHour is the end of a key's life, in which its card may have expired by a wallet's clock.
const lastHour = Time(time.Hour / time.Millisecond)

func appendShown(out []byte, card *Card, now Time) []byte {
	codec.Borrow((&Shown{*card, now}).Code, func(body []byte) {
		out = append(appendLength(append(out, kindCard), len(body)), body...)
	})
	return out
}

// A Host is a door's end of one visit.
type Host struct {
	door  *Door
	asked bool
	named ID // by the ask, or zero

	id     ID
	date   Time
	pass   *inside      // or nil
	stream *seal.Stream // once the knock is read

	admitted bool
	back     seal.Sequence
	nonce    []byte // until it is sent
}

// Host returns the door's end of a visit of which nothing has been read.
func (d *Door) Host() *Host { return &Host{door: d} }

// HostAfterAsk is Host for a wallet that has been shown the card already.
func (d *Door) HostAfterAsk() *Host { return &Host{door: d, asked: true} }

// Open reads one piece from the front of data, which it may overwrite, and returns any plaintext. Used is 0 until the whole piece has come.
// It returns no plaintext before the visit is recorded. Any error but ErrAsked is the end.
func (h *Host) Open(data []byte, now Time) (plain []byte, used int, err error) {
	if h.stream == nil {
		used, err = h.hearKnock(data, now)
		return nil, used, err
	}
	plain, used, err = openChunk(data, &h.stream.Forward)
	if used == 0 || h.admitted {
		return plain, used, err
	}
	// Only now, so that nobody but its sender can use up a visit's name with other contents.
	if !h.door.admit(h.stream.Enc, h.date, now) {
		return nil, 0, ErrRebuffed
	}
	var nonce [nonceBytes]byte
	_, _ = rand.Read(nonce[:]) // documented never to fail
	h.answerUnder(nonce)
	return plain, used, nil
}

func (h *Host) answerUnder(nonce [nonceBytes]byte) {
	h.admitted, h.back, h.nonce = true, h.stream.Back(replyLabel, nonce), nonce[:]
}

func (h *Host) hearKnock(data []byte, now Time) (used int, err error) {
	switch {
	case len(data) == 0:
		return 0, nil
	case data[0] == kindCard && !h.asked:
		h.asked = true
		return 1, ErrAsked
	case data[0] == kindNamed && !h.asked:
		if len(data) <= len(h.named) {
			return 0, nil
		}
		h.asked, h.named = true, ID(data[1:])
		return 1 + len(h.named), ErrAsked
	case data[0] != kindVisit:
		return 0, ErrMalformed
	case len(data) < knockBytes:
		return 0, nil
	}
	pass, used, err := cut(data[knockBytes:], maxPassBytes)
	if used == 0 {
		return 0, err
	}
	h.id, h.date = ID(data[1:]), Time(binary.BigEndian.Uint64(data[1+len(ID{}):]))
	k, found := h.door.find(h.id)
	if !found || !fresh(h.date, now) { // before the exchange, which is most of the cost
		return 0, ErrRebuffed
	}
	var psk seal.PSK
	if len(pass) > 0 {
		h.pass = k.read(pass, now)
		if h.pass == nil {
			return 0, ErrRebuffed
		}
		psk = seal.PSK{ID: pass, Secret: h.pass.secret[:]}
	}
	stream, ok := k.private.StreamFrom([32]byte(data[datedBytes:]), infoOf(data), psk)
	if !ok {
		return 0, ErrMalformed
	}
	h.stream = stream
	return knockBytes + used, nil
}

// AppendCard appends the answer to ErrAsked or ErrRebuffed. It reports false if the door has no card yet.
func (h *Host) AppendCard(out []byte, now Time) ([]byte, bool) {
	return h.door.AppendCardOf(out, h.named, now)
}

// Asked reports whether the wallet has asked for the card, and so has heard from the door already.
func (h *Host) Asked() bool { return h.asked }

// Admitted reports whether the visit is recorded. The methods below may be called only then.
func (h *Host) Admitted() bool { return h.admitted }

// Challenge returns the nonce that the visit's logins sign. It fits one door and one visit.
func (h *Host) Challenge() [32]byte { return h.stream.Export(loginLabel) }

// Passed returns what the visit's pass vouches for, or nil if it has none.
func (h *Host) Passed() *Checked {
	if h.pass == nil {
		return nil
	}
	return &h.pass.Checked
}

// Greet returns the door's first frame. It has a pass unless checked is nil.
func (h *Host) Greet(checked *Checked, now Time) *Greeting {
	g, k := &Greeting{Now: now}, h.door.shown()
	if k == nil {
		return g
	}
	if k.id != h.id {
		g.Card = k.card
	}
	if checked != nil {
		in := inside{*checked, h.stream.Export(passSecret), now + TimeAfter(KeyLife)}
		if h.pass != nil {
			in.until = h.pass.until
		}
		g.Pass = k.issue(&in)
	}
	return g
}

// Seal appends the chunks that carry plain.
func (h *Host) Seal(out, plain []byte) []byte {
	if h.nonce != nil {
		out, h.nonce = append(append(out, kindVisit), h.nonce...), nil
	}
	return sealChunks(out, plain, &h.back)
}
