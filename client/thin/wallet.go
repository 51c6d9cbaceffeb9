package thin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// A Wallet is one customer's device. It is safe for concurrent use.
type Wallet struct {
	chain    *Chain
	onCredit func(Gist)

	reading sync.Mutex // held while it reads or clears its mailbox

	mu       sync.Mutex
	seen     map[format.NoteMark]bool // the advices that wait, as far as it knows
	answered map[client.Ref]bool      // has each open order
	writer   *Writer                  // nil until it writes
}

// Wallet returns a device whose key is new. It calls onCredit once for each payout that a collection finds.
func (t *Treasury) Wallet(key format.Key, onCredit func(Gist)) *Wallet {
	return &Wallet{chain: t.Chain(key), onCredit: onCredit, seen: map[format.NoteMark]bool{}, answered: map[client.Ref]bool{}}
}

// open returns the wallet's writer. It replaces one that has stopped, or uses another client.
func (w *Wallet) open(c *client.Client) *Writer {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.writer != nil && w.writer.pool == remote.ConnOf(c).Pool && w.writer.Err() == nil {
		return w.writer
	}
	if w.writer != nil {
		w.writer.Crash()
	}
	w.writer = w.chain.Open(c)
	return w.writer
}

// Close stops the wallet's writer. A later call starts another.
func (w *Wallet) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.writer != nil {
		w.writer.Crash()
		w.writer = nil
	}
}

// PayOwn pays a shop from the wallet's own balance, which the shop sends back.
func (w *Wallet) PayOwn(c *client.Client, p client.Payment) client.Result {
	results := make(chan client.Result, 1)
	w.open(c).PayAsync("", p, func(r client.Result) { results <- r })
	return <-results
}

// Order has the wallet's teller pay a shop, and waits for the verdict. A thin teller pays every order, even a repeat.
func (w *Wallet) Order(ctx context.Context, c *client.Client, ref client.Ref, p client.Payment) client.Result {
	conn, self, treasury, began := remote.ConnOf(c), w.chain.key.Address(), w.chain.treasury, time.Now()
	g := gistFor(order, ref, &p)
	g.wallet, g.shop = self, p.To
	notes, posted := []format.Note{g.note(conn.Net, treasury.homeOf(self), began, nil)}, make(chan client.Result, 1)
	defer w.expect(ref)()
	var refused atomic.Bool
	conn.Pool.PostOrder(notes, false, func(_ int, v pool.Verdict) {
		result := remote.ResultOfPost(notes[0].ID, v)
		treasury.OnOrder(&notes[0], began, result.Outcome)
		if result.Outcome == client.Saved {
			result.Acked = time.Now()
		}
		refused.Store(result.Outcome == client.Refused)
		posted <- result
	})
	hopeless := func() bool { return refused.Load() || time.Since(began) > conn.Pool.Timeout }
	err := w.awaitVerdict(ctx, conn, ref, &notes[0], hopeless)
	if err == nil {
		var receipt client.Result
		select {
		case receipt = <-posted:
		default: // the verdict shows that the order was saved
		}
		return client.Result{Outcome: client.Saved, NoteID: notes[0].ID, Ref: ref, Acked: cmp.Or(receipt.Acked, time.Now())}
	}
	receipt := <-posted
	if receipt.Outcome != client.Saved {
		return receipt
	}
	result := api.DoubtError(receipt.NoteID, err)
	result.Acked = receipt.Acked
	return result
}

// expect has any reading of the mailbox watch for an order's verdict, until forget is called.
func (w *Wallet) expect(ref client.Ref) (forget func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answered[ref] = false
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.answered, ref)
	}
}

func (w *Wallet) isAnswered(ref client.Ref) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.answered[ref]
}

// see takes a page's advices, and adds them to waiting unless that is nil.
func (w *Wallet) see(page *wire.Page, waiting map[format.NoteMark]bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, n := range wallets.NotesOf(page, isAdvice) {
		m := n.ID.Mark()
		if waiting != nil {
			waiting[m] = true
		}
		if w.seen[m] {
			continue
		}
		w.seen[m] = true
		g := GistOf(n)
		if _, open := w.answered[g.Ref]; open {
			w.answered[g.Ref] = true
		} else if g.kind == credit {
			w.onCredit(g)
		}
	}
}

func isAdvice(n *format.Note) bool {
	k := GistOf(n).kind
	return k == verdict || k == credit
}

func (w *Wallet) awaitVerdict(
	ctx context.Context, conn *remote.Conn, ref client.Ref, sent *format.Note, hopeless func() bool,
) error {
	began, ticket := time.Now(), ticketOf(ref)
	for {
		call := &wire.Await{Mailbox: w.chain.key.Address(), Ticket: ticket, Waited: wire.ToMillis(time.Since(began))}
		page, _, err := link.Do[*wire.Page](ctx, conn.Pool, link.Call{Body: call}, nil)
		if err != nil {
			return err
		}
		// Only a look may take a credit in, since it alone knows which are consumed.
		w.see(keeping(page, func(n *format.Note) bool { return GistOf(n).Ref == ref }), nil)
		if w.isAnswered(ref) {
			return nil
		}
		// If the teller has consumed the order, the operator that was asked has missed the verdict.
		if consumed, _ := conn.Consumed(ctx, sent.To, sent.ID); consumed {
			w.reading.Lock()
			_, _ = w.look(ctx, conn) // an outage is for the wait to report
			w.reading.Unlock()
		}
		if w.isAnswered(ref) {
			return nil
		}
		if hopeless() {
			return wallets.ErrTellerSilent(sent.To)
		}
		if len(page.Runs) > 0 { // another's note has the ticket
			pause.For(ctx, wire.AwaitFor/4)
		}
	}
}

// keeping leaves only the wanted notes on a page.
func keeping(page *wire.Page, wanted func(*format.Note) bool) *wire.Page {
	for i := range page.Runs {
		page.Runs[i].Notes = slices.DeleteFunc(page.Runs[i].Notes, func(n format.Note) bool { return !wanted(&n) })
	}
	return page
}

// look reads the mailbox, and returns it if one page holds it all. The caller holds reading.
func (w *Wallet) look(ctx context.Context, conn *remote.Conn) (whole *wire.Page, _ error) {
	box, waiting := mailbox.NewReader(conn.Pool, w.chain.key), make(map[format.NoteMark]bool, wallets.ClearAt)
	defer box.Close()
	box.Seen = w.skippable()
	for first := true; ; first = false {
		page, err := box.Next(ctx, false, w.chain.number.Load())
		if err != nil {
			return nil, err
		}
		for _, m := range box.Seen.Skipped(page) {
			waiting[m] = true
		}
		w.see(page, waiting)
		if page.More {
			continue
		}
		w.mu.Lock()
		maps.DeleteFunc(w.seen, func(m format.NoteMark, _ bool) bool { return !waiting[m] })
		w.mu.Unlock()
		if first {
			whole = page
		}
		_, err = wallets.ConsumedBy(ctx, conn, w.chain.key, page)
		return whole, err
	}
}

func (w *Wallet) skippable() *wire.Seen {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !wallets.WorthSkipping(len(w.seen)) {
		return nil
	}
	return &wire.Seen{Number: w.chain.number.Load(), Marks: slices.Collect(maps.Keys(w.seen))}
}

// Collect reads the wallet's advices, and consumes them once client.ClearAt wait.
func (w *Wallet) Collect(ctx context.Context, c *client.Client) error {
	conn, self := remote.ConnOf(c), w.chain.key.Address()
	w.reading.Lock()
	defer w.reading.Unlock()
	whole, err := w.look(ctx, conn)
	if err != nil {
		return err
	}
	if whole == nil || whole.Crowded {
		wallets.MishapsOf(ctx, conn, w.chain.treasury.homeOf(self), self)
	}
	_ = conn.ShowUse(ctx, w.chain.key, w.chain.number.Load() > 0) // after a failure the next use tries again
	w.clear(ctx, c, whole)
	return nil
}

// ClearIfDue is what a wallet does after a purchase.
func (w *Wallet) ClearIfDue(ctx context.Context, c *client.Client) {
	if !w.isClearingDue() || !w.reading.TryLock() {
		return
	}
	defer w.reading.Unlock()
	if whole, err := w.look(ctx, remote.ConnOf(c)); err == nil {
		w.clear(ctx, c, whole)
	}
}

func (w *Wallet) isClearingDue() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.seen) >= wallets.ClearAt
}

// clear consumes the advices that the wallet has seen, if there are enough. The caller holds reading.
func (w *Wallet) clear(ctx context.Context, c *client.Client, whole *wire.Page) {
	if !w.isClearingDue() {
		return
	}
	if whole != nil && whole.Skipped != 0 {
		whole = nil
	}
	var taken []format.NoteMark
	filter := func(page *wire.Page) {
		w.mu.Lock()
		defer w.mu.Unlock()
		keeping(page, func(n *format.Note) bool {
			m := n.ID.Mark()
			if w.seen[m] {
				taken = append(taken, m)
			}
			return w.seen[m]
		})
	}
	if w.open(c).receive(ctx, reading{fetched: whole, filter: filter}) != nil {
		return // they wait for the next time
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range taken {
		delete(w.seen, m)
	}
}

// Receive consumes all that waits.
func (w *Wallet) Receive(ctx context.Context, c *client.Client) error {
	w.reading.Lock()
	defer w.reading.Unlock()
	err := w.open(c).receive(ctx, reading{filter: func(page *wire.Page) { w.see(page, nil) }})
	if err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		clear(w.seen)
	}
	return err
}

// Inbox visits each note that waits for key, once, and consumes nothing.
func Inbox(ctx context.Context, c *client.Client, key format.Key, visit func(*format.Note)) error {
	conn := remote.ConnOf(c)
	box, seen := mailbox.NewReader(conn.Pool, key), map[format.NoteID]struct{}{}
	defer box.Close()
	for first, more := true, true; more; first = false {
		page, err := box.Next(ctx, false, 0)
		if err != nil {
			return err
		}
		if first {
			_ = conn.ShowUse(ctx, key, page.Number > 0) // after a failure the next use tries again
		}
		mailbox.Unseen(page, seen, func(_ int, n *format.Note) {
			box.Found()
			visit(n)
		})
		more = page.More
	}
	return nil
}
