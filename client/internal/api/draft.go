package api

import (
	"cmp"

	"noterelay.example/noterelay/internal/format/slip"
)

// Why a note credits nothing, besides the reasons of the rules.
const (
	ReasonPassedOn = "it was passed on"
	ReasonDeclined = "it says that a direct note was not credited"
	ReasonAdvice   = "it is a teller's advice, and tells of no money that came in"
	ReasonRepeat   = "it repeats an order that was paid"
	// A reason for suspense begins with its cause.
	ReasonInSuspense = ", and is in suspense until someone settles it"
)

func WordsOf(why slip.Why) string { return cmp.Or(why.Words, why.Reason.String()) }
