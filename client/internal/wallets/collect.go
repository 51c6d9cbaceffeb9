package wallets

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// ClearAt is how many advices may wait for a wallet, before its Writer consumes them by itself.
const ClearAt = 16

// InquiryPatience is how long a read waits for a teller that it can do without. That outlasts a standby's takeover.
const InquiryPatience = 2500 * time.Millisecond

// A Wallet keeps a key's purse up to date. It is safe for concurrent use.
type Wallet struct {
	Client *remote.Conn
	Key    format.Key
	Book   *folder.Book // of its writer, or nil
	Seals  *api.NoteOpener

	Reading sync.Mutex // held while it reads or clears its mailbox

	Storing sync.Mutex // held while it writes the purse, so that no older one follows a newer

	Mu      sync.Mutex
	Waited  int // how many of purse.seen the last look left
	Purse   Purse
	Changed bool
	Stored  bool // as it is now

	early   earlyAnswers
	marking marking
}

// With gives use the purse, which it may change.
func (w *Wallet) With(use func(*Purse)) {
	w.Mu.Lock()
	defer w.Mu.Unlock()
	w.Changed, w.Stored = true, false
	use(&w.Purse)
}

// IsDesk reports whether the key's chain was bound to an account at the last look.
func (w *Wallet) IsDesk() bool {
	w.Mu.Lock()
	defer w.Mu.Unlock()
	return w.Purse.Desk
}

func (w *Wallet) Copy() Purse {
	w.Mu.Lock()
	defer w.Mu.Unlock()
	p := w.Purse
	p.Records, p.Seen = maps.Clone(p.Records), maps.Clone(p.Seen)
	return p
}

// Written returns the purse that the writer's own state makes, if that has reached a transition.
func (w *Wallet) Written(ctx context.Context, atLeast uint64) (_ Purse, reached bool) {
	if w.Book == nil {
		return Purse{}, false
	}
	head, _ := w.Book.Head()
	if head.Number < atLeast || w.Book.Register.Known() != head.Number {
		return Purse{}, false
	}
	p, err := purseAt(ctx, w.Client, w.Key, head, w.Book.Register)
	return p, err == nil // the operators can tell it too
}

// A Glance is what a look at the mailbox found.
type Glance struct {
	Fresh    []api.Incoming // from tellers, and not yet seen
	Earlier  []format.Hash  // treasuries whose payments from before there were tellers wait
	Partial  bool           // it did not read all
	Begun    bool           // the key's chain has a transition
	bytes    int            // that it read
	Whole    *wire.Page     // the mailbox, if one page held it
	crowded  bool           // a page says that notes may wait for room
	heldBack bool           // a survey has found that advices wait for room
	// Recovered is the time of the operators' last recovery.
	Recovered slip.Time
}

// mayLackAdvices reports whether some were left unread or cannot arrive, or so much waits that the mailbox may be full.
func (g *Glance) mayLackAdvices() bool { return g.Partial || g.heldBack || g.bytes >= crowdedBytes }

// Look reads about so many bytes of the mailbox, or for 0 all, and the chain if that has moved. The caller holds w.Reading.
// It takes in each advice that waits or is on its way, whether or not the application has had that.
func (w *Wallet) Look(ctx context.Context, limit int, atLeast uint64) (Glance, error) {
	defer w.early.hold()()
	before := w.Copy()
	g, err := w.look(ctx, limit, atLeast, &before, w.skippable(&before))
	if errors.Is(err, errSkippedTooMuch) {
		return w.look(ctx, limit, atLeast, &before, nil)
	}
	return g, err
}

func (w *Wallet) look(ctx context.Context, limit int, atLeast uint64, before *Purse, seen *wire.Seen) (g Glance, err error) {
	c, waiting, skipped := w.Client, map[format.NoteMark]bool{}, false
	var notes, fromDesks []*format.Note
	last, err := skimBesides(ctx, c, w.Key, limit, seen, func(page *wire.Page) {
		for _, mark := range seen.Skipped(page) {
			waiting[mark], skipped, g.bytes = true, true, g.bytes+len(before.Seen[mark])
		}
		g.Whole, g.bytes = cmp.Or(g.Whole, page), g.bytes+mailbox.SizeOf(page)
		g.crowded, g.Recovered = g.crowded || page.Crowded, max(g.Recovered, slip.Time(page.Recovered))
		for _, n := range NotesOf(page, func(n *format.Note) bool { return n.Stamp != nil }) {
			if api.IsFromTeller(c.Net, n) && !waiting[n.ID.Mark()] {
				notes, waiting[n.ID.Mark()] = append(notes, n), true
			} else if slices.Contains(c.Net.Trusted, n.Stamp.Account) && !waiting[n.ID.Mark()] {
				fromDesks, waiting[n.ID.Mark()] = append(fromDesks, n), true
				if !seal.IsSlip(n) && !slices.Contains(g.Earlier, n.Stamp.Account) {
					g.Earlier = append(g.Earlier, n.Stamp.Account)
				}
			}
		}
	})
	if err != nil {
		return g, err
	}
	if g.Whole != last || last.More || skipped {
		g.Whole = nil
	}
	consumed, err := ConsumedBy(ctx, c, w.Key, last) // an advice moves from the mailbox into the chain, so they are read in that order
	if err != nil {
		return g, err
	}
	g.Partial, g.Begun, atLeast = last.More, consumed > 0, max(atLeast, consumed)
	chain, moved := w.Written(ctx, max(atLeast, before.Number+1))
	// An advice that is gone, although the chain has not moved, may have been lost with the operators' disks.
	gone := !g.Partial && slices.ContainsFunc(slices.Collect(maps.Keys(before.Seen)), func(m format.NoteMark) bool { return !waiting[m] })
	stale := atLeast > before.Number || gone
	if skipped && (moved || stale) {
		return g, errSkippedTooMuch
	}
	if !moved && stale {
		moved = true
		chain, err = readPurse(ctx, c, w.Key, atLeast)
		if err != nil {
			return g, err
		}
	}
	heard := before.heard && !moved
	if heard {
		notes = slices.DeleteFunc(notes, func(n *format.Note) bool { return len(before.Seen[n.ID.Mark()]) > 0 })
	}
	opened := api.OpenAll(w.Seals.Knowing(before.Seen), notes)
	var carried []api.Incoming
	if len(before.Own)+len(chain.Own) > 0 && !before.Desk && !chain.Desk {
		carried = carryOversIn(c, w.Key, fromDesks)
	}
	w.With(func(p *Purse) {
		p.carried, p.heard = carried, heard || !g.Partial
		if moved {
			p.Number, p.Desk, p.Own, p.Records = chain.Number, chain.Desk, chain.Own, chain.Records
		}
		p.hear(c, w.Key, opened...)
		p.hear(c, w.Key, w.early.besides(waiting)...)
		g.Fresh = slices.DeleteFunc(opened, func(n api.Incoming) bool { _, seen := p.Seen[n.ID.Mark()]; return seen })
		for m := range before.Seen {
			if !waiting[m] && !g.Partial {
				delete(p.Seen, m)
			}
		}
		w.Waited = len(p.Seen)
	})
	return g, nil
}

// Survey is Look, and then an inquiry at each teller that can tell more.
func (w *Wallet) Survey(ctx context.Context, limit int, atLeast uint64) (api.State, Glance, error) {
	g, err := w.Look(ctx, limit, atLeast)
	if err != nil {
		return api.State{}, g, err
	}
	known := w.mishaps(ctx, &g)
	g.heldBack, g.Recovered = known.HeldBack, known.Recovered
	w.doubt(w.Client.Treasuries(), known.Recovered)
	p := w.Copy()
	state, err := p.State(ctx, w.Client, w.Key)
	unsure := w.Unsure(&p, &state, &g)
	if err != nil || len(unsure) == 0 {
		return state, g, err
	}
	silent := w.inquireAll(ctx, unsure, state.Dues)
	if g.Partial && len(silent) > 0 { // so only the mailbox can tell the rest
		g, err = w.Look(ctx, 0, atLeast)
		if err != nil {
			return api.State{}, g, err
		}
	}
	g.heldBack, g.Recovered = known.HeldBack, known.Recovered
	w.doubt(silent, known.Recovered)
	p = w.Copy()
	state, err = p.State(ctx, w.Client, w.Key)
	state.MayBeOld = slices.ContainsFunc(silent, func(treasury format.Hash) bool {
		return g.mayLackAdvices() || !slices.ContainsFunc(state.Accounts, func(h api.Holding) bool { return h.Treasury == treasury && !api.AgeOf(&h).Stale })
	})
	return state, g, err
}

// mishaps sums up those of all the wallet's homes. It asks about them only if the mailbox is crowded.
func (w *Wallet) mishaps(ctx context.Context, g *Glance) mishaps {
	c, self, all := w.Client, w.Key.Address(), mishaps{Recovered: g.Recovered}
	if !g.crowded && !g.mayLackAdvices() {
		return all
	}
	for _, treasury := range c.Treasuries() {
		m := MishapsOf(ctx, c, c.HomeOf(treasury, w.Key.Wallet()), self)
		all = mishaps{all.HeldBack || m.HeldBack, max(all.Recovered, m.Recovered)}
	}
	return all
}

func (w *Wallet) doubt(treasuries []format.Hash, recovered slip.Time) {
	w.With(func(p *Purse) {
		d, _ := Trial(w.Client, w.Key, p.Records, nil)
		for _, treasury := range treasuries {
			d.Doubt(treasury, recovered)
		}
		maps.Copy(p.Records, d.Edits)
	})
}

// Unsure returns the treasuries in which an account must be opened or stated. A key with no sign of money opens none, since it may be no wallet's.
// But a recovery may have lost every sign.
func (w *Wallet) Unsure(p *Purse, state *api.State, g *Glance) []format.Hash {
	return slices.DeleteFunc(w.Client.Treasuries(), func(treasury format.Hash) bool {
		i := slices.IndexFunc(state.Accounts, func(h api.Holding) bool { return h.Treasury == treasury })
		switch {
		case p.Desk, w.AwaitsJoining(p) && (i < 0 || !state.Accounts[i].Open):
			return true
		case g.Partial, g.heldBack, len(state.Dues) > 0:
			return false
		case i < 0: // a sweep advises only an account that is open
			return p.Number == 0 && g.Recovered == 0 && !w.Key.IsRecoveredWallet() && !slices.Contains(g.Earlier, treasury)
		}
		return state.Accounts[i].Open && !api.AgeOf(&state.Accounts[i]).Stale && !g.mayLackAdvices()
	})
}

// AwaitsJoining reports whether the key is meant for a desk. An account that it opened could keep it from joining.
func (w *Wallet) AwaitsJoining(p *Purse) bool { return w.Key.ForDesk() && p.Number == 0 }

// inquireAll returns the treasuries whose tellers have not answered.
func (w *Wallet) inquireAll(ctx context.Context, treasuries []format.Hash, dues []money.Due) (silent []format.Hash) {
	ctx, cancel := context.WithTimeout(ctx, InquiryPatience)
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
func (w *Wallet) inquire(ctx context.Context, treasury format.Hash, dues []money.Due) *api.Incoming {
	q := &slip.Inquiry{Ref: keyed.NewSource(treasury, w.Client.Now()).Ref}
	for _, due := range dues {
		if !slices.Contains(q.Desks, due.Desk) {
			q.Desks = append(q.Desks, due.Desk)
		}
	}
	return w.Ask(ctx, &Request{
		Key: w.Key, Teller: w.Client.HomeOf(treasury, w.Key.Wallet()), Kind: api.KindInquiry, Ref: q.Ref,
		Slip: func() slip.Slip { return q }, IsDone: func(n *api.Incoming) bool { return n.Advice != nil },
	}).Answer
}

// Ask is Client.ask that puts the answer in the purse.
func (w *Wallet) Ask(ctx context.Context, r *Request) reply {
	r.seals = w.Seals
	result := Ask(ctx, w.Client, r)
	if result.Answer != nil && result.Answer.Advice != nil {
		w.With(func(p *Purse) {
			p.hear(w.Client, w.Key, *result.Answer)
			p.See(result.Answer)
			w.early.add(result.Answer)
		})
	}
	// Not every request opens an account, and a teller may drop any.
	// Whoever inquires shows the use once it has read all.
	if !result.Acked.IsZero() && !w.Key.ForDesk() && r.Kind != api.KindInquiry {
		w.ShowUse(ctx, false)
	}
	return result
}

// Collected is what a wallet has, and what is new.
type Collected struct {
	api.State
	Advices []api.Incoming // that wait, and that neither Collect nor Pay has returned with this state before
}
