package client

import (
	"context"
	"maps"
	"slices"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A purse is what a wallet knows of its money: what its chain says, and the advices that wait after that.
// It is a cache. Only a teller's verdict or the chain itself pays or refuses anything.
type purse struct {
	number  uint64 // of the chain
	desk    bool   // the chain is bound to an account, so the key has none at a teller
	own     Balances
	records records // of the register, only those that a balance needs, as the advices in seen leave them
	// seen has the waiting notes from tellers that the application has been given.
	seen map[mark]gist
	// carried has the messages of carry-overs that waited at the last look.
	carried []Incoming
}

// records is a part of a register.
type records map[string][]byte

// Get implements money.Register.
func (r records) Get(key string) ([]byte, error) { return r[key], nil }

func newPurse() purse { return purse{records: records{}, seen: map[mark]gist{}} }

func (p *purse) code(c *codec.Coder) {
	codec.Uint(c, &p.number)
	p.own.Code(c)
	layout.CodeMap(c, p.records, func(key *string, value *[]byte) {
		name := []byte(*key)
		c.Bytes(&name, layout.AnyLength)
		*key = string(name)
		c.Bytes(value, layout.AnyLength)
	})
	layout.CodeMap(c, p.seen, func(m *mark, g *gist) {
		codec.Uint(c, m)
		c.Bytes((*[]byte)(g), layout.AnyLength)
	})
}

// treasuries returns the trusted ones that have tellers, in the order of the network file.
func (c *Client) treasuries() []Hash {
	return slices.DeleteFunc(slices.Clone(c.net.Trusted), func(id Hash) bool { return len(c.net.Tellers[id]) == 0 })
}

// trial returns a wallet's draft that is never committed.
func (c *Client) trial(key Key, register money.Register, own Balances) (*money.Draft, *money.Facts) {
	facts := &money.Facts{Self: key.Address(), Trusted: trustedTellers(c.net)}
	return money.NewDraft(facts, register, own), facts
}

// purseAt returns a wallet's purse after a transition, given the balances and the register that this left.
func (c *Client) purseAt(ctx context.Context, key Key, e *Event, register listedRegister) (purse, error) {
	p := newPurse()
	p.number, p.desk, p.own = e.Number, e.Account != Hash{}, e.Balances
	if p.desk {
		return p, nil
	}
	d, facts := c.trial(key, register, e.Balances)
	_, err := c.withoutShares(ctx, key, d, facts)
	if err == nil && mustRecount(d, register) {
		err = c.stepInTrial(ctx, key, d, facts, func() money.Verdict { return d.Recount(e.Number) })
	}
	if err != nil {
		return p, err
	}
	keys := []string{money.DuesKey, money.UncreditedKey}
	for _, treasury := range c.net.Trusted {
		keys = append(keys, money.ViewKey(treasury), money.RankKey(treasury))
	}
	for _, key := range append(keys, viewKeys(register)...) {
		if value := d.Get(key); value != nil {
			p.records[key] = value
		}
	}
	p.own = d.Balances
	return p, d.Err()
}

// readPurse returns the purse that key's chain makes, at some transition no earlier than atLeast.
func (c *Client) readPurse(ctx context.Context, key Key, atLeast uint64) (purse, error) {
	e, register, err := c.readRecords(ctx, key, atLeast)
	if err != nil {
		return purse{}, err
	}
	return c.purseAt(ctx, key, e, register)
}

// readRecords returns a transition of key's chain no earlier than atLeast, and a wallet's register after it. That is most often one call.
func (c *Client) readRecords(ctx context.Context, key Key, atLeast uint64) (*Event, records, error) {
	request, register := wire.ReadChain{Partition: key.Address(), From: wire.FromSnapshot, Changes: true}, records{}
	page, err := c.readChain(ctx, key, request, 0)
	if err != nil {
		return nil, nil, err
	}
	pages := func(yield func(*wire.History, error) bool) { yield(page, nil) }
	e := c.headOfSnapshot(key, page)
	if e == nil || e.Number < atLeast {
		e, err = c.rebuild(ctx, key, 0, nil)
		if err != nil {
			return nil, nil, err
		}
		request.From = max(e.snapshot, 1)
		pages = c.walk(ctx, key, request, e.Number)
	}
	if e.Account != (Hash{}) || !e.registered {
		return e, register, nil
	}
	for page, err := range pages {
		if err != nil {
			return nil, nil, err
		}
		for i, sealed := range page.Changes {
			change, err := ledger.OpenChange(c.net, key, &page.Stretch.Headers[i], sealed)
			if err != nil {
				return nil, nil, err
			} else if page.Stretch.Headers[i].Number <= e.Number {
				maps.Copy(register, editsOf(change))
			}
		}
	}
	return e, register, nil
}

// hear takes in the advices among some notes.
func (p *purse) hear(c *Client, key Key, notes ...Incoming) {
	d, _ := c.trial(key, p.records, nil)
	for i := range notes {
		if notes[i].Advice != nil {
			d.Used = money.Used{} // so that it has room
			d.Book(notes[i].opened)
		}
	}
	maps.Copy(p.records, d.Edits)
	maps.DeleteFunc(p.records, func(_ string, value []byte) bool { return value == nil })
}

// see records that the application has a note from a teller.
func (p *purse) see(note *Incoming) { p.seen[markOf(note.ID)] = gistOf(note) }

// clearable counts the notes that the library may consume by itself.
func (p *purse) clearable() (count int) {
	for _, g := range p.seen {
		count += min(len(g), 1)
	}
	return count
}

// state adds up the key's own balance and its accounts.
func (p *purse) state(ctx context.Context, c *Client, key Key) (state State, err error) {
	state = State{Number: p.number, Balances: slices.Clone(p.own)}
	if p.desk {
		return state, nil
	}
	d, facts := c.trial(key, p.records, nil)
	sums := map[string]Amount{}
	add := func(balances Balances) {
		for _, b := range balances {
			sum := sums[b.Asset].AddWrap(b.Amount)
			if sum.Cmp(b.Amount) < 0 {
				sum = uint128.Max
			}
			sums[b.Asset] = sum
		}
	}
	add(p.ownLessCarried(c, key))
	for _, treasury := range c.treasuries() {
		if view := d.View(treasury); view.Number > 0 {
			add(view.Balances)
			state.Accounts = append(state.Accounts, Holding{treasury, view.Balances, view.Open, view.Number, view.Stale})
		}
	}
	state.Balances = state.Balances[:0]
	for _, asset := range slices.Sorted(maps.Keys(sums)) {
		state.Balances = append(state.Balances, ledger.Balance{Asset: asset, Amount: sums[asset]})
	}
	state.Dues, err = c.withoutShares(ctx, key, d, facts)
	return state, err
}

// choose returns the treasury that a new payment is paid from, or zero for the key's own balance. The payee's treasury is zero unless it is a desk.
func (p *purse) choose(c *Client, key Key, payment *Payment, payees Hash) Hash {
	if p.desk || payment.Amount == 0 {
		return Hash{}
	}
	d, _ := c.trial(key, p.records, p.ownLessCarried(c, key))
	treasury := d.Choose(c.net.Trusted, payees, payment.Asset, payment.Amount)
	if d.View(treasury).Balances.Of(payment.Asset).IsZero() && !d.Balances.Of(payment.Asset).IsZero() && p.records[money.DuesKey] == nil {
		return Hash{} // a bank's overdraft must not depend on a teller
	}
	return treasury
}

// covers reports whether a source is known to hold enough for a payment.
func (p *purse) covers(c *Client, key Key, payment *Payment, treasury Hash) bool {
	d, _ := c.trial(key, p.records, p.ownLessCarried(c, key))
	held := money.View{Balances: d.Balances}
	if treasury != (Hash{}) {
		held = d.View(treasury)
	}
	return !held.Stale && held.Balances.Of(payment.Asset).Cmp64(payment.Amount) >= 0
}

// consumedBy returns a transition by which key had consumed each note that a pass lacks, given the last page of that pass.
// An empty page's number is only one operator's word, which may have missed both a note and the transition that took it.
func (c *Client) consumedBy(ctx context.Context, key Key, last *wire.Page) (uint64, error) {
	if len(last.Runs) > 0 {
		return last.Number, nil
	}
	head, err := c.Head(ctx, key, key.Address())
	if err != nil {
		return 0, err
	}
	return head.Number, nil
}

// skimBytes is how much of a mailbox is sooner read than a teller is asked.
const skimBytes = 1 << 20

// skim visits the pages of key's mailbox until they hold so many bytes, or for 0 all. It returns the last.
// If that missed an answer which this client has just had, it visits them again.
func (c *Client) skim(ctx context.Context, key Key, limit int, visit func(*wire.Page)) (*wire.Page, error) {
	missed := c.answers.Of(key.Address())
	last, err := c.skimOnce(ctx, key, limit, func(page *wire.Page) {
		missed = slices.DeleteFunc(missed, func(a mailbox.LastAnswer) bool {
			found := notesOf(page, func(n *Note) bool { return n.ID == a.ID }) != nil
			if found { // so it is on a majority, and a later page lacks it only once it is consumed
				c.answers.Forget(a)
			}
			return found
		})
		visit(page)
	})
	if err != nil || last.More || len(missed) == 0 {
		return last, err
	}
	c.awaitOwnAnswers(ctx, key.Address())
	return c.skimOnce(ctx, key, limit, visit)
}

func (c *Client) skimOnce(ctx context.Context, key Key, limit int, visit func(*wire.Page)) (*wire.Page, error) {
	box, seen := mailbox.NewReader(c.pool, key), map[NoteID]struct{}{}
	defer box.Close()
	for read := 0; ; {
		page, err := box.Next(ctx, false, 0)
		if err != nil {
			return nil, err
		}
		read += mailbox.SizeOf(page)
		mailbox.Unseen(page, seen, func(int, *Note) { box.Found() })
		visit(page)
		if !page.More || limit > 0 && read >= limit {
			return page, nil
		}
	}
}
