package swarm

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// A quitter is a desk that joins only to leave with a farewell. Its removal races with the other amendments,
// and with a second program of its own that keeps trying to pay.
type quitter struct {
	*board
	desk *sim.Writer
}

// quit makes a final transition under the latest version that is known, and proposes the removal.
func (q *quitter) quit() {
	if !q.storm {
		return
	}
	account := q.desk.Account.Newer(q.amended)
	q.desk.Account, q.desk.Final = account, true
	final := q.desk.Next(nil)
	q.insistAs(q.desk.Key, func() codec.Value { return &wire.Submit{Transition: final} }, func(reply codec.Value) {
		committed := reply.(*format.Stretch)
		if committed.Headers[0].Hash(q.Net) != final.Hash(q.Net) { // the second program was set free, and came first
			q.Counts["quitter stayed"]++
			return
		}
		p := account.Propose()
		p.Roster.Threshold, p.Roster.Left = uint16(len(q.founders)), append(p.Roster.Left, q.desk.Address)
		q.amend(p, &format.Farewell{Stretch: *committed, Change: final.Change}, func(won bool) {
			q.tryToPay()
			if won {
				q.Counts["farewell"]++
			} else {
				q.After(q.Within(q.plan.Storm/4), q.quit)
			}
		})
		q.tryToPay()
	})
}

// tryToPay has the second program drop the leaving, and pay. Operators take that only once a rival has beaten the removal.
func (q *quitter) tryToPay() {
	twin := *q.desk
	twin.Account, twin.Final = twin.Account.Newer(q.amended), false
	payee := q.NewKey().Address()
	q.absent = append(q.absent, payee)
	twin.Submit(q.anyNode(), twin.Next(nil, payee))
}
