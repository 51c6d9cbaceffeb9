package earlier

import (
	"context"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// LastWithDues returns, for each asset, the last transition after which a wallet's own balance still counted its Dues, as releases without tellers had it.
// The next one takes them out, which shows in its Posting as Adjusted.
func LastWithDues(ctx context.Context, c *remote.Conn, key format.Key) (map[string]uint64, error) {
	last, counts := map[string]uint64{}, map[string]bool{}
	for past, err := range history.Changes(ctx, c, key, 1, 0) {
		if err != nil {
			return nil, err
		}
		for name, value := range api.EditsOf(past.Change) {
			if asset, is := strings.CutPrefix(name, ledger.BackingKey("")); is {
				counts[asset] = value != nil
			}
		}
		for asset, still := range counts {
			if still {
				last[asset] = past.Header.Number
			}
		}
	}
	return last, nil
}
