package operator

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/node/admin"
)

// answerLasts is how long a comparison is of use to one who goes on waiting for something else.
const answerLasts = 30 * time.Second

// longestComparison bounds a guard's wait for those, since nodes that keep restarting begin one after another.
const longestComparison = 5 * time.Minute

// A question is what a guard repeats while the nodes compare their copies. Only the asker sees all of those nodes, so it decides when their answers are too old.
type question struct{ first, asked, advanced time.Time }

func newQuestion() *question {
	now := time.Now()
	return &question{now, now, now}
}

// since returns the time after which a replica must have been compared.
func (q *question) since() time.Time {
	if q.idle() >= answerLasts {
		q.asked = time.Now()
		q.advanced = q.asked
	}
	return q.asked
}

// note records whether an answer says that the comparison is getting on, and reports whether that is still worth a wait.
func (q *question) note(advancing bool) bool {
	if advancing && time.Since(q.asked) < longestComparison { // not since the first, or a long wait would leave no time for a slow check
		q.advanced = time.Now()
	}
	return advancing && time.Since(q.first) < longestComparison
}

// idle is how long ago it last did.
func (q *question) idle() time.Duration { return time.Since(q.advanced) }

// holding repeats a question about the operator's own copy.
func (n *managedNode) holding(ctx context.Context, q *question) (admin.Holding, error) {
	holding, err := n.HoldingSince(ctx, q.since())
	holding.Advancing = q.note(holding.Advancing)
	return holding, err
}
