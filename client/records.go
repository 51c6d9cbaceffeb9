package client

import (
	"noterelay.example/noterelay/client/internal/statestore"
)

// ErrChanged says that a running Writer has deleted a file that Records needed. Open them again.
var ErrChanged = statestore.ErrChanged
