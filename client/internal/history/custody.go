package history

import (
	"errors"

	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Spoiled reports whether an error comes from a change that a thief may have written, which a recovered desk does without.
func Spoiled(key format.Key, err error) bool {
	return remote.WasRecovered(key) && errors.Is(err, ledger.ErrUnreadable)
}
