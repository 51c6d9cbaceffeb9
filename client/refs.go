package client

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"

	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
)

// The Ref of a payment from a key's own balance is the key of its payout, encrypted. So it is the same in
// every state folder, tells others nothing of the id, and leads from a return to the note that was paid.

func refCipher(net *Network, key Key) cipher.Block {
	seed := key.Seed()
	secret := net.Digest("ref key", func(c *codec.Coder) { c.Fixed(seed[:]) })
	block, _ := aes.NewCipher(secret[:]) // fails only for a bad key size
	return block
}

// RefOf returns the Ref of what key pays from its own balance under an id. The index is 0, or a payment's place in PayAll.
func (c *Client) RefOf(key Key, id string, index int) Ref {
	return refOf(c.net, refCipher(c.net, key), id, index)
}

// refOf draws a Ref at random if there is no id.
func refOf(net *Network, refs cipher.Block, id string, index int) (ref Ref) {
	if id == "" {
		_, _ = rand.Read(ref[:]) // documented never to fail
		return ref
	}
	ref = batchKey(net, id, index)
	refs.Encrypt(ref[:], ref[:])
	return ref
}

// putOrigins returns the edits that let placeReturn find the event's payments.
func (e *Event) putOrigins() (edits []statestore.Edit) {
	for i := range e.Paid {
		if paid := &e.Paid[i]; paid.Amount > 0 && paid.slip != nil {
			edits = append(edits, layout.Put(layout.RefPrefix+string(paid.Ref[:]), codePlace(&Origin{Number: e.Number, Index: uint16(i), Note: paid.NoteID})))
		}
	}
	return edits
}

func codePlace(o *Origin) layout.Fields {
	return func(c *codec.Coder) {
		codec.Uint(c, &o.Number)
		codec.Uint(c, &o.Index)
		o.Note.Code(c)
	}
}

func (w *Writer) needsPlace(note *Incoming) bool {
	return note.Kind == KindReturn && !note.Stamp.IsBounce() && note.Returns.Partition == w.key.Address() && note.For == nil && note.Returns.Number == 0
}

// placeReturn has a return name the note that was paid, if the store has that as its own.
func (w *Writer) placeReturn(note *Incoming) (err error) {
	if w.needsPlace(note) {
		_, err = layout.Get(w.book.store, layout.RefPrefix+string(note.Ref[:]), codePlace(note.Returns))
	}
	return err
}

// placeReturns does the same for every payment that had an id. It runs outside the loop.
func (w *Writer) placeReturns(ctx context.Context, notes []Incoming) error {
	var unplaced []*Origin
	var digests []crumb.Digest
	for i := range notes {
		if err := w.placeReturn(&notes[i]); err != nil {
			return err
		} else if w.needsPlace(&notes[i]) {
			var digest crumb.Digest
			w.refs().Decrypt(digest[:], notes[i].Ref[:])
			unplaced, digests = append(unplaced, notes[i].Returns), append(digests, digest)
		}
	}
	found, err := w.findPayouts(ctx, digests...)
	for i, origin := range unplaced {
		if paid := found[digests[i]]; paid != nil && !paid.Refuses() {
			origin.Number, origin.Note = paid.Number, paid.Note
		}
	}
	return err
}
