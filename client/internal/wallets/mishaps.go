package wallets

import (
	"context"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
)

// crowdedBytes is how much must wait for a mailbox to count as full, whatever an operator says.
const crowdedBytes = 128 << 10

// MishapsOf says whether a teller's notes wait for room in a wallet's mailbox, or may for all that is known, and when the operators last recovered.
// Only they know their quotas. It takes one's word, which may lag, so a crowded mailbox counts as full too.
func MishapsOf(ctx context.Context, c *remote.Conn, teller, wallet format.Address) mishaps {
	standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: &wire.AskStanding{Mailbox: teller, Start: true, Towards: &wallet}}, nil)
	if err != nil { // so the worst may be true
		return mishaps{true, slip.At(c.Now()) + 1}
	}
	return mishaps{standing.Blocked, slip.Time(standing.Recovered)}
}

// mishaps are why a wallet's advices may not tell its balance.
type mishaps struct {
	HeldBack  bool
	Recovered slip.Time
}
