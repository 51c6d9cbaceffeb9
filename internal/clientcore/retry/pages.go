package retry

import (
	"cmp"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// SmallestPage is the size of a mailbox's first page. It takes half a second at 1 Mbit/s.
const SmallestPage = 64 << 10

const (
	pageTime   = time.Second // that a page should take, at the most
	pageGrowth = 4           // a line may let a burst through that it cannot keep up

	leisurelyPage = 512 << 10 // for each leisurelyTrip of the way. It takes a node a few milliseconds.
	leisurelyTrip = 10 * time.Millisecond
	longestRest   = 500 * time.Millisecond
)

// A PageSize fits a mailbox's pages to the client's line, so that each comes well within a timeout.
type PageSize struct {
	bytes    int
	quickest time.Duration // that a page has taken
}

// Bytes returns how much to ask for.
func (s *PageSize) Bytes() int { return max(s.bytes, SmallestPage) }

// Leisurely is Bytes for a backlog that nobody waits for. A node builds a page in one turn, and every node then checks
// its consumption in one, while others' writes wait. The page grows with the distance, so that only queues slow it.
func (s *PageSize) Leisurely() int {
	return min(s.Bytes(), leisurelyPage*max(int(s.quickest/leisurelyTrip), 1))
}

// RestBeforePage returns how long such a backlog waits before each page, at an operator whose work waits so long.
// Without a rest, a few readers would keep a loop full however small their pages.
func RestBeforePage(waits time.Duration) time.Duration {
	if waits < Noticeable {
		return 0
	}
	return min(2*waits, longestRest)
}

// Observe takes the time of a page. One that is not full may have waited for its notes, so it shows only what the line can do at the least.
func (s *PageSize) Observe(bytes int, took time.Duration) {
	s.quickest = min(cmp.Or(s.quickest, took), took)
	fits := int64(bytes) * int64(pageTime) / int64(max(took, 1))
	if bytes < s.Bytes() {
		fits = max(fits, int64(s.Bytes()))
	}
	s.bytes = int(min(fits, int64(pageGrowth*s.Bytes()), wire.MaxPageBytes))
}
