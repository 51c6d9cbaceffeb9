package api

import (
	"context"
)

// OnlyIfPassing lets a takeover do without an archive that makes no sense.
func OnlyIfPassing(ctx context.Context, err error) error {
	if Passing(err) {
		return err
	}
	return context.Cause(ctx)
}
