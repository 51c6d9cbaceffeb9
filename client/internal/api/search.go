package api

import (
	"noterelay.example/noterelay/internal/format"
)

// A Payer is the transition that paid a note. It is zero for a direct note, and where that is not known.
type Payer struct {
	Chain  format.Address
	Number uint64
}
