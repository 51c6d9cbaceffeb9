package api

import (
	"time"

	"noterelay.example/noterelay/internal/format"
)

// Whoever asks a teller sends it a direct note, and waits for the output that answers it. That is two calls, which leave together.

// A Posted is a direct note that the library has sent to a teller by itself, and how that write ended.
type Posted struct {
	From, To format.Address
	Kind     Kind
	Began    time.Time
	Result
}
