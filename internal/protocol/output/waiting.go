package output

import "noterelay.example/noterelay/internal/format"

// MayWait reports whether a writer may have outputs for a mailbox that are not delivered yet.
// Those that wait for room in another mailbox do not count.
func (o *Outputs) MayWait(from, to format.Address) bool {
	return o.waiting.ofWriter[from] > o.stuck.ofWriter[from] || o.blocked[route{from, to}] > 0
}
