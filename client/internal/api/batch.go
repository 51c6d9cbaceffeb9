package api

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A batch is several payments under one idempotency key. The writer's state machine sees it as one
// payment, so it is queued, refused and repeated as a whole, and one transition holds all of it.
// In an event, it is a row of payments with the same ID.

// MaxBatch is the most payments in one PayAll. With MaxMemo for all their memos,
// a batch fits into a transition whatever notes that has consumed.
const MaxBatch = 256

// BatchKey returns the key of the payout that records a batch's payment at an index.
// The first has the key of a lone payment, so that a writer which knows no batches still finds the id used.
func BatchKey(net *format.Network, id string, index int) [16]byte {
	if index == 0 {
		return PayoutKey(net, id)
	}
	place := uint16(index)
	digest := net.Digest("further payment", func(c *codec.Coder) {
		c.Text(&id, MaxID)
		codec.Uint(c, &place)
	})
	return [16]byte(digest[:])
}
