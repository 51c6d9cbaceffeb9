package client

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"

	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// The Ref of a payment from a key's own balance is the key of its payout, encrypted. So it is the same in
// every state folder, tells others nothing of the id, and leads from a return to the note that was paid.

// refPrefix, and a Ref, is the store's key of the Origin of a payment that this folder made.
const refPrefix = "r"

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
			edits = append(edits, put(refPrefix+string(paid.Ref[:]), codePlace(&Origin{Number: e.Number, Index: uint16(i), Note: paid.NoteID})))
		}
	}
	return edits
}

func codePlace(o *Origin) fields {
	return func(c *codec.Coder) {
		codec.Uint(c, &o.Number)
		codec.Uint(c, &o.Index)
		o.Note.Code(c)
	}
}

// placeReturn has a return name the note that was paid, if this folder paid that or it had an id. It runs outside the loop.
func (w *Writer) placeReturn(note *Incoming) error {
	if note.Kind != KindReturn || note.Stamp.IsBounce() || note.Returns.Partition != w.key.Address() || note.For != nil {
		return nil
	}
	if found, err := get(w.book.store, refPrefix+string(note.Ref[:]), codePlace(note.Returns)); found || err != nil {
		return err
	}
	var paid ledger.PastPayout
	found, err := get(w.book.store, w.payoutOf(note.Ref), paid.Code)
	if found && !paid.Refuses() {
		note.Returns.Number, note.Returns.Note = paid.Number, paid.Note
	}
	return err
}

// payoutOf returns the store's key of the inherited payout that has a Ref.
func (w *Writer) payoutOf(ref Ref) string {
	w.refs().Decrypt(ref[:], ref[:])
	return payoutPrefix + string(ref[:])
}
