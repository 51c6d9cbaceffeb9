package front

import (
	"cmp"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/access"
)

const (
	// UnitBytes is what one unit of a token's rate pays for.
	UnitBytes = 4 << 10

	wholeRate      = 50_000
	leastFrameRoom = 2 * wire.MaxFrame
	maxTokens      = 1 << 17 // whose shares are tracked
)

// Part returns a token's part of something. That grows with its rate, to all of it at wholeRate.
func Part(token *format.Token, whole int64) int64 {
	return whole * min(int64(token.Rate), wholeRate) / wholeRate
}

// Shares keeps one value for all the uses of each recent token. Any goroutine may use it.
type Shares[T any] struct {
	known *lru.Cache[shareName, *T]
	fresh func(*format.Token) *T
}

// A shareName has the rate too, since a token that is renewed at another keeps its id.
type shareName struct {
	access.Name
	rate uint32
}

// NewShares returns shares that each begin as fresh makes them.
func NewShares[T any](fresh func(*format.Token) *T) Shares[T] {
	known, _ := lru.New[shareName, *T](maxTokens) // fails only for a size below 1
	return Shares[T]{known, fresh}
}

// Of returns a token's share.
func (s Shares[T]) Of(token *format.Token) *T {
	name := shareName{access.NameOf(token), token.Rate}
	if shared, found := s.known.Get(name); found {
		return shared
	}
	fresh := s.fresh(token)
	earlier, _, _ := s.known.PeekOrAdd(name, fresh)
	return cmp.Or(earlier, fresh)
}

// A share is what all connections of one token have of a front.
type share struct {
	tenant  tenant
	reading readAllowance
	unread  atomic.Int64 // bytes of replies
}

func newShare(token *format.Token) *share {
	return &share{
		tenant:  tenant{limit: max(leastFrameRoom, Part(token, frameRoom))},
		reading: readAllowance{perSecond: readRateOf(token.Rate)},
	}
}
