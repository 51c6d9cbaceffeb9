package door

import (
	"crypto/rand"
	"encoding/binary"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
)

// Ask is the message that asks a door for its newest card.
const Ask = "\xf0"

// AskFor is Ask for a wallet that may have a card, and a pass that holds only with that one.
// It is also longer than the header of a TLS record, for which a proxy or a TLS server would wait.
func AskFor(known ID) []byte { return append([]byte{kindNamed}, known[:]...) }

const maxShownBytes = 255

// Shown is a door's answer to Ask, and to a visit that it does not let in. Nothing proves its time.
type Shown struct {
	Card Card
	Now  Time
}

// Code implements codec.Value.
func (s *Shown) Code(c *codec.Coder) {
	s.Card.Code(c)
	codec.Uint(c, &s.Now)
}

// ReadShown returns the answer at the front of data, or nil until all of it has come. The card is not verified.
func ReadShown(data []byte) (*Shown, error) {
	if len(data) == 0 {
		return nil, nil
	}
	if data[0] == kindBusy {
		return nil, ErrBusy
	}
	body, used, err := cut(data[1:], maxShownBytes)
	shown := new(Shown)
	if data[0] != kindCard || err != nil || used > 0 && codec.Decode(body, shown) != nil {
		return nil, ErrMalformed
	}
	if used == 0 {
		return nil, nil
	}
	return shown, nil
}

// A Guest is a wallet's end of one visit. One goroutine may Seal while another Opens.
type Guest struct {
	stream *seal.Stream
	knock  []byte           // until it is sent
	head   [knockBytes]byte // of that
	secret []byte           // of its pass, if it has one

	answered bool
	back     seal.Sequence
}

// Knock begins a visit to the door with this key, at this time of its clock. The pass may be the zero value.
func Knock(public [32]byte, date Time, pass seal.PSK) (*Guest, error) {
	var random [32]byte
	_, _ = rand.Read(random[:]) // documented never to fail
	return knockWith(random, public, date, pass)
}

func knockWith(random, public [32]byte, date Time, pass seal.PSK) (*Guest, error) {
	id := idOf(public)
	knock := append(append(make([]byte, 0, knockBytes+2+len(pass.ID)), kindVisit), id[:]...)
	knock = binary.BigEndian.AppendUint64(knock, uint64(date))
	stream, ok := seal.StreamTo(public, random, infoOf(knock), pass)
	if !ok {
		return nil, ErrBadCard
	}
	knock = append(appendLength(append(knock, stream.Enc[:]...), len(pass.ID)), pass.ID...)
	return &Guest{stream: stream, knock: knock, head: [knockBytes]byte(knock), secret: pass.Secret}, nil
}

// Challenge is that of the Host.
func (g *Guest) Challenge() [32]byte { return g.stream.Export(loginLabel) }

// PassSecret returns the secret of the pass that the door gives in this visit.
func (g *Guest) PassSecret() [32]byte { return g.stream.Export(passSecret) }

// Seal appends the chunks that carry plain, after the knock if they are the first.
func (g *Guest) Seal(out, plain []byte) []byte {
	out, g.knock = append(out, g.knock...), nil
	return sealChunks(out, plain, &g.stream.Forward)
}

// Open is as in a Host. Any error is the end, and all but ErrDeclined leave the unanswered requests in doubt.
func (g *Guest) Open(data []byte) (plain []byte, used int, err error) {
	switch {
	case g.answered:
		return openChunk(data, &g.back)
	case len(data) == 0:
	case data[0] == kindCard:
		return nil, 0, ErrRebuffed
	case data[0] == kindBusy:
		return nil, 0, g.readBusy(data)
	case data[0] != kindVisit:
		return nil, 0, ErrMalformed
	case len(data) > nonceBytes:
		g.answered, g.back = true, g.stream.Back(replyLabel, [nonceBytes]byte(data[1:]))
		return nil, 1 + nonceBytes, nil
	}
	return nil, 0, nil
}
