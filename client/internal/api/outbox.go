package api

import (
	"noterelay.example/noterelay/internal/format"
)

// A Sent is a note in an Outbox.
type Sent struct {
	ID string // the idempotency key
	To format.Address
	// Kind is KindOffer or KindTake if Find has shown that the id is a deal's.
	Kind Kind
	Result

	inner Whereabouts
}

// Whereabouts is the part of Sent that only the library sees.
type Whereabouts struct {
	Place Place // of a payment, as far as Find could tell it
}

// WhereaboutsOf returns it.
func WhereaboutsOf(v *Sent) *Whereabouts { return &v.inner }
