package client

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/money"
)

// A failingStore takes no key with some prefix, until it is mended.
type failingStore struct {
	statestore.Store
	prefix string
	mended atomic.Bool
}

func (s *failingStore) Apply(edits []statestore.Edit) error {
	if !s.mended.Load() && slices.ContainsFunc(edits, func(e statestore.Edit) bool { return strings.HasPrefix(e.Key, s.prefix) }) {
		return errors.New("that record is out of reach")
	}
	return s.Store.Apply(edits)
}

// failToFetch fails each search of a new writer that fetches an order's old verdict, as when the operators' archives are down.
func failToFetch(w *partition.Writer, ref Ref) (mend func()) {
	s := &failingStore{prefix: layout.RecordPrefix + money.VerdictTable + string(ref[:6])} // which is its time
	w.InLoop(func() { s.Store, w.Book.Store = w.Book.Store, s })
	return func() {
		s.mended.Store(true)
		w.InLoop(w.RetryPostponed)
	}
}

// FailToFetch fails each search of a new writer that fetches an order's old verdict, as when the operators' archives are down.
func (w *Writer) FailToFetch(ref Ref) (mend func()) {
	return failToFetch(w.writer, ref)
}
