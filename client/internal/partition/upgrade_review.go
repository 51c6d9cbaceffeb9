package partition

import (
	"errors"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// errReviewed ends the reading for a review, once the rest of the chain cannot change it.
var errReviewed = errors.New("the review is complete")

// mustReview reports a chain that the fifth release converted.
func (w *Writer) mustReview() bool {
	return w.chainRecord(upgrade.VersionKey) != nil && w.chainRecord(upgrade.ReviewedKey) == nil
}

// hadToSweep reports a desk that may have had earlier money.
func (w *Writer) hadToSweep() bool {
	return w.chainHas(money.SweepTable) || w.chainRecord(upgrade.UnsweptKey) != nil
}

// mayHaveInherited reports whether an estate may yet show that an entry of a review is made already.
func (w *Writer) mayHaveInherited(review *upgrade.Plan) bool {
	return slices.ContainsFunc(review.Asks(w.Key.Address()), func(party format.Address) bool { return w.chainHas(upgrade.EnteredPrefix(party)) })
}

// chainRecord returns a record as the chain has it, without the pipeline's edits, which may yet be dropped.
func (w *Writer) chainRecord(key string) []byte {
	value, _ := w.Book.Register.Get(key) // a folder that fails stops the writer
	return value
}

func (w *Writer) chainHas(prefix string) bool {
	first, _ := w.Book.Register.NextKey(prefix, wallets.TableEnd(prefix)) // likewise
	return strings.HasPrefix(first, prefix)
}

// markReviewed records a review that found nothing, which is worth no transition of its own.
func (c *conversion) markReviewed(d *booking.Draft) {
	if c.plan.FoundNothing() && d.Get(upgrade.ReviewedKey) == nil {
		c.plan.Make(d, 0)
	}
}
