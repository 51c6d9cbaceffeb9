package sending

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/tracing"
)

// Find is Outbox.Find, for an outbox of the same key.
func Find(ctx context.Context, r *folder.Records, outbox *Outbox, id string) (api.Sent, error) {
	after, err := tracing.VouchesForLasting(ctx, r)
	if err != nil {
		return api.Sent{}, err
	}
	if after > 0 {
		if known, err := r.Knows(id); err != nil {
			return api.Sent{}, err
		} else if known {
			after = 0
		}
	}
	return outbox.findAfter(ctx, id, after)
}
