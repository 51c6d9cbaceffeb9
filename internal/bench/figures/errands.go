package figures

import "noterelay.example/noterelay/internal/bench/history"

// An Errand is a wallet's poll, or its whole session to collect its notes.
type Errand struct {
	Due        history.Time
	Began, End history.Time // Never if it was left out, or if it failed
	Busy       bool         // an operator told it so
}

// Errands are the figures of one kind of errand. Both times run from when an errand was due.
type Errands struct {
	Offered int         `json:"offered"`
	Done    int         `json:"done"`
	Busy    int         `json:"busy"`
	LeftOut int         `json:"left_out"`
	Took    Percentiles `json:"ms"`
	Queued  Percentiles `json:"queued_ms"` // in the load process
}

func sumUp(errands *history.Table[Errand]) (sum Errands) {
	var took, queued []uint32
	for e := range errands.All() {
		sum.Offered++
		if e.End != history.Never {
			sum.Done++
		}
		if e.Busy {
			sum.Busy++
		}
		if e.Began == history.Never {
			sum.LeftOut++
		}
		took = append(took, between(e.Due, e.End))
		queued = append(queued, between(e.Due, e.Began))
	}
	sum.Took = samples{took}.sorted().percentiles()
	sum.Queued = samples{queued}.sorted().percentiles()
	return sum
}
