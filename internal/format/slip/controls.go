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
	Tag format.Hash
}

// limitsOnlyBit is in the Ref, whose drawn part never has it, so that a teller of the fifth release can still read the slip.
const limitsOnlyBit = 0x80

// MarkLimitsOnly says that Frozen only repeats what the sender has read.
func (s *Control) MarkLimitsOnly() { s.Ref[6] |= limitsOnlyBit }

// Freezes reports whether its sender has asked for a freeze.
func (s *Control) Freezes() bool { return s.Frozen && s.Ref[6]&limitsOnlyBit == 0 }

// Code implements codec.Value.
func (s *Control) Code(c *codec.Coder) {
	s.Ref.Code(c)
	s.Wallet.Code(c)
	s.Controls.Code(c)
	s.Tag.Code(c)
}

func (*Control) fits(output bool) bool { return !output }
