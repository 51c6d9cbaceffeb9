package client

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/wallets"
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

// IsHeldBack reports whether an operator says that one key's outputs wait for room in another's mailbox.
func (c *Client) IsHeldBack(ctx context.Context, from, to Address) bool {
	return wallets.MishapsOf(ctx, c.conn, from, to).HeldBack
}
