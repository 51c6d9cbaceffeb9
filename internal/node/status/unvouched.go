package status

import (
	"context"
	"fmt"
	"math"
	"time"

	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
)

// unvouched tells of the shards that have resumed from disks that may be old, or returns nil.
func (n *Node) unvouched(ctx context.Context) *web.Unvouched {
	loops, _ := loop.GetAll(ctx, n.Loops, (*protocol.Core).Unvouched)
	u := catchup.Unvouched{Ago: math.MaxInt64}
	for _, more := range loops {
		if more != nil {
			u = catchup.Unvouched{Shards: u.Shards.Union(more.Shards), Operators: u.Operators | more.Operators, Ago: min(u.Ago, more.Ago)}
		}
	}
	if u.Operators == 0 {
		return nil
	}
	return &web.Unvouched{
		At: time.Now().Add(-u.Ago).UTC().Truncate(time.Second), Shards: u.Shards.Len(),
		Text: fmt.Sprintf("Writes resumed from the disks of %s, and nothing could prove that those are the latest. "+
			"After a plain power cut or reboot, nothing is lost. If %d of them were restored or replaced, or one together with its durable counter, acknowledged writes may be gone.",
			names(n.Network, u.Operators), len(n.Network.Operators)-n.Network.Majority()+1),
		Advice: `Ask those operators. If they were, or nobody is sure, a majority of the operators must run ` +
			`'noterelay node mark-recovery', which stops every payer until it has reconciled, ` +
			`and then 'noterelay audit': see "Too many old disks" in docs/runbook.md.`,
	}
}

// logUnvouched logs such a resumption, unless the last line told of it, and returns it.
func (n *Node) logUnvouched(ctx context.Context, logged *web.Unvouched) *web.Unvouched {
	u := n.unvouched(ctx)
	if u == nil || logged != nil && u.Text == logged.Text && u.At.Sub(logged.At) < remindEvery {
		return logged
	}
	n.Log.Warn("resumed from disks that may be old", "why", u.Text, "what_to_do", u.Advice)
	return u
}
