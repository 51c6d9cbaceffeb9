package front

import (
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	// UnitBytes is what one unit of a token's rate pays for.
	UnitBytes = 4 << 10

	wholeRate      = 50_000
	leastFrameRoom = 2 * wire.MaxFrame
	leastRent      = UnitBytes // that is worth remembering
)

// Part returns a token's part of something. That grows with its rate, to all of it at wholeRate.
func Part(token *format.Token, whole int64) int64 {
	return whole * min(int64(token.Rate), wholeRate) / wholeRate
}

// A share is what all connections of one token have of a front.
type share struct {
	tenant  tenant
	reading readAllowance
	unread  atomic.Int64 // bytes of replies
}

func newShare(token *format.Token) share {
	return share{
		tenant:  tenant{limit: max(leastFrameRoom, Part(token, frameRoom))},
		reading: readAllowance{perSecond: readRateOf(token.Rate)},
	}
}

// rested reports whether a share with no connections owes nothing.
func (f *Front) rested(s *share) bool {
	now := time.Since(f.began)
	return s.reading.paidOff.Load() <= int64(now) && (s.tenant.rent == 0 || s.tenant.rentAt(now) < leastRent)
}
