package client

import (
	"noterelay.example/noterelay/internal/format/slip"
)

type (
	// Controls are what a teller allows one wallet. A frozen one can still be paid.
	Controls = slip.Controls
	// A Limit bounds the payments of one asset. A payer that has any can pay no asset that has none.
	Limit = slip.Limit
)

// Unlimited stands for a part of a Limit that is not set.
const Unlimited = slip.Unlimited
