package client

import (
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/seal"
)

// A noteOpener opens one key's notes, and seals its slips. A writer keeps one, since the first note to or from each key costs an exchange.
type noteOpener struct {
	net    *Network
	key    Key
	opener *seal.Opener
	sealer *seal.Sealer

	known map[mark]gist // notes from tellers, which a wallet does not open twice
}

// lazyOpener is cheap to make, because most polls find nothing.
func lazyOpener(net *Network, key Key) *noteOpener {
	return &noteOpener{net: net, key: key, opener: seal.NewOpener(net, key), sealer: seal.NewSealer(net, key)}
}

// knowing returns an opener that shares o's lines.
func (o noteOpener) knowing(known map[mark]gist) *noteOpener {
	o.known = known
	return &o
}

func (o *noteOpener) restoreLines(s statestore.Store) error {
	saved, err := s.Get(layout.LinesKey)
	seal.RestoreLines(o.sealer, o.opener, saved)
	return err
}

func (o *noteOpener) saveLines() []statestore.Edit {
	if saved := seal.SaveLines(o.sealer, o.opener); saved != nil {
		return []statestore.Edit{{Key: layout.LinesKey, Value: saved}}
	}
	return nil
}
