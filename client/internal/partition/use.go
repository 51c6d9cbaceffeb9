package partition

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/pause"
)

// showUseInTime is for a writer that follows its mailbox, and so may have no next use.
func (w *Writer) showUseInTime(ctx context.Context) {
	for w.mayOrder() && w.Client.ClaimPayments(ctx, w.Key) != nil && pause.For(ctx, wallets.InquiryPatience) {
	}
}

// showingUse has a payment that the operators have answered show the wallet's use, before it reports.
func (w *Writer) showingUse(done func(api.Result)) func(api.Result) {
	asked := time.Now()
	return func(result api.Result) {
		if w.mayOrder() && (result.Outcome == api.Saved || result.Outcome == api.Refused && !api.Passing(result.Err) || !result.Acked.IsZero()) {
			ctx, cancel := context.WithTimeoutCause(w.ordering.life, max(w.Client.Pool.Timeout-time.Since(asked), pool.Grace), link.ErrTimeout)
			defer cancel()
			w.Wallet.ShowUse(ctx, result.Outcome == api.Saved && result.Number > 0)
		}
		done(result)
	}
}
