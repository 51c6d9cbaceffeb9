package client

import "noterelay.example/noterelay/client/internal/layout"

// ShowLegs has this folder know where an id's payment went.
func (w *Writer) ShowLegs(id string, legs ...Leg) error {
	return w.book.write(layout.Put(layout.LegsPrefix+id, codeLegs(&legs)))
}

// DigestOfID returns the name by which a chain lists an id.
var DigestOfID = payoutKey
