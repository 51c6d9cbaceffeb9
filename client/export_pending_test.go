package client

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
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
