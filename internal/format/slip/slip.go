// Package slip defines what the notes of the tellers' money model say. A slip is
// the typed content of one note. docs/internals/slips.md has the exact bytes.
package slip

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Limits of a slip's fields.
const (
	MaxMemo      = 256 << 10
	MaxEnclosure = MaxMemo + 128 // a memo, with its seal
)

// A Slip is a pointer to one of this package's kinds of note.
type Slip interface {
	codec.Value
	// fits reports whether the slip may be in an output, or else in a direct note.
	fits(output bool) bool
}

var kinds = codec.NewUnion(map[uint8]codec.Value{
	1: new(Order), 2: new(Inquiry), 3: new(Transfer), 4: new(Return), 5: new(Advice),
	6: new(Recall), 7: new(Denial), 8: new(Declined), 9: new(Sweep), 10: new(Estate), 11: new(Question), 12: new(Control),
	13: new(Offer), 14: new(Take), 15: new(List), 16: new(Cancel), 17: new(Look), 18: new(Offers),
	19: new(Mandate), 20: new(Check), 21: new(StaffControl), 22: new(Report),
	23: new(Deposit), 24: new(Settlement), 25: new(Allowance),
})

// Any codes a slip of any kind.
type Any struct{ Slip Slip }

// Code implements codec.Value.
func (a *Any) Code(c *codec.Coder) {
	var value codec.Value = a.Slip
	kinds.Code(c, &value)
	if c.Decoding() {
		a.Slip, _ = value.(Slip)
	}
}

// Fits reports whether a note with this stamp may hold s. Only an output carries value, since only a transition debits.
func Fits(s Slip, stamp *format.Stamp) bool { return s.fits(stamp != nil) }

// Named returns the addresses in s that its recipient may have to seal a note to, or to check a signature of.
func Named(s Slip) []format.Address {
	switch s := s.(type) {
	case *Order:
		return []format.Address{s.Payee}
	case *Transfer:
		return []format.Address{s.Payer, s.Payee}
	case *Deposit:
		return []format.Address{s.Payer, s.Payee}
	case *Return:
		return []format.Address{s.Payer}
	case *Advice:
		if s.Event == Credited && !s.Open { // which a desk turns down
			return []format.Address{s.Party}
		}
	case *Recall:
		return []format.Address{s.Payer, s.Payee}
	case *Denial:
		return []format.Address{s.Payer}
	case *Mandate:
		return append(Named(s.Slip), s.Wallet)
	}
	return nil
}

// A Ref is the payer's name for one payment. It stays the same in every note that the payment causes.
// A wallet's begins with 6 bytes of Unix milliseconds, big-endian.
type Ref [16]byte

// Code implements codec.Value.
func (r *Ref) Code(c *codec.Coder) { c.Fixed(r[:]) }

func (r Ref) String() string { return hex.EncodeToString(r[:]) }

// MarshalText returns r in hexadecimal.
func (r Ref) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads 32 hexadecimal digits.
func (r *Ref) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(r)) {
		return errors.New("a ref has 32 hexadecimal digits")
	}
	_, err := hex.Decode(r[:], text)
	return err
}

// Time is when a wallet says that it drew r.
func (r Ref) Time() Time { return Time(binary.BigEndian.Uint64(r[:]) >> 16) }

// Undated is the Time of a Ref that follows from an id. It is the earliest, so a teller always looks for a verdict on such a Ref.
const Undated Time = 1

// A Time is Unix milliseconds.
type Time uint64

// At returns t as a Time.
func At(t time.Time) Time { return Time(max(t.UnixMilli(), 0)) }

// A Wallet is the half of an address that names its account. Nobody can find a key that shares it with another's.
type Wallet [16]byte

// WalletOf returns the name of a's account.
func WalletOf(a format.Address) Wallet { return Wallet(a[:]) }

// Code implements codec.Value.
func (w *Wallet) Code(c *codec.Coder) { c.Fixed(w[:]) }

// Home returns the teller that keeps w's account, out of a treasury's tellers. There must be one.
// It reads other bytes than a shard does, so that each teller's wallets spread over all shards.
func (w Wallet) Home(tellers []format.Address) format.Address {
	return tellers[binary.LittleEndian.Uint64(w[8:])%uint64(len(tellers))]
}

// A Payment is what all the notes about one payment agree on.
type Payment struct {
	Payer, Payee format.Address
	Ref          Ref
	Asset        string
	Amount       uint64
}

// Code implements codec.Value.
func (p *Payment) Code(c *codec.Coder) {
	p.Payer.Code(c)
	p.Payee.Code(c)
	p.Ref.Code(c)
	codeAmount(c, &p.Asset, &p.Amount)
}

func codeAmount(c *codec.Coder, asset *string, amount *uint64) {
	c.Text(asset, ledger.MaxAsset)
	codec.Uint(c, amount)
	if c.Decoding() {
		if err := ledger.CheckAsset(*asset, *amount); err != nil {
			c.Fail(err)
		}
	}
}

// require rejects input that breaks a rule between fields.
func require(c *codec.Coder, holds bool, rule string) {
	if c.Decoding() && !holds {
		c.Fail(errors.New(rule))
	}
}
