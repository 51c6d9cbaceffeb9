package client

// ShowRelayed is ShowPaid for an output with a route.
func (w *Writer) ShowRelayed(out Outgoing) error {
	e, err := w.book.eventAfter(w.State().Number - 1)
	if err != nil {
		return err
	}
	e.Relayed = []Outgoing{out}
	return w.book.write(put(numbered(eventPrefix, e.Number), e.code))
}
