package swarm

import (
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// orders is the software behind one partition. It does as the docs say: it asks one desk at a time for
// a payment, and while that is in doubt, it asks again under the same key, of that desk or of its twin.
type orders struct {
	*role
	made, open int
}

func (r *role) startOrders() *orders {
	o := &orders{role: r}
	r.repeat(2*r.plan.Pace, func() {
		for r.busy && o.open < 4*r.plan.Burst && r.Chance(0.4) {
			o.place(pick(r.Rand, r.mailboxes...))
		}
		if r.storm && o.open <= r.plan.Payroll {
			for range r.plan.Payroll {
				o.place(r.mailboxes[0])
			}
		}
	})
	return o
}

func (o *orders) place(to format.Address) {
	o.made++
	o.open++
	o.ask(&oracle.Order{Name: fmt.Sprint("order ", o.made)}, o.Chance(0.7), to)
}

func (o *orders) ask(order *oracle.Order, keyed bool, to format.Address) {
	running := slices.DeleteFunc(slices.Clone(o.desks), (*liveDesk).stopped)
	if len(running) == 0 {
		o.open--
		return
	}
	answered := false
	answer := func(result writer.Result) {
		if answered {
			return
		}
		answered = true
		switch {
		case result.Outcome == writer.InDoubt && keyed:
			o.Counts["payment in doubt"]++
			o.After(o.Within(o.plan.Pace), func() { o.ask(order, keyed, to) })
			return
		case result.Outcome == writer.Refused:
			o.Counts["payment refused"]++
		}
		o.open--
		if result.Outcome != writer.Saved && !o.storm { // it insists, so that a writer that refuses everything cannot pass
			o.open++
			o.After(o.plan.Pace, func() {
				o.open--
				o.place(to)
			})
		}
	}
	d := pick(o.Rand, running...)
	d.onKill = append(d.onKill, func() { answer(writer.Result{Outcome: writer.InDoubt}) })
	d.process.Pay(order, keyed, to, answer)
}

func (o *orders) unfinished() error {
	if o.open > 0 {
		return fmt.Errorf("partition %s has %d orders open", oracle.Short(o.key.Address()), o.open)
	}
	return nil
}
