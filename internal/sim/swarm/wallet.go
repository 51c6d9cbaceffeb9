package swarm

import (
	"fmt"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim"
)

// A wallet sends direct notes through the client library's pool, and sends those in doubt again.
type wallet struct {
	*run
	process *sim.Process
	open    int
}

func (r *run) newWallet() *wallet {
	impatience := pool.Config{ResendEvery: r.plan.Hedge, Resends: pick(r.Rand, 0, 1, 10)}
	w := &wallet{run: r, process: r.newProcess(r.NewKey(), impatience)}
	r.breakLinks(func() *sim.Process { return w.process })
	r.repeat(2*r.plan.Pace, func() {
		if r.busy && w.open <= 4*r.plan.Burst {
			w.pay(1 + r.Rand.IntN(r.plan.Burst))
		}
	})
	return w
}

func (w *wallet) pay(count int) {
	notes := make([]format.Note, count)
	for i := range notes {
		notes[i] = w.NewNote(pick(w.Rand, w.mailboxes...), w.plan.NoteSize)
	}
	w.open += count
	w.post(notes, false)
}

func (w *wallet) post(notes []format.Note, again bool) {
	w.process.Operators(func(p *pool.Pool) {
		p.Post(notes, again, func(i int, verdict pool.Verdict) { w.ended(notes[i:i+1], verdict) })
	})
}

func (w *wallet) ended(one []format.Note, verdict pool.Verdict) {
	switch {
	case verdict.Err == nil:
		w.Oracle.NoteSaved(one[0].ID)
		w.open--
	case verdict.Doubt:
		w.Counts["note sent again"]++
		w.After(0, func() { w.post(one, true) })
	default:
		w.Counts["note refused"]++
		w.Oracle.NoteRefused(&one[0])
		w.After(0, func() {
			w.open--
			if !w.storm { // it insists, so that a network that refuses everything cannot pass
				w.pay(1)
			}
		})
	}
}

func (w *wallet) unfinished() error {
	if w.open > 0 {
		return fmt.Errorf("a wallet has %d notes without a receipt", w.open)
	}
	return nil
}
