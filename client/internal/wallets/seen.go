package wallets

import (
	"errors"
	"slices"

	"noterelay.example/noterelay/internal/format/wire"
)

// errSkippedTooMuch ends a look that must rebuild the purse, and lacks some of the advices for that.
var errSkippedTooMuch = errors.New("the purse needs the advices that were skipped")

// WorthSkipping reports whether a wallet that has seen so many advices should name them. One more makes it clear them, which takes them all.
func WorthSkipping(seen int) bool { return seen > 0 && seen+1 < ClearAt }

// skippable returns the advices that a look need not be sent again, or nil. An early answer is sent, since only that shows it to be on a majority.
func (w *Wallet) skippable(p *Purse) *wire.Seen {
	if !p.heard || !WorthSkipping(len(p.Seen)) {
		return nil
	}
	seen := &wire.Seen{Number: p.Number}
	for mark, cached := range p.Seen {
		if len(cached) > 0 && !w.early.has(mark) {
			seen.Marks = append(seen.Marks, mark)
		}
	}
	slices.Sort(seen.Marks)
	return seen
}
