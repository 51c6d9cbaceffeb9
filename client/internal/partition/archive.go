package partition

import (
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
)

// archiveIfDue follows each commit.
func (w *Writer) archiveIfDue() {
	a, before := &w.Archiving, w.Book.Unarchived.Load()
	_, reached := w.Book.Gap.Bounds()
	mayLag := a.Due == 0 && reached > 0 && remote.WasRecovered(w.Key) // a new key begins with none
	if a.Running || !mayLag && before < max(a.Due, history.LeastTail) || w.account.Load() == nil {
		return
	}
	a.Running = true
	go func() {
		weight, due, err := w.shelf().ArchiveDue(w.Life, before, reached)
		if remote.WasRecovered(w.Key) {
			w.Book.Gap.SetFinder(nil) // which may be a borrowed one
		}
		if err == nil {
			err = w.ForgetArchived(w.Life)
		}
		if err != nil { // a takeover only has more to read until the next try
			weight, due = before, before+history.LeastTail/4
		}
		w.Book.Unarchived.Add(weight - before) // which keeps what has committed meanwhile
		w.Post(func() { w.Archiving = history.Archiving{Due: due} })
	}()
}

func (w *Writer) shelf() history.Shelf { return history.Shelf{Client: w.Client, Key: w.Key} }
