package client_test

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/wire"
)

// fillMailbox sends notes of this size until an operator says that the mailbox is full.
// A send that merely ran out of time does not end it.
func (w *world) fillMailbox(key client.Key, size int) {
	w.t.Helper()
	filler, serial := w.connect(hasty), 0
	w.eventually("the mailbox is full", func() bool {
		serial++
		note := client.Opaque(w.Network, key.Address(), fmt.Appendf(make([]byte, size), "%d", serial))
		problem, declined := errors.AsType[*wire.Problem](filler.SendNotes(w.t.Context(), note)[0].Err)
		return declined && problem.Reason == wire.MailboxFull
	})
}
