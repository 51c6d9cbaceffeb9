package partition

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
)

// learnEarlyPolicy has a wallet with no policy take on the early one, if there is any. It runs outside the loop.
func (w *Writer) learnEarlyPolicy(ctx context.Context) error {
	lacks := w.options.Accept == nil && !w.options.Opaque && w.account.Load() == nil
	if lacks {
		w.InLoop(func() { lacks = w.duties.policy == nil })
	}
	if !lacks {
		return nil
	}
	early, err := w.Client.EarlyPolicy(ctx, w.Key)
	if early != nil {
		w.InLoop(func() {
			w.duties.early = early
			w.reviewDuties()
		})
	}
	return err
}

// fromStranger reports a note whose fate a policy could change. Most wallets never get one, and so never ask for theirs.
func (w *Writer) fromStranger(note api.Incoming) bool {
	return !api.ByDesk(&note) || !slices.Contains(w.Client.Net.Trusted, note.Stamp.Account)
}
