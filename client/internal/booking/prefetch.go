package booking

import (
	"noterelay.example/noterelay/client/internal/api"
)

// Peek shows up to limit notes from the front of the queue.
func (in *Intake) Peek(limit int, visit func(*api.Incoming)) {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	for _, a := range in.Queue {
		for i := 0; i < len(a.Opened) && limit > 0; i, limit = i+1, limit-1 {
			visit(&a.Opened[i])
		}
	}
}
