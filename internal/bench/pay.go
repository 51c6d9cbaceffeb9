package bench

import (
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/hops"
	"noterelay.example/noterelay/internal/bench/workload"
)

// pay offers a desk's payments.
func (r *run) pay(q *request, timing figures.Timing, finish func()) {
	payee := -1
	if q.Kind == workload.DeskToDesk {
		payee = q.Notes[0].To
	}
	s := r.anyPayer(q.From, payee)
	for i, p := range q.payments {
		t, to := timing, q.Notes[i].To
		t.Desk = int16(to)
		if q.Kind == workload.DeskToWallet && r.Collects(to) && r.WalletCollectAt < r.Duration {
			t.Desk = figures.CollectingWallet
		} else if q.Kind == workload.DeskToWallet {
			t.Desk = -1
		}
		if s == nil {
			r.leaveUntimed(&t)
			finish()
			continue
		}
		id := ""
		if q.keyed {
			id = client.NewPayID()
		}
		if q.repeated {
			r.repeats.Add(s.desk.repeatOf(id, p))
		}
		s.writer.PayAsync(id, p, func(result client.Result) {
			r.recordTry(s.desk.key, id, 0, &p, result)
			t.Payer = int16(s.desk.number)
			r.notePayment(&t, result)
			if q.Kind == workload.DeskToWallet && r.hasTellers() {
				t.ID = adviceOf(result.Ref)
			}
			timed := t.Outcome == history.Saved || !s.doomed.Load() || r.stopping.Load()
			if timed {
				r.watch.Ended(&t)
				r.trouble.warn("pay", result.Err)
			} else {
				r.leaveUntimed(&t)
			}
			if q.Kind == workload.DeskToWallet {
				r.traceDue(result.Ref, hops.PayoutDue, &t, s.desk.number)
				r.tellPayee(paidWallet{t, uint32(to), timed})
			} else if timed {
				r.traceDue(result.Ref, hops.TransferDue, &t, s.desk.number)
				r.timings.Add(t)
			}
			finish()
		})
	}
}

// paidOut times a payout in its wallet's process, which alone sees it settle. It has the wallet
// come online, if it is one that does, and lets a shopper spend the money.
func (r *run) paidOut(p paidWallet) {
	wallet, outcome := int(p.Wallet), p.Outcome
	if p.Timed {
		r.timings.Add(p.Timing)
	}
	if outcome != history.Refused && r.Collects(wallet) {
		r.collector.paid(wallet, outcome == history.Saved)
	}
	if outcome == history.Saved && r.Money != nil && wallet < r.Shoppers-r.Unbacked() {
		r.shoppers.purses.paid(r.wallet(wallet), r.Money.Payout, time.Now())
	}
}

func (r *run) notePayment(t *figures.Timing, result client.Result) {
	t.End, t.ID, t.Outcome = history.Now(), history.IDOf(result.NoteID), outcomes[result.Outcome]
	if t.Outcome == history.Refused && result.NoteID != (client.NoteID{}) {
		r.refusals.Add(refusal{t.ID, t.End})
	}
}

// anyPayer returns a desk's host or, if that desk is away, that of another but the payee. It is nil if all are.
func (r *run) anyPayer(desk, payee int) *host {
	for try := range 1 + len(r.desks) {
		if d := r.desks[desk]; d != nil && desk != payee {
			if s := d.paying.Load(); s != nil {
				return s
			}
		}
		desk++
		if try == 0 {
			desk = rand.N(len(r.desks))
		}
		desk %= len(r.desks)
	}
	return nil
}
