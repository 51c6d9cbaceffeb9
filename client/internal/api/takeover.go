package api

import (
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A chain carries the idempotency keys that it paid or refused, and the edits of its register, inside
// its encrypted changes. A writer reads all that it missed before it signs anything. So a payment
// that is repeated at a standby is not made again, and the standby credits what the last writer would.

func PayoutKey(net *format.Network, id string) [16]byte {
	digest := net.Digest("idempotency key", func(c *codec.Coder) { c.Text(&id, MaxID) })
	return [16]byte(digest[:])
}

func PayoutStoreKey(net *format.Network, id string) string {
	key := PayoutKey(net, id)
	return layout.PayoutPrefix + string(key[:])
}
