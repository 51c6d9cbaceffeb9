package retry

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

const (
	// FullBatch is the most notes that a client puts in one request.
	FullBatch = 256
	// Noticeable is the least wait that a client acts on. A healthy node's pauses stay under it.
	Noticeable = 25 * time.Millisecond
)

// Queued reports whether a wait for admission shows a queue.
func Queued(wait wire.Millis) bool { return wait.Duration() >= Noticeable }

// Room returns how many notes or reads may be sent, while load of them are unanswered.
// A client is wary after a refusal that the grant did not foresee, and then has one request out at a time.
func Room(grant *wire.Grant, class wire.Class, load int, wary bool) int {
	room := int(min(max(grant.Windows[class], wire.Narrowest[class]), wire.Widest[class])) - load
	// A node spends far more on a request than on one more note in it. So while
	// it has a queue, notes gather until the last request is answered, or fill one.
	gathering := class == wire.NotesClass && Queued(grant.Queued[class]) && room < FullBatch
	if load > 0 && (wary || gathering) {
		return 0
	}
	return max(room, 0)
}

// Outdone reports whether an operator's delay is so much longer than another's, that its clients should move.
func Outdone(delay, other time.Duration) bool { return delay >= 2*other+Noticeable }
