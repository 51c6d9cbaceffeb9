package wallets

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// HeadOfSnapshot returns the last transition of a wallet's chain, or nil unless a page has all from its last snapshot on.
func HeadOfSnapshot(c *remote.Conn, key format.Key, page *wire.History) *api.Event {
	if len(page.Changes) == 0 {
		return nil
	}
	last := len(page.Changes) - 1
	first, head := page.Stretch.Headers[0].Number, &page.Stretch.Headers[last]
	e, err := api.OpenHead(c.Net, key, head, page.Changes[last])
	if err != nil || head.Number < page.Head || head.Account != (format.Hash{}) || first != max(api.ExtrasOf(e).Snapshot, 1) {
		return nil
	}
	if api.Replay(e, c.Net, key, func(yield func(*wire.History, error) bool) { yield(page, nil) }, nil) != nil {
		return nil
	}
	return e
}
