package partition

import (
	"bytes"
	"context"
	"fmt"
	"maps"

	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/ledger"
)

// planRecheck runs when the folder is opened.
func (w *Writer) planRecheck() error {
	whole, err := w.Book.Number(layout.WholeKey)
	switch {
	case err != nil || whole >= folder.WholeMark:
		return err
	case w.Book.Register.Known() == 0:
		return w.Book.Write(layout.PutNumber(layout.WholeKey, folder.WholeMark))
	}
	w.recheck.Due, w.recheck.Live = true, register.Edits{}
	w.recheck.End = w.Book.Register.Known()
	w.recheck.Last, err = w.Book.LastUnhashed()
	return err
}

// recheckFolder returns nil once the folder is known to be whole. After an outage it goes on where it was. It runs outside the loop.
func (w *Writer) recheckFolder(ctx context.Context) error {
	r := &w.recheck
	r.Mu.Lock()
	defer r.Mu.Unlock()
	if !r.Due {
		return nil
	}
	if err := w.checkNotAstray(ctx, 0); err != nil { // or the chain's ids would hide the lost ones
		return err
	}
	if r.Read == 0 {
		if err := w.Book.ForgetInherited(); err != nil {
			return err
		}
	}
	end := w.Book.Register.Known()
	all := folder.Reading{After: r.Read, To: end, Readers: folder.AuditReaders, OnlyLasting: true, WithSteps: true, Store: w.recheckPart, Progress: w.countProgress(r.Read, end)}
	if err := w.readSpans(ctx, all); err != nil {
		return err
	}
	edits, err := w.Book.DeleteAllBut(r.Live)
	if err != nil {
		return err
	}
	edits = append(edits, layout.PutNumber(layout.WholeKey, folder.WholeMark), w.Book.PutReach())
	for key, value := range r.Live {
		stored, err := w.Book.Register.Get(key)
		if err != nil {
			return err
		}
		if !bytes.Equal(stored, value) {
			edits = append(edits, statestore.Edit{Key: layout.RecordPrefix + key, Value: value})
		}
	}
	if err := w.Book.Write(edits...); err != nil {
		return err
	}
	r.Due, r.Live = false, nil
	return nil
}

func (w *Writer) recheckPart(l *history.Legacy) error {
	var lost []statestore.Edit
	for _, s := range l.Steps {
		if err := w.Book.CheckEvent(s); err != nil {
			return fmt.Errorf("check the state in %s: %w", w.Client.StorePath(w.options.State, w.Key, "writer"), err)
		}
		maps.Copy(w.recheck.Live, s.Live)
		if s.Tagged {
			continue
		}
		if tags, err := w.Book.Register.Get(ledger.TagsKey(s.Number)); err != nil {
			return err
		} else if tags != nil {
			lost = append(lost, statestore.Edit{Key: layout.RecordPrefix + ledger.TagsKey(s.Number)})
		}
	}
	if err := folder.Store(l, w.Book.Store, lost, layout.PutNumber(layout.WholeKey, 0)); err != nil {
		return fmt.Errorf("write the state folder: %w", err)
	}
	w.recheck.Read = max(w.recheck.Read, l.To)
	return nil
}
