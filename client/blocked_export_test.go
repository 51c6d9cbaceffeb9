package client

import (
	"time"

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
