package client

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/partition"
)

// blockForAnHour has the writer take a mailbox for full.
func blockForAnHour(w *partition.Writer, mailbox Address) {
	w.InLoop(func() { w.Block(mailbox, w.Core.Now.Add(time.Hour)) })
}

// BlockForAnHour has the writer take a mailbox for full.
func (w *Writer) BlockForAnHour(mailbox Address) {
	blockForAnHour(w.writer, mailbox)
}

// KnowsOfLowDisks reports whether the operators have ever refused one of the writer's transitions for lack of space.
func (w *Writer) KnowsOfLowDisks() (knows bool) {
	w.writer.InLoop(func() { knows = !w.writer.LowDisksUntil().IsZero() })
	return knows
}

// HasInMailbox reports whether a note is known to wait in a mailbox.
func (c *Client) HasInMailbox(ctx context.Context, mailbox Address, note NoteID) bool {
	fate, _ := c.conn.Search(ctx, mailbox, note, api.Payer{})
	return fate == api.Waiting
}
