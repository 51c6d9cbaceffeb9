package oracle

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Told takes a reply as it leaves for the client. Clients count their answers, so a
// forwarder's doubt must take the place of the holder's answer, and never add to it.
func (c *Call) Told(reply codec.Value, forwardersDoubt bool) {
	ids := subjects(reply)
	if _, send := c.body.(*wire.Send); !send {
		ids = subjects(c.body) // the notes in a submit's Problem are its cause
	}
	for _, id := range ids {
		if c.doubted[id] && !forwardersDoubt {
			Fail("two answers", "a forwarder passed on an answer after its own")
		}
		c.owed[id]--
		if forwardersDoubt && c.owed[id] < 0 {
			Fail("two answers", "a forwarder doubted what had been answered")
		}
		if forwardersDoubt {
			c.doubted[id] = true
		}
	}
}

// subjects returns the notes that a send or its reply is about, and for anything else a zero id.
func subjects(body codec.Value) (ids []format.NoteID) {
	switch m := body.(type) {
	case *wire.Send:
		for i := range m.Notes {
			ids = append(ids, m.Notes[i].ID)
		}
	case *wire.Receipts:
		for i := range m.Notes {
			ids = append(ids, m.Notes[i].ID)
		}
	case *wire.Problem:
		ids = m.Notes
	}
	if len(ids) == 0 {
		return []format.NoteID{{}}
	}
	return ids
}
