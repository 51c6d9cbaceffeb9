package client

import (
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
)

// Tables returns the bytes of the keys and values in the writer's store, by their keys' first letters.
func (w *Writer) Tables() (map[string]int, error) {
	tables, err := map[string]int{}, w.book.write()
	for key := "\x01"; err == nil; key += "\x00" {
		var value []byte
		key, value, err = w.book.store.Next(key, "\xff")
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

// Collide leaves the crumb that another id with the same start would, from that transition.
func (w *Writer) Collide(id string, number uint64) error {
	return w.book.write(crumb.Leave(payoutKey(w.client.net, id), number))
}
