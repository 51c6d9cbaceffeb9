package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// LeaveUncommitted has this folder hold a transition with one payment, as a release before tellers did when it was killed.
func (w *Writer) LeaveUncommitted(t *format.Transition, paid Outgoing) error {
	net := w.writer.Client.Net
	e := &Event{Header: t.Header, Hash: t.Hash(net), Paid: []Outgoing{paid}}
	entry := folder.Entry{Fingerprint: api.Fingerprint(&paid.Payment, net)}
	return w.writer.Book.Write(
		layout.Put(layout.Numbered(layout.DraftPrefix, t.Number), t.Code),
		layout.Put(layout.Numbered(layout.EventPrefix, t.Number), func(c *codec.Coder) { api.CodeEvent(e, c) }),
		layout.Put(layout.IDPrefix+paid.ID, entry.Code),
	)
}

// LeaveCollection has this folder hold a transition that credits a note, as the first release did when it was killed.
func (w *Writer) LeaveCollection(t *format.Transition, note Incoming, after Balances) error {
	e := &Event{Header: t.Header, Hash: t.Hash(w.writer.Client.Net), Received: []Incoming{note}, Balances: after}
	return w.writer.Book.Write(layout.Put(layout.Numbered(layout.DraftPrefix, t.Number), t.Code), putAsFirstRelease(e))
}

// WaitingRuns returns the first page of this key's mailbox.
func (w *Writer) WaitingRuns(ctx context.Context) ([]format.Run, error) {
	box := mailbox.NewReader(w.writer.Client.Pool, w.writer.Key)
	defer box.Close()
	page, err := box.Next(ctx, false, 0)
	if err != nil {
		return nil, err
	}
	return page.Runs, nil
}
