package client

// WhileHeld runs f while the writer takes up neither answers nor payments.
func (w *Writer) WhileHeld(f func()) {
	held, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	w.post(func() { close(held); <-released })
	<-held
	f()
}
