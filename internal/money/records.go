package money

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// The tables of the register. Each is the first byte of its records' keys. The rules also use ledger's debts, payouts and output keys.
const (
	AccountTable  = "A" // a teller's: an Account for each wallet
	VerdictTable  = "V" // a teller's: the verdict on each order
	GuardTable    = "J" // a teller's: the last guarded orders that each account has paid
	CreditTable   = "C" // a teller's: each credit to an account that was not open, and its undoing
	SweepTable    = "S" // how many sweeps a desk has sent each teller, and a teller has had from each desk
	SuspenseTable = "X" // a ledger.Sum for each owner and asset
	SettledTable  = "Y" // the owner of each payment out of suspense
	CourtesyTable = "N" // a teller's: how many of its Held are courtesies, in one record
	HeldTable     = "H" // a Held for each return or statement that waits, in the order of their recipients
	ViewTable     = "W" // a wallet's: a View of its account in each treasury
)

// Lasting reports a record that is written once and seldom read, so that it can go to an archive.
// All others are live, and grow only with the number of keys and of payments out of suspense.
func Lasting(key string) bool {
	return Ages(key) || key != "" && (key[:1] == SaleTable || key[:1] == OutcomeTable || key[:1] == BankTable)
}

// Ages reports a Lasting record of a teller's, whose folder drops it in time.
func Ages(key string) bool {
	return key != "" && (key[:1] == VerdictTable || key[:1] == CreditTable)
}

// An Account is what a teller keeps for one wallet.
type Account struct {
	Number   uint64          // of its last advice
	Holder   *format.Address // nil until it is open
	Funded   bool            // it has been credited
	Latest   slip.Time       // of the Refs that have a verdict. An order with a later one is new.
	Balances ledger.Balances // without those that are 0
	// unguarded is its last payment or deal that had no guard. Here it costs those no record of their own.
	unguarded madeEntry

	// These are kept only until it is open.
	Swept ledger.Balances // the part of Balances that sweeps brought
	Desk  deskKind        // if its key has turned out to be one's

	// These take no bytes until controls are set, and no read of their own.
	Controls slip.Controls
	spent    spending
	Replaced bool // its custody names another key than its first
}

// AccountKey holds a wallet's Account.
func AccountKey(w slip.Wallet) string { return AccountTable + string(w[:]) }

// Code implements codec.Value.
func (a *Account) Code(c *codec.Coder) {
	codec.Uint(c, &a.Number)
	open := a.Holder != nil
	c.Bool(&open)
	if open && c.Decoding() {
		a.Holder = new(format.Address)
	}
	if open {
		c.Fixed(a.Holder[len(slip.Wallet{}):]) // the key has the rest
	}
	unguarded := a.unguarded.number > 0
	c.BoolPair(&a.Funded, &unguarded)
	if unguarded {
		codec.Uint(c, &a.unguarded.number)
		codec.Uint(c, &a.unguarded.mark)
	}
	codec.Uint(c, &a.Latest)
	a.Balances.Code(c)
	if !open {
		a.Swept.Code(c)
		codec.Uint(c, &a.Desk)
	}
	if a.Controls.Version > 0 || a.Replaced || c.More() {
		a.Controls.Code(c)
		a.spent.Code(c)
	}
	if a.Replaced || c.More() {
		c.Bool(&a.Replaced)
	}
	if c.Decoding() && len(a.Balances) > slip.MaxAccountAssets {
		c.Fail(errors.New("an account has too many assets"))
	}
}

// A pastVerdict is what became of one order.
type pastVerdict struct {
	order  fingerprint
	reason slip.Reason // None if it was paid
	entry  uint64
	at     slip.Time // 0 if it is not known, as an earlier release recorded none
	got    uint64    // by a take
	paid   uint64    // for that. An earlier release recorded none, and charged a take's whole amount.
}

// isClosed reports the verdict of a cancel that came first. That knew no terms, so it answers an order with any.
func (v *pastVerdict) isClosed() bool { return v.order == fingerprint{} && v.reason != slip.None }

// A fingerprint tells a repeat from any other order. A wallet can find two orders with the same slip.Terms
// in minutes, and would then get its teller's signed word that the dearer one was paid.
type fingerprint [20]byte

func fingerprintOf(from format.Address, o *slip.Order) (f fingerprint) {
	codec.Borrow((&slip.Transfer{Payment: o.Payment(from), Enclosure: o.Enclosure}).Code, func(encoded []byte) {
		digest := sha256.Sum256(encoded)
		f = fingerprint(digest[:])
	})
	return f
}

// verdictKey begins with the Ref's time, so that a store appends these records and does not scatter them.
func verdictKey(w slip.Wallet, ref slip.Ref) string {
	digest := sha256.Sum256(append(w[:], ref[:]...))
	return VerdictTable + string(ref[:6]) + string(digest[:10])
}

// VerdictsFrom returns the least key of a verdict on a Ref of that time. Those of earlier Refs lie between VerdictTable and it.
func VerdictsFrom(t slip.Time) string {
	return VerdictTable + string(binary.BigEndian.AppendUint64(nil, uint64(t))[2:])
}

// IsVerdictFrom reports the key of a verdict on a Ref of that time or later.
func IsVerdictFrom(key string, t slip.Time) bool {
	return strings.HasPrefix(key, VerdictTable) && key >= VerdictsFrom(t)
}

func (v *pastVerdict) Code(c *codec.Coder) {
	c.Fixed(v.order[:])
	v.reason.Code(c)
	codec.Uint(c, &v.entry)
	if v.at > 0 || v.got > 0 || c.More() {
		codec.Uint(c, &v.at)
	}
	if v.got > 0 || c.More() {
		codec.Uint(c, &v.got)
	}
	if v.paid > 0 || c.More() {
		codec.Uint(c, &v.paid)
	}
}

// An unclaimed is a credit that can be undone for as long as its account is not open.
type unclaimed struct {
	by     format.Address // the member that it goes back to
	asset  string
	amount uint64
	until  slip.Time // the end of the period for claiming
}

// creditKeys returns the keys of an unclaimed, and of the slip.Reason for which it was undone.
func creditKeys(r *slip.Recall) (credit, undone string) {
	digest := sha256.Sum256(codec.Encode(r))
	credit = CreditTable + string(digest[:16])
	return credit, credit + "\x01"
}

func (u *unclaimed) Code(c *codec.Coder) {
	u.by.Code(c)
	c.Text(&u.asset, ledger.MaxAsset)
	codec.Uint(c, &u.amount)
	codec.Uint(c, &u.until)
}

// sweeps counts the notes between one desk and one teller.
type sweeps struct{ count, total uint64 }

func sweepKey(other format.Address) string { return SweepTable + string(other[:]) }

func (s *sweeps) Code(c *codec.Coder) {
	codec.Uint(c, &s.count)
	codec.Uint(c, &s.total)
}

// PayoutKey holds what a payer has paid a key outside the treasury, less what has come back. That key may return as much.
// For a desk's own payouts it is ledger.PaidOutKey.
func PayoutKey(payer, payee slip.Wallet, asset string) string {
	return ledger.PaidOutPrefix + string(payer[:]) + "\x00" + string(payee[:]) + asset
}

// SuspenseKey holds money of an owner's that could be neither credited nor sent back.
func SuspenseKey(owner slip.Wallet, asset string) string {
	return SuspenseTable + string(owner[:]) + asset
}

func settledKey(ref slip.Ref) string { return SettledTable + string(ref[:]) }

func debtKey(w slip.Wallet, asset string) string { return ledger.OwedPrefix + string(w[:]) + asset }

// A Held is an output that waits for room in its recipient's mailbox, or for its turn.
// An advice is held under the key of its mailbox, and To is its wallet.
type Held Output

// heldKey is unique, since one note causes at most one return. An account's statement has a zero cause.
func heldKey(to format.Address, cause format.NoteID) string {
	return HeldTable + string(to[:]) + string(cause[:])
}

// Code implements codec.Value.
func (h *Held) Code(c *codec.Coder) {
	h.To.Code(c)
	held := slip.Any{Slip: h.Slip}
	held.Code(c)
	h.Slip = held.Slip
}

// ViewKey holds a wallet's View of its account in a treasury.
func ViewKey(treasury format.Hash) string { return ViewTable + string(treasury[:]) }
