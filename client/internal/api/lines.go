package api

import (
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
)

// A NoteOpener opens one key's notes, and seals its slips. A writer keeps one, since the first note to or from each key costs an exchange.
type NoteOpener struct {
	net    *format.Network
	key    format.Key
	Opener *seal.Opener
	Sealer *seal.Sealer

	known map[format.NoteMark]CachedAdvice // notes from tellers, which a wallet does not open twice
}

// LazyOpener is cheap to make, because most polls find nothing.
func LazyOpener(net *format.Network, key format.Key) *NoteOpener {
	return &NoteOpener{net: net, key: key, Opener: seal.NewOpener(net, key), Sealer: seal.NewSealer(net, key)}
}

// Knowing returns an opener that shares o's lines.
func (o NoteOpener) Knowing(known map[format.NoteMark]CachedAdvice) *NoteOpener {
	o.known = known
	return &o
}

func (o *NoteOpener) RestoreLines(s statestore.Store) error {
	saved, err := s.Get(layout.LinesKey)
	seal.RestoreLines(o.Sealer, o.Opener, saved)
	return err
}

func (o *NoteOpener) SaveLines() []statestore.Edit {
	if saved := seal.SaveLines(o.Sealer, o.Opener); saved != nil {
		return []statestore.Edit{{Key: layout.LinesKey, Value: saved}}
	}
	return nil
}
