package chain

import (
	"cmp"
	"maps"
	"time"

	"noterelay.example/noterelay/internal/format"
)

// The room of a teller that is behind goes to whoever asks most often, which may be a stranger with junk. So each token
// also has a share that it may use while the room is full. Only the operator that admits a note knows its token,
// so each hands out an equal part. The shares are less than the teller finishes, so they do not lengthen its queue.
const (
	// ordersShare is of what the teller finishes, for all tokens' orders together.
	ordersShare = 0.5
	// othersShare is for one token's other notes, and leastOthers more fit. Operators cannot tell a freeze from junk,
	// so this is wide enough for the freezes and cancels of all the wallets that have one token.
	othersShare = 0.4
	leastOthers = 16
)

// A Sender is who offers a direct note.
type Sender struct {
	Token  format.TokenID
	Issuer format.TokenID // of a delegated token
	Awaits bool           // the answer
	Left   int            // of its request's notes are not taken yet
}

// shares is what each token has lately put in a paced mailbox through this node.
type shares struct {
	orders, others map[format.TokenID]fading
	swept          time.Duration
}

// of returns where a sender is counted. The orders of an issuer's wallets count together, as if they had one token.
func (s *shares) of(from Sender) (map[format.TokenID]fading, format.TokenID) {
	if from.Awaits {
		return s.orders, cmp.Or(from.Issuer, from.Token)
	}
	return s.others, from.Token
}

// allow reports whether a further note is within its sender's share of this operator's part of what is finished.
func (s *shares) allow(from Sender, part float64, now time.Duration) bool {
	counts, token := s.of(from)
	used, listed := counts[token]
	if !from.Awaits {
		return used.lately(now)+1 <= part*othersShare+leastOthers
	}
	tokens := len(counts)
	if !listed {
		tokens++
	}
	// A request's orders fit together or not at all, as they do in the room.
	return used.lately(now)+float64(from.Left) <= part*ordersShare/float64(tokens)
}

func (s *shares) count(from Sender, now time.Duration) {
	if s.orders == nil {
		s.orders, s.others = map[format.TokenID]fading{}, map[format.TokenID]fading{}
	}
	if now-s.swept >= lateAfter {
		faded := func(_ format.TokenID, f fading) bool { return f.lately(now) < 0.5 }
		maps.DeleteFunc(s.orders, faded)
		maps.DeleteFunc(s.others, faded)
		s.swept = now
	}
	counts, token := s.of(from)
	counts[token] = counts[token].plus(1, now)
}
