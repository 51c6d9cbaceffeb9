package client

import (
	"noterelay.example/noterelay/internal/format/seal"
)

// An Origin names one output: the partition that paid it, the transition's number, its place there, and its id.
// Where no one output is known, the number is 0, and the id is the payment's Ref followed by zeros, or that of a direct note.
type Origin = seal.Origin

// A Route marks an output as a return, or as a payment in another's name. That of a plain payment is zero.
type Route = seal.Route
