package client

import (
	"errors"

	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/money"
)

// errConverted ends the reading for a review, which needs nothing after the conversion.
var errConverted = errors.New("the chain was converted here")

// mustReview reports a chain that the fifth release converted, and that may have had earlier money: only such a desk has had to sweep.
func (w *Writer) mustReview() bool {
	if w.chainRecord(upgrade.VersionKey) == nil || w.chainRecord(upgrade.ReviewedKey) != nil {
		return false
	}
	swept, _ := w.book.register.NextKey(money.SweepTable, tableEnd(money.SweepTable)) // a folder that fails stops the writer
	return swept != "" || w.chainRecord(upgrade.UnsweptKey) != nil
}

// chainRecord returns a record as the chain has it, without the pipeline's edits, which may yet be dropped.
func (w *Writer) chainRecord(key string) []byte {
	value, _ := w.book.register.Get(key) // a folder that fails stops the writer
	return value
}
