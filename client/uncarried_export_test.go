package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/earlier"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
)

// showFirstRelease has this folder show a transition's payment, in an event of the first release's format.
func showFirstRelease(w *partition.Writer, number uint64, paid Outgoing) error {
	e := &Event{Header: Header{Partition: w.Key.Address(), Number: number}, Paid: []Outgoing{paid}}
	return w.Book.Write(putAsFirstRelease(e))
}

// putAsFirstRelease stores an event in that release's format.
func putAsFirstRelease(e *Event) statestore.Edit {
	value := layout.Put("", func(c *codec.Coder) { api.CodeEvent(e, c) }).Value
	for old := new(Event); layout.Decode(value, func(c *codec.Coder) { api.CodeEvent(old, c) }) != nil || !api.ExtrasOf(old).FirstRelease; old = new(Event) {
		value = value[:len(value)-1]
	}
	return statestore.Edit{Key: layout.Numbered(layout.EventPrefix, e.Number), Value: value}
}

// ShowFirstRelease has this folder show a transition's payment, in an event of the first release's format.
func (w *Writer) ShowFirstRelease(number uint64, paid Outgoing) error {
	return showFirstRelease(w.writer, number, paid)
}

// showOutputs has this folder show the outputs of a transition that no Writer made. It claims nothing.
func showOutputs(w *partition.Writer, h Header, outputs ...Outgoing) error {
	e := &Event{Header: h, Hash: h.Hash(w.Client.Net), Relayed: outputs}
	return w.Book.Write(layout.Put(layout.Numbered(layout.EventPrefix, h.Number), func(c *codec.Coder) { api.CodeEvent(e, c) }))
}

// ShowOutputs has this folder show the outputs of a transition that no Writer made. It claims nothing.
func (w *Writer) ShowOutputs(h Header, outputs ...Outgoing) error {
	return showOutputs(w.writer, h, outputs...)
}

// showDropped has this folder show a transition that consumed returns, and credited none for want of a tag or of a debt.
func showDropped(w *partition.Writer, h Header, tagged bool, notes ...Incoming) error {
	for i := range notes {
		notes[i].Stamp, notes[i].Discarded = &Stamp{Partition: notes[i].From, Number: 1}, earlier.ReasonNeverPaid
		if tagged {
			notes[i].Discarded = earlier.ReasonAlreadySpent
		}
	}
	e := &Event{Header: h, Hash: h.Hash(w.Client.Net), Received: notes}
	return w.Book.Write(layout.Put(layout.Numbered(layout.EventPrefix, h.Number), func(c *codec.Coder) { api.CodeEvent(e, c) }))
}

// ShowDropped has this folder show a transition that consumed returns, and credited none for want of a tag or of a debt.
func (w *Writer) ShowDropped(h Header, tagged bool, notes ...Incoming) error {
	return showDropped(w.writer, h, tagged, notes...)
}

// finishTally adds to a tally what the chain of a desk that has left shows.
func finishTally(ctx context.Context, c *remote.Conn, key Key, t *Tally) error {
	head, err := c.Head(ctx, key, key.Address())
	if err != nil {
		return err
	}
	return earlier.Finish((&folder.Records{Client: c, Key: key}), t, head.Number)
}

// FinishTally adds to a tally what the chain of a desk that has left shows.
func (c *Client) FinishTally(ctx context.Context, key Key, t *Tally) error {
	return finishTally(ctx, c.conn, key, t)
}
