package client

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
)

// showLegs has this folder know where an id's payment went.
func showLegs(w *partition.Writer, id string, legs ...Leg) error {
	return w.Book.Write(layout.Put(layout.LegsPrefix+id, folder.CodeLegs(&legs)))
}

// ShowLegs has this folder know where an id's payment went.
func (w *Writer) ShowLegs(id string, legs ...Leg) error {
	return showLegs(w.writer, id, legs...)
}

// DigestOfID returns the name by which a chain lists an id.
var DigestOfID = api.PayoutKey
