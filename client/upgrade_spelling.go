package client

import (
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
)

// Whoever cleans a half-paid file, because its next id was rejected, must not pay the first half again. A chain has only
// digests of ids, but the folder that paid has their spelling. So there, a clean id stands for the misspelt one that reads the same.

// spellings has the misspelt ids that a folder has used, by their clean forms. No release adds any now.
type spellings map[string]string

func (s spellings) code(c *codec.Coder) {
	layout.CodeMap(c, s, func(clean, used *string) {
		c.Text(clean, layout.AnyLength)
		c.Text(used, layout.AnyLength)
	})
}

// loadSpellings looks among the ids under a prefix. Stands reports a record whose write was not refused.
func loadSpellings(store statestore.Store, prefix string, stands func(record []byte) bool) (spellings, error) {
	all := spellings{}
	if found, err := layout.Get(store, layout.SpellingsKey, all.code); found || err != nil {
		return all, err
	}
	err := layout.Scan(store, prefix, func(id string, record []byte) error {
		if !isMisspelt(id) || !stands(record) {
			return nil
		}
		clean := keyed.Cleaned(id)
		own, err := store.Get(prefix + clean)
		if own == nil && clean != "" && !isMisspelt(clean) {
			all[clean] = id
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return all, store.Apply([]statestore.Edit{layout.Put(layout.SpellingsKey, all.code)})
}

func isPaidEntry(record []byte) bool {
	var e entry
	return layout.Decode(record, e.code) == nil && e.number > 0 && e.reason == ""
}

func isSentLetter(record []byte) bool {
	var l letter
	return layout.Decode(record, l.code) == nil && l.outcome != Refused
}

// submitAsSpelt repeats a batch under an earlier spelling of its id, unless that one's transition never committed. It runs outside the loop.
func (w *Writer) submitAsSpelt(id string, batch []Outgoing, done func(Result)) {
	used, err := w.hasUsed(id)
	if err != nil {
		done(inDoubt(NoteID{}, idUnchecked(err)))
		return
	}
	for i := 0; used && i < len(batch); i++ {
		batch[i].ID = id
	}
	w.route(batch, done)
}
