package client

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
)

// tables returns the bytes of the keys and values in the writer's store, by their keys' first letters.
func tables(w *partition.Writer) (map[string]int, error) {
	tables, err := map[string]int{}, w.Book.Write()
	for key := "\x01"; err == nil; key += "\x00" {
		var value []byte
		key, value, err = w.Book.Store.Next(key, "\xff")
		if value == nil {
			break
		} else if key[:1] == layout.RecordPrefix {
			tables[key[:2]] += len(key) + len(value)
		} else {
			tables[key[:1]] += len(key) + len(value)
		}
	}
	return tables, err
}

// Tables returns the bytes of the keys and values in the writer's store, by their keys' first letters.
func (w *Writer) Tables() (map[string]int, error) {
	return tables(w.writer)
}

// collide leaves the crumb that another id with the same start would, from that transition.
func collide(w *partition.Writer, id string, number uint64) error {
	return w.Book.Write(crumb.Leave(api.PayoutKey(w.Client.Net, id), number))
}

// Collide leaves the crumb that another id with the same start would, from that transition.
func (w *Writer) Collide(id string, number uint64) error {
	return collide(w.writer, id, number)
}
