package folder

import (
	"errors"
	"fmt"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A store shows by itself that it has all its writes, but not those that an earlier release made. So such a folder is
// compared with the chain once, before the writer relies on it. The ids and the records that it lacks are put back.
// Events cannot be, so a folder that has lost any is refused, as is one with an event that is not the chain's. Inherited ids and
// records that the chain lacks are deleted: such a release may have read them from transitions that were then lost, and read on.

// WholeMark rises when the comparison finds more. Earlier ones left the ids of lost transitions.
const WholeMark = 3

// A Recheck is how far that has come. Until it has ended, nothing else changes the register.
type Recheck struct {
	End  uint64              // how far such a folder's register reached when it was opened
	Last []ledger.PastPayout // and its lastUnhashed then

	Mu   sync.Mutex
	Due  bool
	Read uint64         // the last transition
	Live register.Edits // as of that one, and stored only at the end, so that the folder never holds stale records
}

// ForgetInherited deletes the ids that were read from the chain, which is about to be read again.
func (b *Book) ForgetInherited() error {
	var edits []statestore.Edit
	err := layout.Scan(b.Store, layout.PayoutPrefix, func(key string, _ []byte) (err error) {
		edits = append(edits, statestore.Edit{Key: layout.PayoutPrefix + key})
		if len(edits) == StagedEntries {
			edits, err = nil, b.Write(edits...)
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.Write(edits...)
}

// DeleteAllBut returns the edits that delete each other record, tags aside.
func (b *Book) DeleteAllBut(kept register.Edits) (edits []statestore.Edit, _ error) {
	for _, table := range [][2]string{{"", history.FirstTags}, {history.PastTags, ledger.PastKeys}} {
		for key, err := range b.Register.Keys(table[0], table[1]) {
			if err != nil {
				return nil, err
			}
			if _, found := kept[key]; !found {
				edits = append(edits, statestore.Edit{Key: layout.RecordPrefix + key})
			}
		}
	}
	return edits, nil
}

// CheckEvent fails if a transition's event is another's, or if it has none and the next event does not say so.
func (b *Book) CheckEvent(s history.Step) error {
	if head, _ := b.Head(); s.Number > head.Number || s.Number <= b.Trimmed.Load() {
		return nil
	}
	if stored, err := b.Store.Get(layout.Numbered(layout.EventPrefix, s.Number)); err != nil || stored == nil && !s.Consumed && !s.Paid {
		return err
	}
	next, err := b.EventAfter(s.Number - 1)
	switch {
	case errors.Is(err, api.ErrTrimmed): // just now
		return nil
	case err != nil:
		return err
	case next.Number == s.Number && next.Hash != s.Hash:
		return writer.Astray(s.Number)
	case next.Number == s.Number, next.Rebuilt, next.PaidElsewhere && !s.Consumed:
		return nil
	}
	return fmt.Errorf("%w: it lacks the event of transition %d, as it does if a backup was copied over it", statestore.ErrDamaged, s.Number)
}
