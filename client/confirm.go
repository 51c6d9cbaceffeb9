package client

import "context"

// Confirm returns nil if no newer writer had claimed the chain when it was called, and otherwise ErrFenced. Call it after Claim.
func (w *Writer) Confirm(ctx context.Context) error {
	var confirmed func() bool
	return w.await(ctx, func() bool {
		if confirmed == nil {
			confirmed = w.core.Confirm()
		}
		return confirmed()
	})
}

// HasClaimed reports whether the writer is known to have fenced all earlier ones. It may be called after Close.
func (w *Writer) HasClaimed() (granted bool) {
	if !w.inLoop(func() { granted = w.core.Granted() }) {
		<-w.exited
		return w.core.Granted()
	}
	return granted
}
