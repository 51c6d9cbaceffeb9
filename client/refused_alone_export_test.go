package client

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format/codec"
)

// RefuseAlone stores what release 0.7 did when it refused an order that had not left.
func (w *Writer) RefuseAlone(id string, p Payment) error {
	terms, tries, refusal := api.Fingerprint(&p, w.writer.Client.Net), uint64(1), "no operator answered"
	return w.writer.Book.Write(layout.Put(layout.PrivatePrefix+id, func(c *codec.Coder) {
		terms.Code(c)
		codec.Uint(c, &tries)
		c.Text(&refusal, layout.AnyLength)
	}))
}
