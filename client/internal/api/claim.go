package api

import (
	"errors"

	"noterelay.example/noterelay/client/internal/link"
)

// Passing reports whether an error is an outage, which trying again may outlast.
func Passing(err error) bool { return errors.Is(err, link.ErrTimeout) }
