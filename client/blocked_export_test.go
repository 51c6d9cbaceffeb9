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
