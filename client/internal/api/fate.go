package api

import (
	"noterelay.example/noterelay/internal/format"
)

// A Fate is what became of a note.
type Fate string

// The fates of a note.
const (
	Unknown  Fate = "unknown" // the operators do not have it, or whether it came back cannot be told from here
	Waiting  Fate = "waiting"
	Consumed Fate = "consumed" // taken by its recipient, which may still send it back

	// Client.Fate, which has no key, never tells these.
	Arrived        Fate = "arrived"   // a teller has put it in its recipient's account or mailbox
	Unclaimed      Fate = "unclaimed" // it is in the account of a key that was never used, so Writer.Recall can take it back in time
	Returned       Fate = "returned"
	PartlyReturned Fate = "partly_returned"

	Settled Fate = "settled" // a bank has paid the payout outside, and may yet return it

	// Only an offer or a take has these. A desk's take that was refused is Returned.
	Filled Fate = "traded"  // both legs are paid
	Made   Fate = "offered" // a teller has reserved it, and may since have sold some or all
	Ended  Fate = "ended"   // what was left of it has been released
)

// A Place says which output of its chain a payment is.
type Place struct {
	Number   uint64
	Index    uint16
	Later    uint16         // it may as well be one of so many outputs after that
	Unlisted bool           // no transition lists it, as none of the first release's did
	Batch    bool           // further payments have the same id
	Deposit  bool           // it is a bank's
	Amount   uint64         // if the chain tells it
	Asset    string         // likewise
	Via      format.Address // the teller that a bank's note went to
	Treasury format.Hash    // if it is an order, which has no place
}
