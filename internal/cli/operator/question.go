package operator

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/node/admin"
)

// answerLasts is how long a comparison is of use to one who goes on waiting for something else.
const answerLasts = 30 * time.Second

// A question is what a guard repeats while the nodes compare their copies. Only the asker sees all of those nodes, so it decides when their answers are too old.
type question struct{ asked, advanced time.Time }

func newQuestion() *question {
	now := time.Now()
	return &question{now, now}
}

// since returns the time after which a replica must have been compared.
func (q *question) since() time.Time {
	if q.idle() >= answerLasts {
		*q = *newQuestion()
	}
	return q.asked
}

// note records whether an answer says that the comparison is getting on.
func (q *question) note(advancing bool) {
	if advancing {
		q.advanced = time.Now()
	}
}

// idle is how long ago it last did.
func (q *question) idle() time.Duration { return time.Since(q.advanced) }

// holding repeats a question about the operator's own copy.
func (n *managedNode) holding(ctx context.Context, q *question) (admin.Holding, error) {
	holding, err := n.HoldingSince(ctx, q.since())
	q.note(holding.Advancing)
	return holding, err
}
