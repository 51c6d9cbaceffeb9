package wire

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Await asks for a mailbox's outputs with a ticket: those that have just arrived, or else the next while it is Held.
// The answer is a Page with only those, and no cursor. It needs no key: only whoever awaits a note knows its ticket.
//
// An empty page proves nothing. An output was committed, and is on a majority unless the operator could not show that in time. So it must be fetched to be consumed.
type Await struct {
	Mailbox format.Address
	Ticket  format.Ticket
	Waited  Millis // for this answer, by earlier calls
}

// Held returns how long an operator may hold the call. That grows with the wait,
// or the wallets of a late teller would cost more for waiting than for being served.
func (m *Await) Held() time.Duration { return min(max(m.Waited.Duration(), AwaitFor), FetchWait) }

// Code implements codec.Value.
func (m *Await) Code(c *codec.Coder) {
	m.Mailbox.Code(c)
	m.Ticket.Code(c)
	codec.Uint(c, &m.Waited)
}

// MaxAwaiting is how many Awaits a replica answers for one mailbox at once, which bounds the work of an arrival. Further ones just wait out their time.
const MaxAwaiting = 128
