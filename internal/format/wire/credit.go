package wire

import "noterelay.example/noterelay/internal/format/codec"

// Credit is an envelope's part in the flow control between two nodes. It counts bytes of work.
// The first two are running totals, so a lost or repeated envelope puts nothing out of step.
type Credit struct {
	Spent    uint64 // all that the sender's process has sent to the receiver
	Finished uint64 // the receiver's latest Spent, up to which the sender has dealt with all, durably
	Grant    uint64 // how far past that the receiver may go
}

// Code implements codec.Value.
func (m *Credit) Code(c *codec.Coder) {
	codec.Uint(c, &m.Spent)
	codec.Uint(c, &m.Finished)
	codec.Uint(c, &m.Grant)
}
