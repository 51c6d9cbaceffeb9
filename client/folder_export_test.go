package client

import "noterelay.example/noterelay/client/internal/statestore"

// FailFolder fails the state folder from outside the writer's loop, as a flush does that meets a full disk.
func (w *Writer) FailFolder() error {
	_, err := w.book.store.Stage([]statestore.Edit{{Key: "b"}, {Key: "a"}})
	return err
}
