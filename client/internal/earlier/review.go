package earlier

import (
	"bytes"
	"errors"
	"strings"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/money"
)

// errReviewed ends the reading for a review, once the rest of the chain cannot change it.
var errReviewed = errors.New("the review is complete")

// mustReview reports a chain that the fifth or the sixth release converted.
func (w *migrator) mustReview() bool {
	return w.chainRecord(upgrade.VersionKey) != nil && !upgrade.IsReviewed(w.chainRecord(upgrade.ReviewedKey))
}

// hadToSweep reports a desk that may have had earlier money.
func (w *migrator) hadToSweep() bool {
	return w.chainHas(money.SweepTable) || w.chainRecord(upgrade.UnsweptKey) != nil
}

// followReview takes a transition from the conversion on. It returns errReviewed unless an earlier review is still to come, and may have put the same questions.
func (w *migrator) followReview(review *upgrade.Plan, edits map[string][]byte) error {
	switch earlier := w.chainRecord(upgrade.ReviewedKey); {
	case earlier == nil, !review.AsksAboutLeavers(w.Key.Address()):
	case bytes.Equal(edits[upgrade.ReviewedKey], earlier):
		review.DropAsked(edits, w.chainRecord)
	default:
		return nil
	}
	return errReviewed
}

// chainRecord returns a record as the chain has it, without the pipeline's edits, which may yet be dropped.
func (w *migrator) chainRecord(key string) []byte {
	value, _ := w.Book.Register.Get(key) // a folder that fails stops the writer
	return value
}

func (w *migrator) chainHas(prefix string) bool {
	first, _ := w.Book.Register.NextKey(prefix, layout.TableEnd(prefix)) // likewise
	return strings.HasPrefix(first, prefix)
}

// markReviewed records a review that found nothing, which is worth no transition of its own.
func (c *conversion) markReviewed(d *booking.Draft) {
	if c.plan.FoundNothing() && !upgrade.IsReviewed(d.Get(upgrade.ReviewedKey)) {
		c.plan.Make(d, 0)
	}
}
