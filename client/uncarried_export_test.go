package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
)

// ShowFirstRelease has this folder show a transition's payment, in an event of the first release's format.
func (w *Writer) ShowFirstRelease(number uint64, paid Outgoing) error {
	e := &Event{Header: Header{Partition: w.key.Address(), Number: number}, Paid: []Outgoing{paid}}
	value := layout.Put("", e.code).Value
	for old := new(Event); layout.Decode(value, old.code) != nil || !old.firstRelease; old = new(Event) {
		value = value[:len(value)-1]
	}
	return w.book.write(statestore.Edit{Key: layout.Numbered(layout.EventPrefix, number), Value: value})
}

// ShowOutputs has this folder show the outputs of a transition that no Writer made. It claims nothing.
func (w *Writer) ShowOutputs(h Header, outputs ...Outgoing) error {
	e := &Event{Header: h, Hash: h.Hash(w.client.net), Relayed: outputs}
	return w.book.write(layout.Put(layout.Numbered(layout.EventPrefix, h.Number), e.code))
}

// ShowDropped has this folder show a transition that consumed returns, and credited none for want of a tag or of a debt.
func (w *Writer) ShowDropped(h Header, tagged bool, notes ...Incoming) error {
	for i := range notes {
		notes[i].Stamp, notes[i].Discarded = &Stamp{Partition: notes[i].From, Number: 1}, reasonNeverPaid
		if tagged {
			notes[i].Discarded = reasonAlreadySpent
		}
	}
	e := &Event{Header: h, Hash: h.Hash(w.client.net), Received: notes}
	return w.book.write(layout.Put(layout.Numbered(layout.EventPrefix, h.Number), e.code))
}

// FinishTally adds to a tally what the chain of a desk that has left shows.
func (c *Client) FinishTally(ctx context.Context, key Key, t *Tally) error {
	head, err := c.Head(ctx, key, key.Address())
	if err != nil {
		return err
	}
	return (&Records{client: c, key: key}).finish(t, head.Number)
}
