package mailbox

import "noterelay.example/noterelay/internal/format"

// HasSince reports whether a mailbox holds a run from an arrival on. Unlike Usage, it looks up no older run.
func (b *Boxes) HasSince(mailbox format.Address, from uint64) (found bool) {
	b.scanArrivals(b.shardOf(mailbox), mailbox, from, b.Arrived(), func(listing) bool {
		found = true
		return false
	})
	return found
}
