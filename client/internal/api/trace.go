package api

import (
	"cmp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// A Leg is one note of a payment, and where it is.
type Leg struct {
	Part   // Via is the recipient, or a teller on the way
	To     format.Address
	Asset  string   // if it is known
	Ref    slip.Ref // zero for a direct note, and for a payment of an earlier release
	Number uint64   // of the transition that paid it; 0 for a direct note, or if that is not known
	Index  uint16   // among that transition's outputs
	Saved  bool     // Trace sets it to whether the operators have the note, or had it until it was consumed
	Fate   Fate
	Reason string // why it was returned, in the words of whoever returned it, if they are known
	BackIn uint64 // the transition that consumed its return, if Trace has found one
	// BeforeRecovery says that the Fate of an order is Unknown, since a recovery of the operators has come after its verdict.
	BeforeRecovery bool
	// Take says that it is a desk's take. That is Saved once it is sent, and only its Fate tells the verdict.
	Take bool
	// Deposit says that it is a bank's, which is Returned if it is declined.
	Deposit bool

	inner Trail
}

// Trail is the part of Leg that only the library sees.
type Trail struct {
	Later    uint16 // these are as in a place
	Treasury format.Hash
	Unlisted bool
	PaidAt   time.Time // by the clock of the teller that paid an order, once Trace has its verdict
	ViaDesk  bool      // an earlier release paid it to a trusted desk, whose word shows that it came back
}

// TrailOf returns it.
func TrailOf(v *Leg) *Trail { return &v.inner }

// Leg returns the one leg of a note that goes straight to its recipient.
func (s Sent) Leg() Leg {
	at := s.inner.Place
	return Leg{
		Part: Part{Via: cmp.Or(at.Via, s.To), NoteID: s.NoteID, Amount: at.Amount}, To: s.To, Asset: at.Asset,
		Ref: s.Ref, Saved: s.Outcome == Saved, Number: at.Number, Index: at.Index, Deposit: at.Deposit,
		inner: Trail{Treasury: at.Treasury, Later: at.Later, Unlisted: at.Unlisted},
	}
}

// Direct reports whether the leg is a direct note, and no payment.
func (leg *Leg) Direct() bool {
	return leg.Number == 0 && !leg.inner.Unlisted && leg.Ref == slip.Ref{} && leg.NoteID != format.NoteID{}
}

// FateOf sums up a payment's legs: it is that of the leg which has come least far, unless some were returned.
func FateOf(legs []Leg) Fate {
	some := func(fate Fate) bool { return slices.ContainsFunc(legs, func(l Leg) bool { return l.Fate == fate }) }
	leastFirst := []Fate{PartlyReturned, Unknown, Waiting, Unclaimed, Arrived, Consumed, Settled, Made, Ended, Filled}
	for _, fate := range leastFirst {
		switch {
		case some(fate) && some(Returned):
			return PartlyReturned
		case some(fate):
			return fate
		}
	}
	if len(legs) == 0 {
		return Unknown
	}
	return Returned
}
