package books

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"noterelay.example/noterelay/internal/books/pedersen"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// An Answer is a member's signed books at a root. It hides what the member holds, and what has passed between it and the others.
type Answer struct {
	Member    format.Address
	Call      format.Hash
	Counts    []Count    // in the order of their parties
	Positions []Position // in the order of their assets
	Custody   format.Custody
	Signature format.Signature
}

// A Count says how many amounts a member has paid another, and got from it. It tells a note that is late from a disagreement.
type Count struct {
	Party     format.Address
	Paid, Got uint64
}

// A Position is a member's books in one asset.
type Position struct {
	Asset string
	Nets  []Net  // in the order of their parties
	Lines []Line // likewise
	// Opening hides the money that it had from an earlier release. The Shares of all members add up to the secret of all their Openings.
	Opening pedersen.Commitment
	Share   pedersen.Secret
	Owed    Amount // to wallets. For a teller that is all that it holds.
	// Proof shows that the rest is not negative. A member that has paid what it did not have gives none.
	Proof pedersen.Proof
}

// A Net hides what the lower address of two members has paid the higher, less what came the other way. Both make the same one.
type Net struct {
	Party      format.Address
	Commitment pedersen.Commitment
}

// A Line is what has passed, in the clear, between a member and a key that gives no answer to match.
type Line struct {
	// Party is zero for the senders that the member has not kept apart, or with Member for the bounces that pass from a desk to its heir.
	Party format.Address
	// Member says that the party is one, but has left, has not joined, or shares a Loss. In is then what came less what went, and Out is 0.
	Member  bool
	In, Out Amount // deposits, and payouts less those that came back
}

func netOf(lines []Line) (net Amount) {
	for _, l := range lines {
		net = net.plus(l.In).minus(l.Out)
	}
	return net
}

const maxLines = 1 << 16

func (a *Answer) codeSigned(c *codec.Coder) {
	a.Member.Code(c)
	a.Call.Code(c)
	codec.Each(c, &a.Counts, format.MaxPartitions, func(c *codec.Coder, n *Count) {
		n.Party.Code(c)
		codec.Uint(c, &n.Paid)
		codec.Uint(c, &n.Got)
	})
	codec.List(c, &a.Positions, MaxAssets)
}

// Code implements codec.Value.
func (a *Answer) Code(c *codec.Coder) {
	a.codeSigned(c)
	a.Custody.Code(c)
	a.Signature.Code(c)
}

// Code implements codec.Value.
func (p *Position) Code(c *codec.Coder) {
	codeAsset(c, &p.Asset)
	codec.Each(c, &p.Nets, format.MaxPartitions, func(c *codec.Coder, n *Net) {
		n.Party.Code(c)
		n.Commitment.Code(c)
	})
	codec.Each(c, &p.Lines, maxLines, func(c *codec.Coder, l *Line) {
		l.Party.Code(c)
		c.Bool(&l.Member)
		l.In.Code(c)
		l.Out.Code(c)
	})
	p.Opening.Code(c)
	p.Share.Code(c)
	p.Owed.Code(c)
	p.Proof.Code(c)
}

// PairSecret returns what only two keys can work out, each from its own secret and the other's address.
func PairSecret(net *format.Network, key format.Key, other format.Address) (format.Hash, error) {
	public, ok := x25519.EdPublicKeyToX25519(other[:])
	seed := key.Seed()
	shared, err := x25519.X25519(x25519.EdPrivateKeyToX25519(ed25519.NewKeyFromSeed(seed[:])), public)
	if !ok || err != nil {
		return format.Hash{}, fmt.Errorf("%v is no key's address", other)
	}
	return net.Digest("pair secret", func(c *codec.Coder) { c.Fixed(shared) }), nil
}

// ErrManyAssets says why a member cannot answer.
var ErrManyAssets = fmt.Errorf("it has held more than %d assets, which is too many for a close", MaxAssets)

// maxHidden is how many assets a member may have held, and still hide which it has spent. Each that it hides takes a proof of 8 kB.
const maxHidden = 1024

// Answer hides the cut's figures, and signs them.
func (c *Cut) Answer(net *format.Network, key format.Key) (*Answer, error) {
	figures, counts := c.Figures()
	a := &Answer{Member: c.self, Call: c.call.Digest(net), Counts: counts}
	if c.last != nil {
		a.Call = lastCall(net, *c.last)
	}
	seed := key.Seed()
	h := hiding{a, c.call, net.Digest("books secret", func(c *codec.Coder) { c.Fixed(seed[:]) }), map[format.Address]format.Hash{}, len(figures) > maxHidden}
	for _, peer := range c.call.Members() {
		secret, err := PairSecret(net, key, peer)
		if err != nil {
			return nil, err
		}
		h.pairs[peer] = secret
	}
	delete(h.pairs, c.self)
	h.padLosses(c.call.Losses, figures)
	if len(figures) > MaxAssets {
		return nil, ErrManyAssets
	}
	for _, asset := range slices.Sorted(maps.Keys(figures)) {
		f := figures[asset]
		if spare := f.Spare(); spare.Sign() > 0 && c.call.Account.IsTeller(c.self) { // its suspense, which is no desk's
			f.Owed = f.Owed.plus(spare)
		}
		a.Positions = append(a.Positions, h.hide(asset, f, c.last != nil || slices.Contains(c.call.Opened, asset)))
	}
	a.sign(net, key)
	return a, nil
}

func (a *Answer) sign(net *format.Network, key format.Key) {
	a.Custody, a.Signature = key.Custody(), net.Sign(key.Signer(), net.Digest("answer", a.codeSigned))
}

// A hiding has the secrets behind one answer. Each blind depends on the value that it hides, so none hides two.
type hiding struct {
	*Answer
	call  *Call
	own   format.Hash
	pairs map[format.Address]format.Hash
	brief bool
}

func (h hiding) hide(asset string, f *Figures, shares bool) Position {
	var opening pedersen.Secret
	if f.Opening.Sign() != 0 {
		opening = blinded("opening", h.own, asset, f.Opening, nil)
	}
	p := Position{Asset: asset, Lines: f.Lines, Opening: opening.Commit(), Owed: f.Owed}
	spare := opening.Plus(p.inTheClear())
	for _, n := range h.Counts {
		gain, traded := f.Gains[n.Party]
		if !traded {
			continue
		}
		up, down, net, enter := n.Got, n.Paid, gain, pedersen.Secret.Plus
		if isLower(h.Member, n.Party) {
			up, down, net, enter = n.Paid, n.Got, Amount{}.minus(gain), pedersen.Secret.Minus
		}
		fresh := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, up), down)
		if h.call.measures(side{h.Member, n.Party}) { // their counts differ
			fresh = h.Call[:]
		}
		secret := blinded("net", h.pairs[n.Party], asset, net, fresh)
		p.Nets, spare = append(p.Nets, Net{n.Party, secret.Commit()}), enter(spare, secret)
	}
	if shares {
		p.Share = h.mask(asset, opening)
	}
	if h.brief && f.Spare().Sign() == 0 {
		p.Proof = pedersen.ProveBit(h.context(asset), spare, h.own)
		return p
	}
	p.Proof = pedersen.Prove(h.context(asset), spare, h.own)
	return p
}

func isLower(a, b format.Address) bool { return a.Compare(b) < 0 }

func blinded(use string, secret format.Hash, asset string, amount Amount, more []byte) pedersen.Secret {
	value := pedersen.FromInt(amount.int())
	return pedersen.Secret{Value: value, Blind: pedersen.Hash([]byte(use), secret[:], []byte(asset), value[:], more)}
}

// mask adds to a secret, for each other member, what that one subtracts from its own.
func (h hiding) mask(asset string, s pedersen.Secret) pedersen.Secret {
	for peer, secret := range h.pairs {
		part := func(use string) pedersen.Scalar {
			return pedersen.Hash([]byte(use), secret[:], []byte(asset), h.Call[:])
		}
		if mask := (pedersen.Secret{Value: part("value mask"), Blind: part("blind mask")}); isLower(h.Member, peer) {
			s = s.Plus(mask)
		} else {
			s = s.Minus(mask)
		}
	}
	return s
}

// context keeps a proof from passing for that of another call, member or asset.
func (a *Answer) context(asset string) []byte {
	return slices.Concat(a.Call[:], a.Member[:], []byte(asset))
}

// inTheClear returns the part of what a member has to spare that anyone can read.
func (p *Position) inTheClear() pedersen.Secret { return unhidden(netOf(p.Lines).minus(p.Owed)) }

func unhidden(a Amount) pedersen.Secret { return pedersen.Secret{Value: pedersen.FromInt(a.int())} }
