package bench

import (
	crand "crypto/rand"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/pause"
)

const (
	asset     = "USD"
	maxAmount = 1000
)

// A request is a planned request that is ready to go.
type request struct {
	workload.Request
	notes    []client.Note    // direct
	rows     []history.Note   // of the direct notes
	payments []client.Payment // or these, which the desk's writer seals
}

// noise is what memos are cut from. Sealing makes each note different anyway.
var noise = sync.OnceValue(func() []byte {
	b := make([]byte, 2*client.MaxMemo)
	_, _ = crand.Read(b) // never fails
	return b
})

// A maker makes notes, on one goroutine.
type maker struct {
	*run
	random *rand.ChaCha8
}

func (r *run) newMaker() maker {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	return maker{r, rand.NewChaCha8(seed)}
}

func (m maker) payment(kind workload.Kind, n workload.Note) (p client.Payment) {
	if kind == workload.DeskToWallet {
		p.To = m.walletKey(n.To).Address()
	} else {
		p.To = m.Account.Partitions[n.To]
	}
	if m.Opaque {
		p.Memo = make([]byte, n.Bytes)
		_, _ = m.random.Read(p.Memo) // never fails
	} else {
		p.Asset, p.Amount, p.Memo = asset, 1+rand.N[uint64](maxAmount), noise()[rand.N(client.MaxMemo):][:n.Bytes:n.Bytes]
	}
	return p
}

// ready makes a request's notes. They are dated created, since they may be sealed well before.
func (m maker) ready(planned workload.Request, created time.Time) *request {
	q := &request{Request: planned}
	if q.Kind == workload.WalletPays {
		q.From /= m.Parts // its place among this process's shoppers
	}
	if q.Kind != workload.WalletToDesk {
		for i := range q.Notes {
			if q.Kind == workload.DeskToWallet { // only the payer's process knows when the wallet should collect
				q.Notes[i].To = m.ownNear(q.Notes[i].To)
			}
			q.payments = append(q.payments, m.payment(q.Kind, q.Notes[i]))
		}
		return q
	}
	var from client.Key
	if !m.Opaque {
		from = m.walletKey(q.From)
	}
	q.notes, q.rows = make([]client.Note, len(q.Notes)), make([]history.Note, len(q.Notes))
	for i, n := range q.Notes {
		q.notes[i], q.rows[i] = m.direct(from, m.payment(q.Kind, n), created)
	}
	return q
}

// direct is client.Seal or client.Opaque, with a choice of the creation time.
func (r *run) direct(from client.Key, p client.Payment, created time.Time) (client.Note, history.Note) {
	note := format.NewNote(p.To, created, nil)
	if r.Opaque {
		note.Sealed = p.Memo
		note.Identify(r.Network)
	} else if err := seal.Seal(r.Network, from, &note, seal.Content{Asset: p.Asset, Amount: p.Amount, Memo: p.Memo}); err != nil {
		panic(err) // prepare has checked the desks' addresses
	}
	return note, noteOf(note.ID, &p)
}

// send offers a request that was due at due, and calls done as each note gets its outcome.
func (r *run) send(q *request, due time.Time, done func()) {
	r.writes.Add(len(q.Notes))
	timing := figures.Timing{Due: history.At(due), Lag: uint32(time.Since(due).Microseconds()), Payer: -1}
	r.watch.Offer(timing.Due, len(q.Notes))
	finish := func() { done(); r.writes.Done() }
	switch q.Kind {
	case workload.WalletToDesk:
		r.post(q, timing, finish)
	case workload.WalletPays:
		r.shop(q, timing, finish)
	default:
		r.pay(q, timing, finish)
	}
}

// time takes the outcome of a note that was offered.
func (r *run) time(t *figures.Timing) {
	r.timings.Add(*t)
	r.watch.Ended(t)
}

// leaveUntimed keeps a note out of the figures, since the network is not to blame for its fate.
func (r *run) leaveUntimed(t *figures.Timing) {
	r.untimed.Add(1)
	r.watch.Offer(t.Due, -1)
}

func (r *run) post(q *request, timing figures.Timing, finish func()) {
	report := func(i int, outcome history.Outcome) {
		t := timing
		t.End, t.ID, t.Desk, t.Outcome = history.Now(), q.rows[i].ID, int16(q.Notes[i].To), outcome
		r.time(&t)
		if q.Notes[i].Late && outcome != history.Refused {
			r.repeatLater(q.From, q.notes[i], q.rows[i])
		}
		finish()
	}
	var twice map[int]*duplicate
	for i, n := range q.Notes {
		if n.Duplicate {
			if twice == nil {
				twice = map[int]*duplicate{}
			}
			twice[i] = &duplicate{report: func(o history.Outcome) { report(i, o) }}
		}
	}
	r.attempt(q.From, (*client.Client).Post, q.notes, q.rows, func(i int, outcome history.Outcome) {
		if d := twice[i]; d != nil {
			d.ended(outcome)
		} else {
			report(i, outcome)
		}
	})
	for i, d := range twice {
		r.writes.Add(1)
		r.attempt(q.From, (*client.Client).Repost, q.notes[i:i+1], q.rows[i:i+1], func(_ int, outcome history.Outcome) {
			d.ended(outcome)
			r.writes.Done()
		})
	}
}

// A duplicate is a note that is sent twice at once. Its first receipt counts. With
// none it is in doubt, since a repeat is never refused.
type duplicate struct {
	failures atomic.Int32
	once     sync.Once
	report   func(history.Outcome)
}

func (d *duplicate) ended(outcome history.Outcome) {
	if outcome == history.Saved {
		d.once.Do(func() { d.report(history.Saved) })
	} else if d.failures.Add(1) == 2 {
		d.report(history.InDoubt)
	}
}

func (r *run) repeatLater(wallet int, note client.Note, row history.Note) {
	r.writes.Add(1)
	go func() {
		if !pause.For(r.wallets.open, r.LateDuplicates.After.Duration()) {
			r.writes.Done()
			return
		}
		r.attempt(wallet, (*client.Client).Repost, []client.Note{note}, []history.Note{row}, func(int, history.Outcome) { r.writes.Done() })
	}()
}

// A poster is Post or Repost.
type poster func(*client.Client, []client.Note, func(int, client.Result))

// attempt sends direct notes over a wallet's connection, and records their outcomes.
func (r *run) attempt(wallet int, post poster, notes []client.Note, rows []history.Note, done func(int, history.Outcome)) {
	conn, began := r.wallets.use(wallet, len(notes)), history.Now()
	post(conn.Client, notes, func(i int, result client.Result) {
		outcome := outcomes[result.Outcome]
		r.record.Sends.Add(history.Send{Note: rows[i], Start: began, End: history.Now(), Outcome: outcome})
		r.trouble.warn("send a note", result.Err)
		conn.calls.Done()
		done(i, outcome)
	})
}

func (r *run) pay(q *request, timing figures.Timing, finish func()) {
	payee := -1
	if q.Kind == workload.DeskToDesk {
		payee = q.Notes[0].To
	}
	s := r.anyPayer(q.From, payee)
	for i, p := range q.payments {
		t, to := timing, q.Notes[i].To
		t.Desk = int16(to)
		collects := q.Kind == workload.DeskToWallet && r.Collects(to)
		if collects && r.WalletCollectAt < r.Duration {
			t.Desk = figures.CollectingWallet
		} else if q.Kind == workload.DeskToWallet {
			t.Desk = -1
		}
		if s == nil {
			r.leaveUntimed(&t)
			finish()
			continue
		}
		s.writer.PayAsync("", p, func(result client.Result) {
			t.Payer = int16(s.desk.number)
			r.notePayment(&t, result)
			if t.Outcome != history.Saved && s.doomed.Load() && !r.stopping.Load() {
				r.leaveUntimed(&t)
			} else {
				r.time(&t)
				r.trouble.warn("pay", result.Err)
			}
			if collects && t.Outcome != history.Refused {
				r.collector.paid(to, t.Outcome == history.Saved)
			}
			finish()
		})
	}
}

func (r *run) notePayment(t *figures.Timing, result client.Result) {
	t.End, t.ID, t.Outcome = history.Now(), history.IDOf(result.NoteID), outcomes[result.Outcome]
	if t.Outcome == history.Refused && result.NoteID != (client.NoteID{}) {
		r.refusals.Add(refusal{t.ID, t.End})
	}
}

// anyPayer returns a desk's session or, if that desk is away, that of another but the payee. It is nil if all are.
func (r *run) anyPayer(desk, payee int) *session {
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
