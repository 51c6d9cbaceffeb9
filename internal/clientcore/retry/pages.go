package retry

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// SmallestPage is the size of a mailbox's first page. It takes half a second at 1 Mbit/s.
const SmallestPage = 64 << 10

const (
	pageTime   = time.Second // that a page should take, at the most
	pageGrowth = 4           // a line may let a burst through that it cannot keep up
)

// A PageSize fits a mailbox's pages to the client's line, so that each comes well within a timeout.
type PageSize struct{ bytes int }

// Bytes returns how much to ask for.
func (s *PageSize) Bytes() int { return max(s.bytes, SmallestPage) }

// Observe takes the time of a page. One that is not full may have waited for its notes, so it shows only what the line can do at the least.
func (s *PageSize) Observe(bytes int, took time.Duration) {
	fits := int64(bytes) * int64(pageTime) / int64(max(took, 1))
	if bytes < s.Bytes() {
		fits = max(fits, int64(s.Bytes()))
	}
	s.bytes = int(min(fits, int64(pageGrowth*s.Bytes()), wire.MaxPageBytes))
}
