package client

import "time"

// BlockForAnHour has the writer take a mailbox for full.
func (w *Writer) BlockForAnHour(mailbox Address) {
	w.inLoop(func() { w.block(mailbox, w.core.Now.Add(time.Hour)) })
}
