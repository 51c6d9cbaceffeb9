package wallets

import (
	"context"
	"maps"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A Purse is what a wallet knows of its money: what its chain says, and the advices that wait after that.
// It is a cache. Only a teller's verdict or the chain itself pays or refuses anything.
type Purse struct {
	Number  uint64 // of the chain
	Desk    bool   // the chain is bound to an account, so the key has none at a teller
	Own     ledger.Balances
	Records records // of the register, only those that a balance needs, as the advices in seen leave them
	// seen has the waiting notes from tellers that the application has been given.
	Seen map[format.NoteMark]api.CachedAdvice
	// SeenEarlier is Seen for the mailboxes of a recovered wallet's earlier keys.
	SeenEarlier map[format.NoteMark]bool
	// heard says that Records has taken in all of those. A look that rebuilds it and stops short leaves some out.
	heard bool
	// carried has the messages of carry-overs that waited at the last look.
	carried []api.Incoming
}

// records is a part of a register.
type records map[string][]byte

// Get implements money.Register.
func (r records) Get(key string) ([]byte, error) { return r[key], nil }

func NewPurse() Purse {
	return Purse{
		Records: records{}, Seen: map[format.NoteMark]api.CachedAdvice{}, SeenEarlier: map[format.NoteMark]bool{},
	}
}

func (p *Purse) Code(c *codec.Coder) {
	codec.Uint(c, &p.Number)
	p.Own.Code(c)
	layout.CodeMap(c, p.Records, func(key *string, value *[]byte) {
		name := []byte(*key)
		c.Bytes(&name, layout.AnyLength)
		*key = string(name)
		c.Bytes(value, layout.AnyLength)
	})
	layout.CodeMap(c, p.Seen, func(m *format.NoteMark, g *api.CachedAdvice) {
		codec.Uint(c, m)
		c.Bytes((*[]byte)(g), layout.AnyLength)
	})
	if c.More() || p.heard || len(p.SeenEarlier) > 0 {
		c.Bool(&p.heard)
	}
	if c.More() || len(p.SeenEarlier) > 0 {
		layout.CodeMap(c, p.SeenEarlier, func(m *format.NoteMark, seen *bool) {
			codec.Uint(c, m)
			c.Bool(seen)
		})
	}
}

// Trial returns a wallet's draft that is never committed.
func Trial(c *remote.Conn, key format.Key, register money.Register, own ledger.Balances) (*money.Draft, *money.Facts) {
	facts := new(money.ForKey(key, api.TrustedTellers(c.Net)))
	return money.NewDraft(facts, register, own), facts
}

// purseAt returns a wallet's purse after a transition, given the balances and the register that this left.
func purseAt(ctx context.Context, c *remote.Conn, key format.Key, e *api.Event, register listedRegister) (Purse, error) {
	p := NewPurse()
	p.Number, p.Desk, p.Own = e.Number, e.Account != format.Hash{}, e.Balances
	if p.Desk {
		return p, nil
	}
	d, facts := Trial(c, key, register, e.Balances)
	_, err := withoutShares(ctx, c, key, d, facts)
	if err == nil && MustRecount(d, register) {
		err = stepInTrial(ctx, c, key, d, facts, func() money.Verdict { return d.Recount(e.Number) })
	}
	if err != nil {
		return p, err
	}
	// A device with another network file may have written views too.
	keys := slices.Concat([]string{money.DuesKey}, keysFrom(register, money.UncreditedKey), keysFrom(register, money.ViewTable))
	for _, treasury := range c.Net.Trusted {
		keys = append(keys, money.ViewKey(treasury), money.RankKey(treasury))
	}
	for _, key := range keys {
		if value := d.Get(key); value != nil {
			p.Records[key] = value
		}
	}
	p.Own = d.Balances
	return p, d.Err()
}

// keysFrom lists a register's keys that begin with a prefix.
func keysFrom(register listedRegister, prefix string) (keys []string) {
	if all, inMemory := register.(records); inMemory { // whose NextKey reads them all each time
		return slices.DeleteFunc(slices.Collect(maps.Keys(all)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
	}
	for from := prefix; ; {
		key, _ := register.NextKey(from, layout.TableEnd(prefix)) // a folder that fails stops the writer
		if !strings.HasPrefix(key, prefix) {
			return keys
		}
		keys, from = append(keys, key), key+"\x00"
	}
}

// readPurse returns the purse that key's chain makes, at some transition no earlier than atLeast.
func readPurse(ctx context.Context, c *remote.Conn, key format.Key, atLeast uint64) (Purse, error) {
	e, register, err := readRecords(ctx, c, key, atLeast)
	if err != nil {
		return Purse{}, err
	}
	return purseAt(ctx, c, key, e, register)
}

// readRecords returns a transition of key's chain no earlier than atLeast, and a wallet's register after it. That is most often one call.
func readRecords(ctx context.Context, c *remote.Conn, key format.Key, atLeast uint64) (*api.Event, records, error) {
	request, register := wire.ReadChain{Partition: key.Address(), From: wire.FromSnapshot, Changes: true}, records{}
	page, err := c.ReadChain(ctx, key, request, 0)
	if err != nil {
		return nil, nil, err
	}
	pages := func(yield func(*wire.History, error) bool) { yield(page, nil) }
	e := HeadOfSnapshot(c, key, page)
	if e == nil || e.Number < atLeast {
		e, err = history.Rebuild(ctx, c, key, 0, nil)
		if err != nil {
			return nil, nil, err
		}
		request.From = max(api.ExtrasOf(e).Snapshot, 1)
		pages = c.Walk(ctx, key, request, e.Number)
	}
	if e.Account != (format.Hash{}) || !api.ExtrasOf(e).Registered {
		return e, register, nil
	}
	for page, err := range pages {
		if err != nil {
			return nil, nil, err
		}
		for i, sealed := range page.Changes {
			change, err := ledger.OpenChange(c.Net, key, &page.Stretch.Headers[i], sealed)
			if err != nil {
				return nil, nil, err
			} else if page.Stretch.Headers[i].Number <= e.Number {
				maps.Copy(register, api.EditsOf(change))
			}
		}
	}
	return e, register, nil
}

// hear takes in the advices among some notes.
func (p *Purse) hear(c *remote.Conn, key format.Key, notes ...api.Incoming) {
	if len(notes) == 0 {
		return
	}
	d, _ := Trial(c, key, p.Records, nil)
	for i := range notes {
		if notes[i].Advice != nil {
			d.Used = money.Used{} // so that it has room
			d.Book(api.BookingOf(&notes[i]).Opened)
		}
	}
	maps.Copy(p.Records, d.Edits)
	maps.DeleteFunc(p.Records, func(_ string, value []byte) bool { return value == nil })
}

// See records that the application has a note from a teller.
func (p *Purse) See(note *api.Incoming) { p.Seen[note.ID.Mark()] = api.CacheAdvice(note) }

// Clearable counts the notes that the library may consume by itself.
func (p *Purse) Clearable() (count int) {
	for _, g := range p.Seen {
		count += min(len(g), 1)
	}
	return count
}

// State adds up the key's own balance and its accounts.
func (p *Purse) State(ctx context.Context, c *remote.Conn, key format.Key) (state api.State, err error) {
	state = api.State{Number: p.Number, Balances: slices.Clone(p.Own)}
	if p.Desk {
		return state, nil
	}
	d, facts := Trial(c, key, p.Records, nil)
	state.Balances = state.Balances[:0]
	add := func(balances ledger.Balances) {
		for _, b := range balances {
			state.Balances = plus(state.Balances, b)
		}
	}
	state.Own, state.Treasuries = slices.Clone(p.ownLessCarried(c, key)), c.Treasuries()
	state.Unlisted = lacksAnyTellers(c) || p.viewsUnlisted(c, d)
	add(state.Own)
	for _, treasury := range state.Treasuries {
		if view := d.View(treasury); view.Number > 0 {
			add(view.Balances)
			state.Accounts = append(state.Accounts, api.WithAge(api.Holding{Treasury: treasury, Balances: view.Balances, Open: view.Open, Changes: view.Number}, api.Age{Stale: view.Stale}))
		}
	}
	state.Dues, err = withoutShares(ctx, c, key, d, facts)
	return state, err
}

// IsNothing reports whether each balance is 0.
func IsNothing(balances ledger.Balances) bool {
	return !slices.ContainsFunc(balances, func(b ledger.Balance) bool { return !b.Amount.IsZero() })
}

// ConsumedBy returns a transition by which key had consumed each note that a pass lacks, given the last page of that pass.
// An empty page's number is only one operator's word, which may have missed both a note and the transition that took it.
func ConsumedBy(ctx context.Context, c *remote.Conn, key format.Key, last *wire.Page) (uint64, error) {
	if last.HasNotes() {
		return last.Number, nil
	}
	head, err := c.Head(ctx, key, key.Address())
	if err != nil {
		return 0, err
	}
	return head.Number, nil
}

// SkimBytes is how much of a mailbox is sooner read than a teller is asked.
const SkimBytes = 1 << 20

// Skim visits the pages of key's mailbox until they hold so many bytes, or for 0 all. It returns the last.
// If that missed an answer which this client has just had, it visits them again.
func Skim(ctx context.Context, c *remote.Conn, key format.Key, limit int, visit func(*wire.Page)) (*wire.Page, error) {
	return skimBesides(ctx, c, key, limit, nil, visit)
}

// skimBesides is Skim whose pages may skip what was seen.
func skimBesides(ctx context.Context, c *remote.Conn, key format.Key, limit int, seen *wire.Seen, visit func(*wire.Page)) (*wire.Page, error) {
	missed := c.Answers.Of(key.Address())
	last, err := skimOnce(ctx, c, key, limit, seen, func(page *wire.Page) {
		missed = slices.DeleteFunc(missed, func(a mailbox.LastAnswer) bool {
			found := NotesOf(page, func(n *format.Note) bool { return n.ID == a.ID }) != nil
			if found { // so it is on a majority, and a later page lacks it only once it is consumed
				c.Answers.Forget(a)
			}
			return found
		})
		visit(page)
	})
	if err != nil || last.More || len(missed) == 0 {
		return last, err
	}
	c.AwaitOwnAnswers(ctx, key.Address())
	return skimOnce(ctx, c, key, limit, seen, visit)
}

func skimOnce(ctx context.Context, c *remote.Conn, key format.Key, limit int, seen *wire.Seen, visit func(*wire.Page)) (*wire.Page, error) {
	box, found := mailbox.NewReader(c.Pool, key), map[format.NoteID]struct{}{}
	box.Seen = seen
	defer box.Close()
	for read := 0; ; {
		page, err := box.Next(ctx, false, 0)
		if err != nil {
			return nil, err
		}
		read += mailbox.SizeOf(page)
		mailbox.Unseen(page, found, func(int, *format.Note) { box.Found() })
		visit(page)
		if !page.More || limit > 0 && read >= limit {
			return page, nil
		}
	}
}
