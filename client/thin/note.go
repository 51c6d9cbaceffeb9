package thin

import (
	crand "crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
)

// A kind says which real note a thin one stands for.
type kind uint8

const (
	direct   kind = iota
	order         // from a wallet to its teller
	payout        // from a desk to a wallet's teller
	transfer      // from a desk to another
	sale          // from a teller to a shop
	verdict       // the advice that answers an order
	credit        // the advice of a payout
	unbacked      // from a wallet's own balance to a shop
	refund        // of that
)

// sealedBytes is the size of each kind of real note, without its memo.
var sealedBytes = [...]int{
	direct: 150, order: 354, payout: 360, transfer: 231, sale: 413,
	verdict: 402, credit: 402, unbacked: 220, refund: 271,
}

// A changeSize is the bytes of a real transition's state change: a fixed part, and one for each note consumed and paid.
type changeSize struct{ fixed, consumed, paid int }

var (
	deskChange   = changeSize{170, 45, 50}
	tellerChange = changeSize{190, 102, 0}
	walletChange = changeSize{300, 43, 0} // and each advice's memo
)

// A Gist is all that a thin note says.
type Gist struct {
	Ref    client.Ref // of the payment
	Amount uint64
	Label  [8]byte // the start of its memo

	kind   kind
	memo   int            // bytes
	wallet format.Address // that pays or is paid
	shop   format.Address
}

// NewRef draws the name of a payment.
func NewRef() (ref client.Ref) {
	binary.LittleEndian.PutUint64(ref[:], rand.Uint64())
	binary.LittleEndian.PutUint64(ref[8:], rand.Uint64())
	return ref
}

func gistFor(k kind, ref client.Ref, p *client.Payment) Gist {
	g := Gist{Ref: ref, Amount: p.Amount, kind: k, memo: len(p.Memo)}
	copy(g.Label[:], p.Memo)
	return g
}

func (g Gist) as(k kind) Gist {
	g.kind = k
	return g
}

// IsSale reports whether a shop that consumes the note has been paid for a purchase.
func (g *Gist) IsSale() bool { return g.kind == sale }

func (g *Gist) size() int { return sealedBytes[g.kind] + g.memo }

func ticketOf(ref client.Ref) format.Ticket { return format.Ticket(ref[:]) }

// The gist follows the ticket. It is masked, so that a store can no more compress the note than a sealed one.
// The note's first two bytes say where in the noise the mask begins.
const (
	gistAt    = format.TicketAt + len(format.Ticket{})
	gistBytes = len(client.Ref{}) + 8 + 8 + 1 + 4 + 2*len(format.Address{})
	leastSize = gistAt + gistBytes
)

func maskOf(sealed []byte) []byte { return allNoise()[binary.LittleEndian.Uint16(sealed):] }

var allNoise = sync.OnceValue(func() []byte {
	b := make([]byte, 4*format.MaxChange)
	_, _ = crand.Read(b) // never fails
	return b
})

// noise returns random bytes, which must not be changed.
func noise(size int) []byte {
	all := allNoise()
	return all[rand.N(len(all)-size):][:size:size]
}

// note makes the note that says g.
func (g *Gist) note(net *format.Network, to format.Address, created time.Time, stamp *format.Stamp) format.Note {
	n := format.NewNote(to, created, stamp)
	n.Sealed = slices.Clone(noise(g.size()))
	g.writeIn(n.Sealed)
	n.Identify(net)
	return n
}

func (g *Gist) writeIn(sealed []byte) {
	if g.kind == verdict {
		ticket := ticketOf(g.Ref)
		copy(sealed[format.TicketAt:], ticket[:])
	}
	b := append(sealed[gistAt:gistAt], g.Ref[:]...)
	b = append(binary.LittleEndian.AppendUint64(b, g.Amount), g.Label[:]...)
	b = binary.LittleEndian.AppendUint32(append(b, byte(g.kind)), uint32(g.memo))
	b = append(append(b, g.wallet[:]...), g.shop[:]...)
	subtle.XORBytes(b, b, maskOf(sealed))
}

// GistOf reads a note that this process has made.
func GistOf(n *format.Note) (g Gist) {
	if len(n.Sealed) < leastSize {
		return g
	}
	var plain [gistBytes]byte
	subtle.XORBytes(plain[:], n.Sealed[gistAt:leastSize], maskOf(n.Sealed))
	b := plain[copy(g.Ref[:], plain[:]):]
	g.Amount, g.Label = binary.LittleEndian.Uint64(b), [8]byte(b[8:])
	g.kind, g.memo = kind(b[16]), int(binary.LittleEndian.Uint32(b[17:]))
	g.wallet, g.shop = format.Address(b[21:]), format.Address(b[21+len(g.wallet):])
	return g
}

// Direct makes a direct note of the size that client.Seal would.
func Direct(net *format.Network, p client.Payment, created time.Time) format.Note {
	g := gistFor(direct, NewRef(), &p)
	return g.note(net, p.To, created, nil)
}
