package read

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A step asks a majority one thing for a read. It calls done once, with why the read must be declined, or nil.
type step func(done func(*wire.Problem))

// afterAll begins the steps together, so that they share a round trip, and calls then if all pass.
// Otherwise it declines the call with the problem of the first that fails, in the order given.
// Each step is as fresh as the call, which is all that a read promises.
func (rs *Reads) afterAll(caller host.Caller, then func(), steps ...step) {
	ended, problems := make([]bool, len(steps)), make([]*wire.Problem, len(steps))
	passed, declined := 0, false
	for i := 0; i < len(steps) && !declined; i++ {
		steps[i](func(problem *wire.Problem) {
			ended[i], problems[i] = true, problem
			if i != passed {
				return
			}
			for passed < len(steps) && ended[passed] && problems[passed] == nil {
				passed++
			}
			if passed == len(steps) {
				then()
			} else if ended[passed] {
				declined = true
				rs.h.ReplyNow(caller, problems[passed])
			}
		})
	}
}
