package remote

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// The Ref of a payment from a key's own balance is the key of its payout, encrypted. So it is the same in
// every state folder, tells others nothing of the id, and leads from a return to the note that was paid.

func RefCipher(net *format.Network, key format.Key) cipher.Block {
	seed := key.Seed()
	secret := net.Digest("ref key", func(c *codec.Coder) { c.Fixed(seed[:]) })
	block, _ := aes.NewCipher(secret[:]) // fails only for a bad key size
	return block
}

// RefOf returns the Ref of what key pays from its own balance under an id. The index is 0, or a payment's place in PayAll.
func (c *Conn) RefOf(key format.Key, id string, index int) slip.Ref {
	return DeriveRef(c.Net, RefCipher(c.Net, key), id, index)
}

// DeriveRef draws a Ref at random if there is no id.
func DeriveRef(net *format.Network, refs cipher.Block, id string, index int) (ref slip.Ref) {
	if id == "" {
		_, _ = rand.Read(ref[:]) // documented never to fail
		return ref
	}
	ref = api.BatchKey(net, id, index)
	refs.Encrypt(ref[:], ref[:])
	return ref
}

// PutOrigins returns the edits that let placeReturn find the event's payments.
func PutOrigins(e *api.Event) (edits []statestore.Edit) {
	for i := range e.Paid {
		if paid := &e.Paid[i]; paid.Amount > 0 && api.UnsealedOf(paid).Slip != nil {
			edits = append(edits, layout.Put(layout.RefPrefix+string(paid.Ref[:]), CodePlace(&seal.Origin{Number: e.Number, Index: uint16(i), Note: paid.NoteID})))
		}
	}
	return edits
}

func CodePlace(o *seal.Origin) layout.Fields {
	return func(c *codec.Coder) {
		codec.Uint(c, &o.Number)
		codec.Uint(c, &o.Index)
		o.Note.Code(c)
	}
}
