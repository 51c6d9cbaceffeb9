package history

import (
	"crypto/sha256"
	"encoding/binary"

	"noterelay.example/noterelay/internal/format/codec"
)

// These rows say what money moved, and not which notes carried it. So they hold however a treasury keeps its wallets' accounts.

// A Ref names a payment or an order. Zero names none.
type Ref uint64

// RefOf shortens a payment's idempotency key.
func RefOf(id string) Ref {
	if id == "" {
		return 0
	}
	sum := sha256.Sum256([]byte(id))
	return Ref(binary.BigEndian.Uint64(sum[:]))
}

// A Try is one call that paid under an idempotency key. A repeat gets another row.
type Try struct {
	Payment   Ref
	Order     Ref // that a purchase names in its memo
	Payer, To Party
	Amount    uint64
	Outcome   Outcome
}

// Code implements codec.Value.
func (t *Try) Code(c *codec.Coder) {
	codec.Uint(c, &t.Payment)
	codec.Uint(c, &t.Order)
	t.Payer.Code(c)
	t.To.Code(c)
	codec.Uint(c, &t.Amount)
	codec.Uint(c, &t.Outcome)
}

// An Entry is a kind of Booking.
type Entry uint8

// The kinds of booking.
const (
	Debited  Entry = iota // the payment Ref was taken from its payer
	PaidOut               // a desk paid Wallet, under Ref if it gave an id
	Credited              // a shop credited the order Ref, or a part of it
	Opened                // Wallet opened its account, so its payouts are final
	Recalled              // the payout Ref was taken back from Wallet
	Bought                // Wallet got this by the take Ref. What it paid is Debited, and at the maker Credited.
	Holds                 // Wallet then has this much of what it has bought
	Sold                  // the maker gave this for the take Ref
)

// A Booking is a movement of money in a signed transition. It counts if that commits.
type Booking struct {
	Step
	Entry  Entry
	Index  uint32 // tells the transition's bookings of one kind apart
	Ref    Ref
	Wallet Party
	Amount uint64
	// RecallFrom is the earliest time at which a payout may be taken back.
	RecallFrom Time
}

// Code implements codec.Value.
func (b *Booking) Code(c *codec.Coder) {
	b.Step.Code(c)
	codec.Uint(c, &b.Entry)
	codec.Uint(c, &b.Index)
	codec.Uint(c, &b.Ref)
	b.Wallet.Code(c)
	codec.Uint(c, &b.Amount)
	codec.Uint(c, &b.RecallFrom)
}
