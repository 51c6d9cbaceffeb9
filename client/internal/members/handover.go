package members

import (
	"errors"

	"noterelay.example/noterelay/client/internal/api"
)

// TurnsDown reports an error that is a check's verdict on a desk's leaving. Any other settles nothing, so the call is to be repeated.
func TurnsDown(err error) bool {
	return errors.Is(err, api.ErrInvalid) || errors.Is(err, ErrStranded) || errors.Is(err, ErrSuperseded)
}
