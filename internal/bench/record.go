package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/pause"
)

var outcomes = [...]history.Outcome{client.InDoubt: history.InDoubt, client.Saved: history.Saved, client.Refused: history.Refused}

func contentOf(asset string, amount uint64, memo []byte) history.Content {
	return history.ContentOf(memo) ^ history.Content(amount) ^ history.Content(len(asset))<<24
}

func noteOf(id client.NoteID, p *client.Payment) history.Note {
	return history.NoteOf(id, p.To, contentOf(p.Asset, p.Amount, p.Memo), p.Asset, p.Amount)
}

func deliveryOf(mailbox history.Party, n *client.Incoming) history.Delivery {
	return history.Delivery{ID: history.IDOf(n.ID), Content: contentOf(n.Asset, n.Amount, n.Memo), Mailbox: mailbox}
}

func sumsOf(balances client.Balances) (sums history.Sums) {
	for _, b := range balances {
		sums = append(sums, history.Sum{Asset: history.AssetOf(b.Asset), High: b.Amount.Hi, Low: b.Amount.Lo})
	}
	return sums
}

func stepOf(e *client.Event) history.Step {
	return history.Step{Partition: history.PartyOf(e.Partition), Number: e.Number, Hash: history.HashOf(e.Hash)}
}

// A tally counts two kinds of note among those that a transition consumes.
type tally struct {
	history.Step
	outputs, backlog int32
}

// recording returns the options of a writer whose every step goes into the record.
func (r *run) recording(key client.Key, state string) client.WriterOptions {
	mailbox, desk := history.PartyOf(key.Address()), r.Account.Index(key.Address()) >= 0
	return client.WriterOptions{
		State: state, Opaque: r.Opaque, MaxNotes: r.MaxNotesPerTransition,
		Accept: func(n *client.Incoming) bool {
			if r.Opaque && !n.Direct() || n.For != nil {
				n.Memo = nil // as in the payer's event; the note's id vouches for the bytes
			}
			r.record.Deliveries.Add(deliveryOf(mailbox, n))
			n.Memo = nil // it has been dealt with, so the event log need not keep it
			// Of a wallet's payments, a desk takes only those that a desk's record backs.
			return !desk || n.Direct() || n.Stamp.Account != (client.Hash{}) || n.PassTo != nil
		},
		OnSign: r.recordSigned,
		OnCommit: func(e *client.Event) {
			r.record.Verdicts.Add(history.Verdict{Step: stepOf(e), At: history.Now(), Outcome: history.Saved})
		},
	}
}

func (r *run) recordSigned(e *client.Event) {
	t := history.Transition{
		Step: stepOf(e), At: history.Now(), Balances: sumsOf(e.Balances),
		Consumed: make([]history.ID, len(e.Received)), Outputs: make([]history.Note, 0, len(e.Paid)+len(e.Relayed)),
	}
	count, prepared := tally{Step: t.Step}, r.prepared.Load()
	for i := range e.Received {
		n := &e.Received[i]
		t.Consumed[i] = history.IDOf(n.ID)
		if n.Returned && n.PassTo != nil {
			r.trouble.fail(fmt.Errorf("note %v spent what a desk had paid, and was sent back: %s", n.ID, n.Discarded))
		}
		// A note that is sent back or passed on counts as credited and paid, so the checker sees that the two amounts agree.
		if n.Discarded != "" && !n.Returned && !n.PassedOn() {
			// Every note here is good, so the checker will find this one altered.
			t.Discarded = append(t.Discarded, t.Consumed[i])
			r.record.Deliveries.Add(deliveryOf(t.Partition, n))
		} else if n.Amount > 0 {
			t.Accepted.Credit(history.AssetOf(n.Asset), n.Amount)
		}
		if !n.Direct() {
			count.outputs++
		} else if n.ID.Time().UnixMilli() < prepared {
			count.backlog++
		}
	}
	r.recordOutputs(&t, e)
	r.record.Signed.Add(t)
	if count.outputs+count.backlog > 0 {
		r.tallies.Add(count)
	}
}

func (r *run) recordOutputs(t *history.Transition, e *client.Event) {
	for i := range e.Paid {
		paid := &e.Paid[i]
		if len(paid.Parts) == 0 {
			t.Outputs = append(t.Outputs, noteOf(paid.NoteID, &paid.Payment))
		}
		for _, part := range paid.Parts {
			t.Outputs = append(t.Outputs, noteOf(part.NoteID, &client.Payment{To: part.Via, Asset: paid.Asset, Amount: part.Amount, Memo: paid.Memo}))
		}
	}
	for i := range e.Relayed {
		out := &e.Relayed[i]
		t.Outputs = append(t.Outputs, noteOf(out.NoteID, &out.Payment))
		if out.Route.For != nil {
			r.hops.Add(hop{t.Step, history.IDOf(out.Route.For.Note), history.IDOf(out.NoteID)})
		}
	}
}

// A refusal is a payment that was refused after it was signed.
type refusal struct {
	note history.ID
	at   history.Time
}

// recordRefusals turns refused payments into verdicts on their transitions, which a Result does not name.
func (r *run) recordRefusals() {
	refusedAt := map[history.ID]history.Time{}
	for refused := range r.refusals.All() {
		refusedAt[refused.note] = refused.at
	}
	for t := range r.record.Signed.All() {
		for i := range t.Outputs {
			if at, refused := refusedAt[t.Outputs[i].ID]; refused {
				r.record.Verdicts.Add(history.Verdict{Step: t.Step, At: at, Outcome: history.Refused})
				break
			}
		}
	}
}

// rootEvery is the pause between reads of the root. Settle times and root lags include it.
const rootEvery = 20 * time.Millisecond

// watchRoots is the reader whose sight of a root counts as its publication.
func (r *run) watchRoots(ctx context.Context) {
	c := r.newClient()
	defer c.Close()
	for pause.For(ctx, rootEvery) {
		_, err := r.readRoot(ctx, c, 0)
		r.trouble.warn("read a root", err)
	}
}

// crossCheckRoots reads through each operator in turn with a client that has seen no
// root before, and so cannot hide one that went back.
func (r *run) crossCheckRoots(ctx context.Context) {
	for reader := 1; pause.For(ctx, 250*time.Millisecond); reader++ {
		c := r.newClient(func(o *client.Options) { o.Via, o.Timeout = []int{reader % r.Operators}, time.Second })
		_, _ = r.readRoot(ctx, c, uint64(reader)) // that operator may be down
		c.Close()
	}
}

func (r *run) readRoot(ctx context.Context, c *client.Client, reader uint64) (*client.Root, error) {
	began := history.Now()
	root, err := c.Root(ctx, r.keys[r.Part], r.Account)
	if err == nil {
		r.record.Roots.Add(history.RootReadOf(reader, began, history.Now(), root))
	}
	return root, err
}

// trouble collects what went wrong besides the notes' outcomes.
type trouble struct {
	log func(string, ...any)

	mu       sync.Mutex
	failures []string       // make the run fail
	warnings map[string]int // are to be expected under faults
}

func (t *trouble) fail(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failures = append(t.failures, err.Error())
	t.log("Failure: %v", err)
}

// warn counts the failures to do something, and logs the first.
func (t *trouble) warn(to string, err error) {
	if err == nil || errors.Is(err, context.Canceled) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.warnings[to]++
	if t.warnings[to] == 1 {
		t.log("The first failure to %s: %v", to, err)
	}
}
