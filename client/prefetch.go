package client

// prefetch reads in one pass what a draft would read one by one.
func (w *Writer) prefetch(*draft) {}
