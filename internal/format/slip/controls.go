package slip

import (
	"math"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

const (
	// MaxLimits is how many assets can have a Limit.
	MaxLimits = 64
	// Unlimited stands for a part of a Limit that is not set.
	Unlimited = math.MaxUint64
)

// A Limit bounds the payments of one asset. A payer that has any can pay no asset that has none.
type Limit struct {
	Asset   string
	Payment uint64
	Day     uint64 // in UTC
}

// Code implements codec.Value.
func (l *Limit) Code(c *codec.Coder) {
	c.Text(&l.Asset, ledger.MaxAsset)
	codec.Uint(c, &l.Payment)
	codec.Uint(c, &l.Day)
}

// Controls are what a teller allows one wallet.
type Controls struct {
	Version uint64 // how often they were set
	Frozen  bool
	Limits  []Limit
}

// Code implements codec.Value.
func (s *Controls) Code(c *codec.Coder) {
	codec.Uint(c, &s.Version)
	c.Bool(&s.Frozen)
	codec.List(c, &s.Limits, MaxLimits)
}

// A Control sets a wallet's Controls. Whoever has the teller's key sends it from a new key, which gets a Denial as the answer.
type Control struct {
	Ref    Ref
	Wallet format.Address
	Controls
	LimitsOnly bool // Frozen only repeats what the sender has read
	Tag        format.Hash
}

// limitsOnlyBit codes LimitsOnly inside the Ref, whose drawn part never has that bit.
const limitsOnlyBit = 0x80

// Freezes reports whether its sender has asked for a freeze.
func (s *Control) Freezes() bool { return s.Frozen && !s.LimitsOnly }

// Code implements codec.Value.
func (s *Control) Code(c *codec.Coder) {
	ref := s.Ref
	ref[6] &^= limitsOnlyBit
	if s.LimitsOnly {
		ref[6] |= limitsOnlyBit
	}
	ref.Code(c)
	if c.Decoding() {
		s.Ref, s.LimitsOnly = ref, ref[6]&limitsOnlyBit != 0
		s.Ref[6] &^= limitsOnlyBit
	}
	s.Wallet.Code(c)
	s.Controls.Code(c)
	s.Tag.Code(c)
}

func (*Control) fits(output bool) bool { return !output }
