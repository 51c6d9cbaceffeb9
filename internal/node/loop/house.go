package loop

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/access"
)

// A House is all the loops of one node, in the order of their numbers. They share no Core, store, write counter or round,
// so each vouches only for what is on its own disk. They start and end together.
type House []*Loop

// Join tells each loop of the others. Call it before they take any input.
func (h House) Join() {
	for _, l := range h {
		l.house = h
	}
}

// Post has every loop's next turn call do.
func (h House) Post(do func(*protocol.Core)) {
	for _, l := range h {
		l.Post(do)
	}
}

// shareDebit has the other loops charge a token too, so that its allowance is the node's.
func (l *Loop) shareDebit(token format.TokenID, bytes int) {
	for _, mate := range l.house {
		if mate != l {
			mate.Post(func(core *protocol.Core) { core.Debit(token, bytes) })
		}
	}
}

// GetAll has every loop work out a value, all at once. It reports whether they did before ctx ended.
func GetAll[T any](ctx context.Context, h House, get func(*protocol.Core) T) ([]T, bool) {
	values, ran := make([]T, len(h)), make([]bool, len(h))
	var asking sync.WaitGroup
	for k, l := range h {
		asking.Go(func() { ran[k] = l.Do(ctx, func(core *protocol.Core) { values[k] = get(core) }) })
	}
	asking.Wait()
	if slices.Contains(ran, false) {
		return nil, false
	}
	return values, true
}

// Tick is the shortest of the loops' ticks.
func (h House) Tick() time.Duration {
	tick := h[0].Tick()
	for _, l := range h[1:] {
		tick = min(tick, l.Tick())
	}
	return tick
}

// Gather is how long the node would have a writer wait between transitions.
func (h House) Gather() time.Duration { return h[0].Gather() }

// Voting reports whether the node was caught up at its loops' last turns. Shards may be moving to some of them
// meanwhile, or clients and gateways would leave the node for as long as it deals its shards to new loops.
func (h House) Voting() bool {
	return slices.ContainsFunc(h, (*Loop).Voting) && !slices.ContainsFunc(h, func(l *Loop) bool { return !l.Welcoming() })
}

// Spare reports whether every loop has time to spare.
func (h House) Spare() bool { return !slices.ContainsFunc(h, func(l *Loop) bool { return !l.Spare() }) }

// Pressed reports whether any loop is.
func (h House) Pressed() bool { return slices.ContainsFunc(h, (*Loop).Pressed) }

// WaitsForDisk reports whether any loop's syncs take so long that it declines requests.
func (h House) WaitsForDisk() bool { return slices.ContainsFunc(h, (*Loop).WaitsForDisk) }

// Stalled returns the longest that a turn or a sync has been under way.
func (h House) Stalled() (longest time.Duration) {
	for _, l := range h {
		longest = max(longest, l.Stalled())
	}
	return longest
}

// NetworkTime is that of the first loop that knows it, or 0.
func (h House) NetworkTime() uint64 {
	for _, l := range h {
		if now := l.NetworkTime(); now != 0 {
			return now
		}
	}
	return 0
}

// Pong returns the answer to a client's ping. If a loop may be stuck, it returns that one's place instead, and the ping must wait for its turn.
func (h House) Pong() (pong *wire.Pong, stuck int) {
	for k, l := range h {
		switch own := l.Pong(); {
		case own == nil:
			return nil, k
		case pong == nil:
			pong = own
		default:
			pong.Time = cmp.Or(pong.Time, own.Time)
		}
	}
	pong.Voting = h.Voting()
	return pong, 0
}

// Bars reports whether any loop knows a token to be revoked.
func (h House) Bars(token *format.Token) bool {
	return slices.ContainsFunc(h, func(l *Loop) bool { return l.Revoked.Bars(token) })
}

// Revokes is Bars for a name.
func (h House) Revokes(name access.Name) bool {
	return slices.ContainsFunc(h, func(l *Loop) bool { return l.Revoked.Has(name) })
}

// Revocations counts those of the loop that knows most.
func (h House) Revocations() (most int) {
	for _, l := range h {
		most = max(most, l.Revoked.Len())
	}
	return most
}
