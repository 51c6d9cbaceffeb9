package serve

import (
	"cmp"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/access"
)

const (
	unitBytes = 4 << 10 // that one unit of a token's rate pays for

	// A token's part of the connections and of the room for frames grows with its rate, to all of them at wholeRate.
	wholeRate        = 50_000
	leastConnections = 16
	leastFrameRoom   = 2 * wire.MaxFrame

	maxTokens = 1 << 17 // whose shares are tracked
)

// A share is what all uses of one token have of a node.
type share struct {
	limiter     *rate.Limiter
	tenant      tenant
	reading     readAllowance
	unread      atomic.Int64 // bytes of replies
	connections int          // under the clients' lock
}

func part(token *format.Token, whole int64) int64 {
	return whole * min(int64(token.Rate), wholeRate) / wholeRate
}

func connectionsFor(token *format.Token, all int) int {
	return max(leastConnections, int(part(token, int64(all))))
}

func (s *Server) share(token *format.Token) *share {
	name, fresh := access.NameOf(token), &share{
		limiter: rate.NewLimiter(rate.Limit(token.Rate), int(token.Rate)),
		tenant:  tenant{limit: max(leastFrameRoom, part(token, frameRoom))},
		reading: readAllowance{perSecond: readRateOf(token.Rate)},
	}
	s.shares.ContainsOrAdd(name, fresh)
	shared, _ := s.shares.Get(name)
	return cmp.Or(shared, fresh)
}

// allow charges the token. A request larger than a second's rate passes when the
// bucket is full, and leaves it in debt, so that no batch is too large for ever.
func (s *share) allow(now time.Time, cost int) bool {
	burst := s.limiter.Burst()
	if burst == 0 || !s.limiter.AllowN(now, min(cost, burst)) {
		return false
	}
	for cost -= burst; cost > 0; cost -= burst {
		s.limiter.ReserveN(now, min(cost, burst))
	}
	return true
}

// Allow charges a token for one request that came by another way, and reports whether its rate allows that.
func (s *Server) Allow(token *format.Token) bool { return s.share(token).limiter.Allow() }
