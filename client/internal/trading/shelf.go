package trading

import (
	"context"
	"fmt"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/format/slip"
)

var errEndedOffers = fmt.Errorf("%w: this desk has %d offers whose money has not all come back, and some have ended. "+
	"Have it receive, see that each teller runs, and repeat this", link.ErrBusy, slip.MaxDeskOffers)

// checkShelf keeps a new offer from being refused for good, if only offers that have ended leave it no room.
func checkShelf(ctx context.Context, w *partition.Writer, t *trader, id string) error {
	books, err := booksAfter(ctx, w, t, 0)
	if err != nil || !books.EndedOffersFillShelf() {
		return err
	}
	_, made := ownOffer(w, refOfOffer(w, id, nil))
	if _, decided := w.StoredResult(id, nil); made || decided {
		return nil
	}
	return errEndedOffers
}
