package serve

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/front"
)

// A token's part of the connections grows with its rate.
const leastConnections = 16

// A share is what all uses of one token have of a node.
type share struct {
	limiter     *rate.Limiter
	connections atomic.Int64
}

func newShare(token *format.Token) share {
	return share{limiter: rate.NewLimiter(rate.Limit(token.Rate), int(token.Rate))}
}

func (s *share) rested() bool { return s.limiter.Tokens() >= float64(s.limiter.Burst()) }

func connectionsFor(token *format.Token, all int) int {
	return max(leastConnections, int(front.Part(token, int64(all))))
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
func (s *Server) Allow(token *format.Token) bool {
	held := s.shares.Hold(token)
	defer held.Release()
	return held.Share.limiter.Allow()
}
