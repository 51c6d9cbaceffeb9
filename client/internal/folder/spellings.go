package folder

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
)

// Whoever cleans a half-paid file, because its next id was rejected, must not pay the first half again. A chain has only
// digests of ids, but the folder that paid has their spelling. So there, a clean id stands for the misspelt one that reads the same.

// Spellings has the misspelt ids that a folder has used, by their clean forms. No release adds any now.
type Spellings map[string]string

func (s Spellings) code(c *codec.Coder) {
	layout.CodeMap(c, s, func(clean, used *string) {
		c.Text(clean, layout.AnyLength)
		c.Text(used, layout.AnyLength)
	})
}

// LoadSpellings looks among the ids under a prefix. Stands reports a record whose write was not refused.
func LoadSpellings(store statestore.Store, prefix string, stands func(record []byte) bool) (Spellings, error) {
	all := Spellings{}
	if found, err := layout.Get(store, layout.SpellingsKey, all.code); found || err != nil {
		return all, err
	}
	err := layout.Scan(store, prefix, func(id string, record []byte) error {
		if !api.IsMisspelt(id) || !stands(record) {
			return nil
		}
		clean := keyed.Cleaned(id)
		own, err := store.Get(prefix + clean)
		if own == nil && clean != "" && !api.IsMisspelt(clean) {
			all[clean] = id
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return all, store.Apply([]statestore.Edit{layout.Put(layout.SpellingsKey, all.code)})
}

func IsPaidEntry(record []byte) bool {
	var e Entry
	return layout.Decode(record, e.Code) == nil && e.Number > 0 && e.Refusal.Words == ""
}

func IsSentLetter(record []byte) bool {
	var l Letter
	return layout.Decode(record, l.Code) == nil && l.Outcome != api.Refused
}
