package client

import (
	"noterelay.example/noterelay/internal/format/slip"
)

type (
	// A Ref is a payer's name for one payment. All the notes that the payment causes have it.
	Ref = slip.Ref
	// A Reason says why money did not move, or came back. It is an error too.
	Reason = slip.Reason
	// An Advice is a teller's word to a wallet: what has happened in its account, and what is left there.
	Advice = slip.Advice
)
