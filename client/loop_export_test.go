package client

import (
	"noterelay.example/noterelay/client/internal/partition"
)

// whileHeld runs f while the writer takes up neither answers nor payments.
func whileHeld(w *partition.Writer, f func()) {
	held, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	w.Post(func() { close(held); <-released })
	<-held
	f()
}

// WhileHeld runs f while the writer takes up neither answers nor payments.
func (w *Writer) WhileHeld(f func()) {
	whileHeld(w.writer, f)
}

// IsOpen reports whether the writer works on an id.
func (w *Writer) IsOpen(id string) (open bool) {
	w.writer.InLoop(func() { open = w.writer.Core.IsOpen(id) })
	return open
}
