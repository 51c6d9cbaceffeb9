package slip

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// MaxStaffName is the most bytes in the name of a member of staff.
const MaxStaffName = 64

// Staff says whose a staff key is, and when it ends. A teller derives the key from these two, so it keeps no list.
type Staff struct {
	Name  string
	Until Time
}

// Code implements codec.Value.
func (s *Staff) Code(c *codec.Coder) {
	c.Text(&s.Name, MaxStaffName)
	codec.Uint(c, &s.Until)
}

// A StaffControl is a Control that is tagged under a staff key. With version 0 it only asks. The answer is a Report.
type StaffControl struct {
	Staff
	Control
}

// Code implements codec.Value.
func (s *StaffControl) Code(c *codec.Coder) {
	s.Staff.Code(c)
	s.Control.Code(c)
}

// A Report tells staff, who cannot read a teller's chain, how a wallet stands. For a key that has ended it has only the
// Reason.
type Report struct {
	Ref    Ref
	Reason Reason
	Controls
	Protected  bool   // the wallet has recovery words
	Generation uint16 // of the key that acts for it, which is 0 until it is recovered
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) {
	r.Ref.Code(c)
	r.Reason.Code(c)
	r.Controls.Code(c)
	c.Bool(&r.Protected)
	codec.Uint(c, &r.Generation)
}

func (*Report) fits(output bool) bool { return output }

// A StaffKey sets wallets' Controls at some tellers until it ends. It can neither pay, nor read a balance.
type StaffKey struct {
	Staff
	Tellers []StaffSecret
}

// Code implements codec.Value.
func (k *StaffKey) Code(c *codec.Coder) {
	k.Staff.Code(c)
	codec.List(c, &k.Tellers, format.MaxTellers)
}

// A StaffSecret is the part of a StaffKey that one teller heeds.
type StaffSecret struct {
	Teller format.Address
	Secret [32]byte
}

// Code implements codec.Value.
func (s *StaffSecret) Code(c *codec.Coder) {
	s.Teller.Code(c)
	c.Fixed(s.Secret[:])
}
