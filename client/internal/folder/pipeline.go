package folder

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A Pending is the content of a transition that is not known to be committed.
type Pending struct {
	*api.Event
	Signed   *format.Transition
	Payments []*writer.Payment
	Weight   int   // of its notes
	Sizes    []int // that each takes at an operator; only until it is signed
	Ahead    Ahead // likewise

	Repeated     []ledger.Edit // if it is a snapshot; only until it is signed
	LowDisks     bool          // it was kept small
	Unlists      bool          // it must be a checkpoint
	Final        bool          // its change is the farewell, and so is kept small too
	StatesPolicy bool
	Moves        bool // it does a duty, such as sweeping
	StatesKeep   bool
	Leaving      *format.Leaving // that its change states
}
