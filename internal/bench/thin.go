package bench

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/client/thin"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/format"
)

// CheckThin returns why a thin load cannot run a workload, or nil.
func CheckThin(w *workload.Workload) error {
	switch {
	case w.Opaque || w.Tellers == 0:
		return errors.New("a thin load stands in for sealed notes and tellers, and this workload has none")
	case w.Visits != nil:
		return errors.New("a thin load keeps its connections open, so it cannot make visits")
	case w.Mix.WalletTakes > 0:
		return errors.New("a thin load's tellers keep no books, so they cannot fill takes")
	case w.History != nil:
		return errors.New("a thin load's payments have no ids, so it cannot repeat a history")
	}
	return nil
}

// withoutTakeovers reports, and leaves out, the events after which a writer must read what another has written.
func withoutTakeovers(w *workload.Workload) *workload.Workload {
	fitted := *w
	fitted.Events = slices.DeleteFunc(slices.Clone(w.Events), func(e workload.Event) bool {
		takeover := e.Do == workload.DeskWipe || e.Do == workload.DeskTwin || e.Do == workload.TellerCrash
		if key := "events.do=" + string(e.Do); takeover && !slices.Contains(fitted.Unsupported, key) {
			fitted.Unsupported = append(slices.Clip(fitted.Unsupported), key)
		}
		return takeover
	})
	return &fitted
}

// thinPrograms make the real ones' calls, and seal nothing. Their record has every note and transition, and no money.
type thinPrograms struct {
	*run
	treasury thin.Treasury
	members  map[client.Address]*thin.Chain
	credits  history.Table[history.Booking] // outside the record, whose checker would look for their debits
}

func (r *run) newThinPrograms() *thinPrograms {
	p := &thinPrograms{run: r, members: map[client.Address]*thin.Chain{}}
	p.treasury = thin.Treasury{
		Account: r.Account, MaxNotes: r.MaxNotesPerTransition, OnSign: p.signed, OnCommit: p.committed, OnOrder: p.ordered,
	}
	for _, key := range r.keys {
		p.members[key.Address()] = p.treasury.Chain(key)
	}
	for address, key := range r.tellerKeys {
		p.members[address] = p.treasury.Chain(key.Key)
	}
	return p
}

func thinRow(n *format.Note) history.Note {
	return history.NoteOf(n.ID, n.To, history.ContentOf(n.Sealed), "", 0)
}

func (p *thinPrograms) delivered(n *format.Note, mailbox history.Party) {
	row := thinRow(n)
	p.record.Deliveries.Add(history.Delivery{ID: row.ID, Content: row.Content, Mailbox: mailbox})
}

func (p *thinPrograms) stepOf(t *format.Transition) history.Step {
	return history.Step{Partition: history.PartyOf(t.Partition), Number: t.Number, Hash: history.HashOf(t.Hash(p.Network))}
}

func (p *thinPrograms) signed(t *format.Transition, consumed []*format.Note) {
	row := history.Transition{
		Step: p.stepOf(t), At: history.Now(),
		Consumed: make([]history.ID, len(consumed)), Outputs: make([]history.Note, len(t.Outputs)),
	}
	count := tally{Step: row.Step}
	for i, n := range consumed {
		row.Consumed[i] = history.IDOf(n.ID)
		p.delivered(n, row.Partition)
		p.count(&count, n.ID, n.Stamp == nil)
		if g := thin.GistOf(n); g.IsSale() {
			p.credits.Add(history.Booking{
				Step: row.Step, Entry: history.Credited, Index: uint32(i), Ref: orderIn(g.Label[:]), Amount: g.Amount,
			})
		}
	}
	for i := range t.Outputs {
		row.Outputs[i] = thinRow(&t.Outputs[i])
	}
	p.addSigned(row, count)
}

func (p *thinPrograms) committed(t *format.Transition) {
	p.recordCommit(p.stepOf(t), t.Partition, len(t.Consumed))
}

func (p *thinPrograms) ordered(n *format.Note, began time.Time, outcome client.Outcome) {
	p.record.Sends.Add(history.Send{
		Note: thinRow(n), Start: history.At(began), End: history.Now(), Outcome: outcomes[outcome],
	})
}

func (p *thinPrograms) direct(_ client.Key, payment client.Payment, created time.Time) (client.Note, history.Note) {
	note := thin.Direct(p.Network, payment, created)
	return note, thinRow(&note)
}

func (p *thinPrograms) bookings() *history.Table[history.Booking] { return &p.credits }

// Nobody needs money, since nobody keeps books.

func (p *thinPrograms) fund(ctx context.Context, d *desk) error { return p.adopt(ctx, d.key) }
func (*thinPrograms) forge(context.Context, *wallet) error      { return nil }

func (p *thinPrograms) openDesk(_ context.Context, c *client.Client, d *desk, _ string) (deskWriter, error) {
	return p.members[d.key.Address()].Open(c), nil
}

// enrol gives a teller no standby, which could not read its chain.
func (p *thinPrograms) enrol(ctx context.Context, t *tellerPair) (hosts int, _ error) {
	return 1, p.adopt(ctx, t.key.Key)
}

func (p *thinPrograms) adopt(ctx context.Context, member client.Key) error {
	c := p.newClient()
	defer c.Close()
	return p.members[member.Address()].Adopt(ctx, c)
}

type thinTeller struct {
	*thin.Writer
	claimed atomic.Bool
}

func (p *thinPrograms) newTeller(c *client.Client, t *tellerPair, _ int) tellerProgram {
	return &thinTeller{Writer: p.members[t.key.Address()].Open(c)}
}

func (t *thinTeller) active() bool { return t.claimed.Load() }

func (t *thinTeller) Run(ctx context.Context) error {
	defer t.Crash()
	if err := t.Claim(ctx); err != nil {
		return err
	}
	t.claimed.Store(true)
	return t.Follow(ctx)
}

func (p *thinPrograms) device(w *wallet) *thin.Wallet {
	w.thinOnce.Do(func() {
		w.thin = p.treasury.Wallet(w.key, func(credit thin.Gist) {
			w.balance.Add(credit.Amount)
			w.sighted(credit.Ref)
		})
	})
	return w.thin
}

// untilClosed is for the calls on the clock, which end with their client at the latest.
// If they all waited on one context, the cores would queue for its lock.
var untilClosed = context.Background()

func (p *thinPrograms) collect(_ context.Context, s *session) error {
	return p.device(s.wallet).Collect(untilClosed, s.client)
}

func (p *thinPrograms) clear(ctx context.Context, s *session) error {
	return p.device(s.wallet).Receive(ctx, s.client)
}

func (p *thinPrograms) empty(ctx context.Context, c *client.Client, w *wallet) error {
	defer p.device(w).Close()
	return p.device(w).Receive(ctx, c)
}

func (p *thinPrograms) buy(_ context.Context, s *session, o *order) verdict {
	w, device := s.wallet, p.device(s.wallet)
	if w.forged {
		return verdictOf(device.PayOwn(s.client, o.Payment))
	}
	v := verdictOf(device.Order(untilClosed, s.client, thin.NewRef(), o.Payment))
	if v.Outcome == client.Saved {
		w.balance.Add(-min(o.Amount, w.balance.Load()))
		device.ClearIfDue(untilClosed, s.client)
	}
	return v
}

func (p *thinPrograms) inbox(ctx context.Context, c *client.Client, key client.Key, visit func(client.NoteID)) error {
	return thin.Inbox(ctx, c, key, func(n *format.Note) {
		visit(n.ID)
		p.delivered(n, history.PartyOf(key.Address()))
	})
}
