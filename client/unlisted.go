package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/wire"
)

// A network file from before a treasury had tellers cannot tell their advices from forgeries. To consume
// one as such would lose its memo, and leave the balance wrong on every device. So the wallet stops.

func (c *Client) lacksTellers(treasury Hash) bool {
	return len(c.net.Tellers[treasury]) == 0 && slices.Contains(c.net.Trusted, treasury)
}

// checkTellersListed returns an ErrInvalid for an advice from a trusted treasury whose tellers the network file lacks.
func (c *Client) checkTellersListed(notes []Incoming) error {
	for i := range notes {
		if n := &notes[i]; n.Kind == KindAdvice && c.lacksTellers(n.Stamp.Account) {
			return invalid(fmt.Errorf("the treasury %v now keeps this wallet's money at tellers, which the network file does not list: get its new network file", n.Stamp.Account))
		}
	}
	return nil
}

// checkMailboxForTellers is checkTellersListed for the notes that wait.
func (c *Client) checkMailboxForTellers(ctx context.Context, key Key) (unlisted error) {
	if !slices.ContainsFunc(c.net.Trusted, c.lacksTellers) {
		return nil
	}
	opener := lazyOpener(c.net, key)
	_, err := c.skim(ctx, key, skimBytes, func(page *wire.Page) {
		notes := notesOf(page, func(n *Note) bool { return n.Stamp != nil && c.lacksTellers(n.Stamp.Account) })
		unlisted = cmp.Or(unlisted, c.checkTellersListed(openAll(opener, notes)))
	})
	return cmp.Or(err, unlisted)
}
