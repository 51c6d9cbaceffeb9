package folder

import (
	"iter"

	"noterelay.example/noterelay/client/internal/api"
)

// Batches yields the event's payments as they were asked for, with their places among the state machine's payments.
func Batches(e *api.Event) iter.Seq2[int, []api.Outgoing] {
	return func(yield func(int, []api.Outgoing) bool) {
		for i, rest := 0, e.Paid; len(rest) > 0; i++ {
			n := 1
			for n < len(rest) && rest[0].ID != "" && rest[n].ID == rest[0].ID {
				n++
			}
			if !yield(i, rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}
