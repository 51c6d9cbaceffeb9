package client

import (
	"noterelay.example/noterelay/client/internal/booking"
)

// ErrNoTellers refuses a desk's payment to a wallet, while its treasury has no tellers.
var ErrNoTellers = booking.ErrNoTellers
