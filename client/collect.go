package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// ClearAt is how many advices may wait for a wallet, before its Writer consumes them by itself.
const ClearAt = 16

// inquiryPatience is how long a read waits for a teller that it can do without. That outlasts a standby's takeover.
const inquiryPatience = 2500 * time.Millisecond

// A wallet keeps a key's purse up to date. It is safe for concurrent use.
type wallet struct {
	client *Client
	key    Key
	book   *book // of its writer, or nil
	seals  *noteOpener

	reading sync.Mutex // held while it reads or clears its mailbox

	hearsStrangers atomic.Bool // the last look found a slip from a treasury whose tellers are not listed

	storing sync.Mutex // held while it writes the purse, so that no older one follows a newer

	mu      sync.Mutex
	waited  int // how many of purse.seen the last look left
	purse   purse
	changed bool
	stored  bool // as it is now
}

// with gives use the purse, which it may change.
func (w *wallet) with(use func(*purse)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.changed, w.stored = true, false
	use(&w.purse)
}

func (w *wallet) copy() purse {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.purse
	p.records, p.seen = maps.Clone(p.records), maps.Clone(p.seen)
	return p
}

// written returns the purse that the writer's own state makes, if that has reached a transition.
func (w *wallet) written(ctx context.Context, atLeast uint64) (_ purse, reached bool) {
	if w.book == nil {
		return purse{}, false
	}
	head, _ := w.book.head()
	if head.Number < atLeast || w.book.register.Known() != head.Number {
		return purse{}, false
	}
	p, err := w.client.purseAt(ctx, w.key, head, w.book.register)
	return p, err == nil // the operators can tell it too
}

// A glance is what a look at the mailbox found.
type glance struct {
	fresh    []Incoming // from tellers, and not yet seen
	earlier  []Hash     // treasuries whose payments from before there were tellers wait
	partial  bool       // it did not read all
	bytes    int        // that it read
	whole    *wire.Page // the mailbox, if one page held it
	heldBack bool       // a survey has found that advices wait for room
	merged   bool       // or that a recent recovery may have lost them all
	silent   []Hash     // treasuries whose tellers a survey has asked in vain
}

// mayLackAdvices reports whether some were left unread or cannot arrive, or so much waits that a teller may have omitted some.
func (g *glance) mayLackAdvices() bool { return g.partial || g.heldBack || g.bytes >= crowdedBytes }

// look reads about so many bytes of the mailbox, or for 0 all, and the chain if that has moved. The caller holds w.reading.
func (w *wallet) look(ctx context.Context, limit int, atLeast uint64) (g glance, err error) {
	c, before, waiting := w.client, w.copy(), map[mark]bool{}
	var notes, fromDesks []*Note
	strangers := false
	last, err := c.skim(ctx, w.key, limit, func(page *wire.Page) {
		g.whole, g.bytes = cmp.Or(g.whole, page), g.bytes+mailbox.SizeOf(page)
		for _, n := range notesOf(page, func(n *Note) bool { return n.Stamp != nil }) {
			strangers = strangers || seal.IsSlip(n) && c.isUnlisted(n.Stamp.Account)
			if isFromTeller(c.net, n) && !waiting[markOf(n.ID)] {
				notes, waiting[markOf(n.ID)] = append(notes, n), true
			} else if slices.Contains(c.net.Trusted, n.Stamp.Account) && !waiting[markOf(n.ID)] {
				fromDesks, waiting[markOf(n.ID)] = append(fromDesks, n), true
				if !seal.IsSlip(n) && !slices.Contains(g.earlier, n.Stamp.Account) {
					g.earlier = append(g.earlier, n.Stamp.Account)
				}
			}
		}
	})
	if err != nil {
		return g, err
	}
	w.hearsStrangers.Store(strangers)
	if g.whole != last || last.More {
		g.whole = nil
	}
	isSeen := func(id NoteID) bool { _, seen := before.seen[markOf(id)]; return seen }
	consumed, err := c.consumedBy(ctx, w.key, last) // an advice moves from the mailbox into the chain, so they are read in that order
	if err != nil {
		return g, err
	}
	g.partial, atLeast = last.More, max(atLeast, consumed)
	chain, moved := w.written(ctx, max(atLeast, before.number+1))
	// An advice that is gone, although the chain has not moved, may have been lost with the operators' disks.
	gone := !g.partial && slices.ContainsFunc(slices.Collect(maps.Keys(before.seen)), func(m mark) bool { return !waiting[m] })
	if !moved && (atLeast > before.number || gone) {
		moved = true
		chain, err = c.readPurse(ctx, w.key, atLeast)
		if err != nil {
			return g, err
		}
	}
	opened := openAll(w.seals.knowing(before.seen), slices.DeleteFunc(notes, func(n *Note) bool { return !moved && isSeen(n.ID) }))
	var carried []Incoming
	if len(before.own)+len(chain.own) > 0 && !before.desk && !chain.desk {
		carried = c.carryOversIn(w.key, fromDesks)
	}
	w.with(func(p *purse) {
		p.carried = carried
		if moved {
			p.number, p.desk, p.own, p.records = chain.number, chain.desk, chain.own, chain.records
		}
		p.hear(c, w.key, opened...)
		for m := range before.seen {
			if !waiting[m] && !g.partial {
				delete(p.seen, m)
			}
		}
		w.waited = len(p.seen)
	})
	g.fresh = slices.DeleteFunc(opened, func(n Incoming) bool { return isSeen(n.ID) })
	return g, nil
}

// survey is look, and then an inquiry at each teller that can tell more. It calls no wallet empty whose money the network file cannot see.
func (w *wallet) survey(ctx context.Context, limit int, atLeast uint64) (State, glance, error) {
	state, g, err := w.lookAndInquire(ctx, limit, atLeast)
	switch c := w.client; {
	case err != nil, len(g.silent) > 0, w.copy().desk:
	case !isNothing(state.Balances):
		if w.hearsStrangers.Load() && !g.partial {
			state.Unlisted, err = c.hasSignOfAccount(ctx, w.key, c.isUnlisted)
		}
	case c.mayMissAccounts(true):
		state.Unlisted, err = c.checkAccountsListed(ctx, w.key)
	case len(state.Dues) == 0:
		state.Unlisted, err = w.hasUnlistedAccount(ctx)
	}
	if p := w.copy(); p.viewsUnlisted(w.client, w.key) {
		state.Unlisted = true
	}
	return state, g, err
}

func (w *wallet) lookAndInquire(ctx context.Context, limit int, atLeast uint64) (State, glance, error) {
	found := make(chan mishaps, 1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { found <- w.mishaps(ctx) }()
	g, err := w.look(ctx, limit, atLeast)
	if err != nil {
		return State{}, g, err
	}
	known := <-found
	g.heldBack, g.merged = known.heldBack, known.recovered >= slip.At(w.client.now().Add(-repeatedWithin))
	w.doubt(w.client.treasuries(), known.recovered)
	p := w.copy()
	state, err := p.state(ctx, w.client, w.key)
	unsure := w.unsure(&p, &state, &g)
	if err != nil || len(unsure) == 0 {
		return state, g, err
	}
	silent := w.inquireAll(ctx, unsure, state.Dues, inquiryPatience)
	if g.partial && len(silent) > 0 { // so only the mailbox can tell the rest
		g, err = w.look(ctx, 0, atLeast)
		if err != nil {
			return State{}, g, err
		}
	}
	g.silent, g.heldBack = silent, known.heldBack
	w.doubt(silent, known.recovered)
	p = w.copy()
	state, err = p.state(ctx, w.client, w.key)
	state.MayBeOld = slices.ContainsFunc(g.silent, func(treasury Hash) bool {
		return g.mayLackAdvices() || !slices.ContainsFunc(state.Accounts, func(h Holding) bool { return h.Treasury == treasury && !h.stale })
	})
	return state, g, err
}

// mishaps sums up those of all the wallet's homes. Their nodes may not know of a recovery that has lost only the wallet's advices.
func (w *wallet) mishaps(ctx context.Context) (all mishaps) {
	c, self := w.client, w.key.Address()
	if len(c.treasuries()) == 0 {
		return all
	}
	own := make(chan mishaps, 1)
	go func() { own <- c.mishapsOf(ctx, self, self) }()
	for _, treasury := range c.treasuries() {
		m := c.mishapsOf(ctx, c.homeOf(treasury, self), self)
		all = mishaps{all.heldBack || m.heldBack, max(all.recovered, m.recovered)}
	}
	all.recovered = max(all.recovered, (<-own).recovered)
	return all
}

func (w *wallet) doubt(treasuries []Hash, recovered slip.Time) {
	w.with(func(p *purse) {
		d, _ := w.client.trial(w.key, p.records, nil)
		for _, treasury := range treasuries {
			d.Doubt(treasury, recovered)
		}
		maps.Copy(p.records, d.Edits)
	})
}

// unsure returns the treasuries in which an account must be opened or stated. A key with no sign of money opens none, since it may be no wallet's.
func (w *wallet) unsure(p *purse, state *State, g *glance) []Hash {
	return slices.DeleteFunc(w.client.treasuries(), func(treasury Hash) bool {
		i := slices.IndexFunc(state.Accounts, func(h Holding) bool { return h.Treasury == treasury })
		switch {
		case p.desk, w.awaitsJoining(p) && (i < 0 || !state.Accounts[i].Open):
			return true
		case g.partial, g.heldBack, len(state.Dues) > 0:
			return false
		case i < 0: // a sweep advises only an account that is open
			return p.number == 0 && !g.merged && !slices.Contains(g.earlier, treasury)
		}
		return state.Accounts[i].Open && !state.Accounts[i].stale && !g.mayLackAdvices()
	})
}

// awaitsJoining reports whether the key is meant for a desk. An account that it opened could keep it from joining.
func (w *wallet) awaitsJoining(p *purse) bool { return w.key.ForDesk() && p.number == 0 }

// inquireAll returns the treasuries whose tellers have not answered.
func (w *wallet) inquireAll(ctx context.Context, treasuries []Hash, dues []Due, patience time.Duration) (silent []Hash) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var inquiries sync.WaitGroup
	answered := make([]bool, len(treasuries))
	for i, treasury := range treasuries {
		inquiries.Go(func() { answered[i] = w.inquire(ctx, treasury, dues) != nil })
	}
	inquiries.Wait()
	for i, treasury := range treasuries {
		if !answered[i] {
			silent = append(silent, treasury)
		}
	}
	return silent
}

// inquire opens an account, and learns its balances. It returns nil if its teller has not answered.
func (w *wallet) inquire(ctx context.Context, treasury Hash, dues []Due) *Incoming {
	q := &slip.Inquiry{Ref: keyed.NewSource(treasury, w.client.now()).Ref}
	for _, due := range dues {
		if !slices.Contains(q.Desks, due.Desk) {
			q.Desks = append(q.Desks, due.Desk)
		}
	}
	return w.ask(ctx, &request{
		key: w.key, teller: w.client.homeOf(treasury, w.key.Address()), kind: KindInquiry, ref: q.Ref,
		slip: func() slip.Slip { return q }, isDone: func(n *Incoming) bool { return n.Advice != nil },
	}).answer
}

// ask is Client.ask that puts the answer in the purse.
func (w *wallet) ask(ctx context.Context, r *request) reply {
	r.seals = w.seals
	result := w.client.ask(ctx, r)
	if result.answer != nil && result.answer.Advice != nil {
		w.with(func(p *purse) {
			p.hear(w.client, w.key, *result.answer)
			p.see(result.answer)
		})
	}
	return result
}

func (c *Client) homeOf(treasury Hash, wallet Address) Address {
	return slip.WalletOf(wallet).Home(c.net.Tellers[treasury])
}

// Collected is what a wallet has, and what is new.
type Collected struct {
	State
	Advices []Incoming // that wait, and that neither Collect nor Pay has returned with this state before
}

// Collect reads a wallet's advices, and opens its accounts, which makes their credits final. Money can be spent without it.
// It makes a transition only once ClearAt advices wait, and then consumes only those. Receive consumes every note at once.
// With a state folder it counts and consumes only advices that an earlier call has returned.
// A fenced writer goes on collecting, and leaves that to its successor. If none runs, open the writer again.
func (w *Writer) Collect(ctx context.Context) (Collected, error) {
	w.wallet.reading.Lock()
	defer w.wallet.reading.Unlock()
	state, g, err := w.wallet.survey(ctx, 0, 0)
	if err != nil {
		return Collected{}, err
	}
	state.Unclaimed = w.wallet.showUse(ctx)
	fresh, remembers := g.fresh, w.options.State != ""
	if remembers { // the next call can clear these, so none need be consumed before the application has it
		w.clear(ctx, g.whole)
	}
	w.wallet.with(func(p *purse) {
		for i := range fresh {
			p.see(&fresh[i])
		}
	})
	if !remembers {
		w.clear(ctx, g.whole)
	}
	news := slices.DeleteFunc(fresh, func(n Incoming) bool { return n.Advice == nil || n.Silent() || n.Advice.Repeat })
	if len(news) > 0 {
		w.storePurse()
	}
	return Collected{state, news}, nil
}

// storePurse has the state folder know what the application is about to be given, so that a crash does not make that new again.
func (w *Writer) storePurse() {
	if w.options.State == "" {
		return
	}
	w.wallet.storing.Lock()
	defer w.wallet.storing.Unlock()
	var edits []statestore.Edit
	w.wallet.mu.Lock()
	if !w.wallet.stored { // or the call before this one has done it
		edits, w.wallet.stored = append(edits, layout.Put(layout.PurseKey, w.wallet.purse.code)), true
	}
	w.wallet.mu.Unlock()
	if !w.crashed.Load() {
		_ = w.book.write(edits...) // a folder that fails stops the writer, and must not hide a payment
	}
}

// openAccounts opens those that the writer's state does not show to be open, and reports whether it had to look.
// A failure is for the consuming that follows to report.
func (w *Writer) openAccounts(ctx context.Context, g glance) (looked bool) {
	if !w.mayOrder() {
		return false
	}
	if p, known := w.wallet.written(ctx, 0); known {
		if state, err := p.state(ctx, w.client, w.key); err == nil && len(w.wallet.unsure(&p, &state, &g)) == 0 {
			return false
		}
	}
	ctx, cancel := context.WithTimeout(ctx, min(2*inquiryPatience, w.client.pool.Timeout))
	defer cancel()
	w.wallet.reading.Lock()
	defer w.wallet.reading.Unlock()
	_, _, _ = w.wallet.survey(ctx, skimBytes, 0)
	return true
}

// keepAccountsOpen is openAccounts for as long as a wallet follows its mailbox.
func (w *Writer) keepAccountsOpen(ctx context.Context) {
	for wait := inquiryPatience; ctx.Err() == nil && w.mayOrder(); {
		_, advanced := w.book.head()
		if w.openAccounts(ctx, glance{}) {
			pause.For(ctx, wait)
			wait = min(2*wait, time.Hour)
			continue
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}
