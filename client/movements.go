package client

import (
	"cmp"
	"context"
	"iter"
	"math/big"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
)

type (
	// A Movement is a payment, or a consumed note with an amount, as the chain records it. Only an advice's has a memo.
	Movement = movement.Movement
	// A MovementKind says what became of the money. Expect more kinds than these.
	MovementKind = movement.Kind
)

// The kinds of movement. Only the first three change a key's own balance, and only if the movement names no Treasury.
const (
	MovementPaid       = movement.Paid
	MovementReceived   = movement.Received
	MovementRefunded   = movement.Refunded
	MovementPassedOn   = movement.PassedOn
	MovementSentBack   = movement.SentBack
	MovementUncredited = movement.Uncredited
	MovementSuspended  = movement.Suspended
	MovementRefused    = movement.Refused
	MovementTakenBack  = movement.TakenBack
	MovementSwept      = movement.Swept
)

// Movement returns what the chain records of a booked note with an amount. The accounts are those for Payer.
func (n *Incoming) Movement(trusted ...Hash) Movement {
	if n.Advice != nil {
		return n.advisedMovement()
	}
	m := Movement{Kind: movement.Uncredited, Party: n.Payer(trusted...), Asset: n.Asset, Amount: n.Amount, Direct: n.Direct()}
	if m.Party != n.From {
		m.Via = n.From
	}
	if n.Kind == KindReturn {
		m.Ref = n.Ref
	}
	switch {
	case n.PassedOn() && n.For != nil: // it came back, and goes to the wallet that paid it
		m.Kind, m.Payee = movement.PassedOn, n.For.Partition
	case n.PassedOn() && n.PassTo != nil:
		m.Kind, m.Payee = movement.PassedOn, *n.PassTo
	case n.Suspended():
		m.Kind = movement.Suspended
	case n.Returned:
		m.Kind = movement.SentBack
	case n.Discarded == "" && n.Returns != nil:
		m.Kind = movement.Refunded
	case n.Discarded == "":
		m.Kind = movement.Received
	}
	return m
}

var advisedKinds = map[slip.Event]MovementKind{
	slip.Paid: movement.Paid, slip.Refused: movement.Refused, slip.Credited: movement.Received,
	slip.Returned: movement.Refunded, slip.TakenBack: movement.TakenBack, slip.Swept: movement.Swept,
}

func (n *Incoming) advisedMovement() Movement {
	a := n.Advice
	m := Movement{
		Kind: cmp.Or(advisedKinds[a.Event], movement.Uncredited), Party: a.Party, Asset: n.Asset, Amount: n.Amount, Ref: a.Ref,
		Treasury: n.Stamp.Account, Entry: a.Entry, Time: n.ID.Time(), Reason: a.Reason, Memo: string(n.Memo), MemoUnproved: n.MemoUnproved,
	}
	if a.Event == slip.Returned || m.Memo == "" {
		m.Memo, m.MemoUnproved = a.Words, a.Words != ""
	}
	return m
}

// movesMoney reports whether a chain records the note. Estates, sweeps and bounces may be worth money with no amount to show.
func (n *Incoming) movesMoney() bool {
	if n.Kind == KindAdvice {
		return n.Advice != nil && n.Advice.Entry > 0 && n.Advice.Event != slip.Stated
	}
	return n.Amount > 0 || n.Debts || n.Kind == KindSweep || n.Stamp.IsBounce()
}

// movementAt is Movement for a desk of an account, or with none for a wallet that trusts some.
func (n *Incoming) movementAt(account Hash, trusted []Hash) Movement {
	if account == (Hash{}) {
		return n.Movement(trusted...)
	}
	m := n.Movement(account)
	if n.byDesk() && n.Stamp.Account == account && !n.Declines() && n.Kind != KindAdvice {
		m.Place = &movement.Place{Number: n.Stamp.Number, Index: n.Stamp.Index}
	}
	return m
}

// recordMovements returns the record of a transition whose header names its account.
func (p *pending) recordMovements(net *Network, account *Account) []byte {
	var desks []Address
	if p.signed.Account != (Hash{}) && account != nil {
		desks = account.Partitions
	}
	record := movement.Record{Time: p.Time, Movements: make([]Movement, 0, len(p.Received)+len(p.Paid))}
	// A teller's record has only what came from members and what left. Its wallets keep their own histories.
	teller := account.IsTeller(p.signed.Partition)
	for i := range p.Received {
		note := p.Received[i].claimed()
		if !note.movesMoney() || teller && note.Direct() {
			continue
		}
		m := note.movementAt(p.signed.Account, net.Trusted)
		if teller {
			m.Party, m.Via = note.From, Address{}
		} else if p.Received[i].unvetted != nil {
			m.Via = note.From
		}
		record.Movements = append(record.Movements, m)
	}
	for i := range p.Paid {
		paid := &p.Paid[i]
		m := Movement{Kind: movement.Paid, Party: paid.To, Asset: paid.Asset, Amount: paid.Amount, ID: paid.ID}
		if paid.ID == "" && paid.slip != nil {
			m.Ref = paid.Ref
		}
		record.Movements = append(record.Movements, m)
	}
	for i := range p.Relayed {
		if out := &p.Relayed[i]; out.debits {
			record.Movements = append(record.Movements, Movement{Kind: movement.Paid, Party: out.Via, Asset: out.Asset, Amount: out.Amount})
		}
	}
	return record.Encode(desks)
}

// noteRecordBytes is the most that a note adds to its transition's record.
func noteRecordBytes(note *Incoming) int {
	switch {
	case !note.movesMoney():
		return 0
	case note.Advice != nil:
		return movement.MaxBytes + len(note.Asset) + min(len(note.Memo), movement.MaxMemo) + len(note.Advice.Words)
	case note.Route == Route{}:
		return movement.MaxBytes - len(Address{}) + len(note.Asset)
	}
	return movement.MaxBytes + len(note.Asset)
}

// paymentRecordBytes is the same for a payment that follows some others.
func paymentRecordBytes(out *Outgoing, before []Outgoing) int {
	size := movement.MaxBytes - len(Address{}) + len(out.Asset)
	if len(before) > 0 && before[len(before)-1].ID == out.ID {
		return size
	}
	return size + len(out.ID)
}

// A Posting is what a chain itself says of one transition.
type Posting struct {
	Number    uint64
	Hash      Hash      // of the transition
	Time      time.Time // as in an Event
	Movements []Movement
	// Adjusted is what the transition did to each balance besides those, as when it settled suspense, or a wallet learned of money that no advice had told of.
	// The thief of a replaced key can leave a payment out of Movements, but it then shows here.
	Adjusted map[string]*big.Int
	// Incomplete says that money may have moved, and that there is no record: an earlier release wrote it, or a thief.
	Incomplete bool

	ofAccounts bool // it has a wallet's advices or views
}

// Postings yields the transitions after one number up to another, or for 0 to the chain's head.
// It needs only the key, and does not disturb a running writer.
func (c *Client) Postings(ctx context.Context, key Key, after, upTo uint64) iter.Seq2[*Posting, error] {
	return func(yield func(*Posting, error) bool) {
		r, upTo := postingReader{net: c.net, key: key}, upTo
		for page, err := range c.walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: after + 1, Changes: true}, upTo) {
			if err == nil && r.balances == nil {
				upTo = cmp.Or(upTo, page.Head)
				err = r.begin(ctx, c, &page.Stretch.Headers[0])
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for i, sealed := range page.Changes {
				h := &page.Stretch.Headers[i]
				if h.Number > upTo {
					return
				}
				posting, err := r.read(h, sealed)
				if err == nil {
					err = r.explain(ctx, c, posting)
				}
				if !yield(posting, err) || err != nil {
					return
				}
			}
		}
	}
}

// A postingReader follows a chain's balances, to check that each record explains their change.
type postingReader struct {
	net      *Network
	key      Key
	desks    []Address
	balances map[string]Amount
	accounts *accountPast // nil until a transition tells of one
}

// explain completes the posting of a wallet's transition with what only its whole past tells.
func (r *postingReader) explain(ctx context.Context, c *Client, p *Posting) (err error) {
	if !p.ofAccounts {
		return nil
	}
	if r.accounts == nil {
		r.accounts, err = c.readAccountPast(ctx, r.key)
		if err != nil {
			return err
		}
	}
	p.Movements = r.accounts.withoutRepeats(p.Number, p.Movements)
	for asset, amount := range r.accounts.adjusted[p.Number] {
		signedSums(p.Adjusted).add(asset, 1, amount)
	}
	return nil
}

// meetDesks is all that it takes to read movements.
func (r *postingReader) meetDesks(ctx context.Context, c *Client, first *Header) error {
	r.balances = map[string]Amount{}
	if first.Account != (Hash{}) { // read after the chain's head, so it has every desk that a record names
		account, err := c.joinedAccount(ctx, r.key)
		if err != nil {
			return err
		} else if account != nil {
			r.desks = account.Partitions
		}
	}
	return nil
}

func (r *postingReader) begin(ctx context.Context, c *Client, first *Header) error {
	if err := r.meetDesks(ctx, c, first); err != nil || first.Number == 1 {
		return err
	}
	before, err := c.rebuild(ctx, r.key, first.Number-1, nil)
	if spoiled(r.key, err) {
		return nil
	} else if err != nil {
		return err
	}
	for _, b := range before.Balances {
		r.balances[b.Asset] = b.Amount
	}
	return nil
}

func (r *postingReader) read(h *Header, sealed []byte) (*Posting, error) {
	posting := &Posting{Number: h.Number, Hash: h.Hash(r.net), Incomplete: true}
	change, err := ledger.OpenChange(r.net, r.key, h, sealed)
	if spoiled(r.key, err) {
		return posting, nil
	} else if err != nil {
		return nil, err
	}
	record, err := movement.Decode(change.Movements, r.desks)
	if err != nil {
		idle := h.SpentHash == format.SpentHash(r.net, nil) && h.PaidHash == format.PaidHash(r.net, nil)
		posting.Incomplete = len(r.follow(h, &change, nil)) > 0 || !idle
		return posting, nil //nolint:nilerr // a transition with no record must not hide the others
	}
	record.Movements = withoutForged(r.net, r.key.Address(), record.Movements)
	isAdvised := func(m Movement) bool { return m.Treasury != Hash{} }
	posting.ofAccounts = h.Account == Hash{} && (slices.ContainsFunc(record.Movements, isAdvised) || slices.ContainsFunc(change.Edits, isView))
	posting.Time, posting.Movements = record.Time, record.Movements
	payouts := change.Payouts // in the same order
	for i := range posting.Movements {
		if m := &posting.Movements[i]; m.ID != "" && len(payouts) > 0 {
			m.Note, payouts = payouts[0].Note, payouts[1:]
		}
	}
	posting.Incomplete, posting.Adjusted = false, r.follow(h, &change, record.Movements)
	return posting, nil
}

// follow takes the balances past a transition, and returns what it did to them that these movements do not explain.
func (r *postingReader) follow(h *Header, change *ledger.Change, movements []Movement) map[string]*big.Int {
	unexplained := signedSums{}
	if h.Checkpoint == h.Number {
		for asset, amount := range r.balances {
			unexplained.add(asset, -1, amount.Big())
		}
		clear(r.balances)
	}
	for _, b := range change.Balances {
		unexplained.add(b.Asset, -1, r.balances[b.Asset].Big())
		unexplained.add(b.Asset, 1, b.Amount.Big())
		r.balances[b.Asset] = b.Amount
	}
	for i := range movements {
		if m := &movements[i]; m.Treasury == (Hash{}) {
			unexplained.takeOff(m)
		} else {
			m.Via = Address{} // which only marked it for vetting
		}
	}
	return unexplained
}
