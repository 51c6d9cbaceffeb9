package history

import (
	"cmp"
	"context"
	"iter"
	"math/big"
	"slices"
	"time"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// MovementAt is Movement for a desk of an account, or with none for a wallet that trusts some.
func MovementAt(n *api.Incoming, account format.Hash, trusted []format.Hash) movement.Movement {
	if account == (format.Hash{}) {
		m := n.Movement(trusted...)
		if !n.Direct() && (n.Kind == api.KindTransfer || n.Kind == api.KindReturn) {
			m.Place = &movement.Place{Number: n.Stamp.Number, Index: n.Stamp.Index}
		}
		return m
	}
	m := n.Movement(account)
	// A bank that has lost the making of a return learns of it from this chain's listing.
	cameBack := n.Kind == api.KindReturn && m.Kind != movement.Uncredited && !n.Direct() && n.Stamp.Number > 0
	if cameBack || api.ByDesk(n) && n.Stamp.Account == account && !n.Declines() && n.Kind != api.KindAdvice {
		m.Place = &movement.Place{Number: n.Stamp.Number, Index: n.Stamp.Index}
	}
	return m
}

// NoteRecordBytes is the most that a note adds to its transition's record.
func NoteRecordBytes(note *api.Incoming) int {
	switch {
	case !api.MovesMoney(note):
		return 0
	case note.Trade != nil: // which may make two
		return 2 * (movement.MaxBytes + movement.TradeBytes + len(note.Asset))
	case note.Advice != nil:
		return movement.MaxBytes + len(note.Asset) + min(len(note.Memo), movement.MaxMemo) + len(note.Advice.Words)
	case note.Route == seal.Route{}:
		return movement.MaxBytes - len(format.Address{}) + len(note.Asset)
	}
	return movement.MaxBytes + len(note.Asset)
}

// PaymentRecordBytes is the same for a payment that follows some others.
func PaymentRecordBytes(out *api.Outgoing, before []api.Outgoing) int {
	size := movement.MaxBytes - len(format.Address{}) + len(out.Asset)
	if len(before) > 0 && before[len(before)-1].ID == out.ID {
		return size
	}
	return size + len(out.ID)
}

// A Posting is what a chain itself says of one transition.
type Posting struct {
	Number    uint64
	Hash      format.Hash // of the transition
	Time      time.Time   // as in an Event
	Movements []movement.Movement
	// Adjusted is what the transition did to each balance besides those, as when it settled suspense, or a wallet learned of money that no advice had told of.
	// The thief of a replaced key can leave a payment out of Movements, but it then shows here.
	Adjusted map[string]*big.Int
	// Incomplete says that money may have moved, and that there is no record: an earlier release wrote it, or a thief.
	Incomplete bool
	// Parcels are the sweeps and estates that it consumed, and Sends says that it made any note.
	Parcels []*money.Parcel
	Sends   bool

	ofAccounts bool // it has a wallet's advices or views
}

// Postings yields the transitions after one number up to another, or for 0 to the chain's head.
// It needs only the key, and does not disturb a running writer.
func Postings(ctx context.Context, c *remote.Conn, key format.Key, after, upTo uint64) iter.Seq2[*Posting, error] {
	return func(yield func(*Posting, error) bool) {
		r, upTo := PostingReader{Net: c.Net, Key: key}, upTo
		for page, err := range c.Walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: after + 1, Changes: true}, upTo) {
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
				posting, err := r.Read(h, sealed)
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

// A PostingReader follows a chain's balances, to check that each record explains their change.
type PostingReader struct {
	Net      *format.Network
	Key      format.Key
	desks    []format.Address
	balances map[string]uint128.Uint128
	accounts *accountPast // nil until a transition tells of one
}

// explain completes the posting of a wallet's transition with what only its whole past tells.
func (r *PostingReader) explain(ctx context.Context, c *remote.Conn, p *Posting) (err error) {
	if !p.ofAccounts {
		return nil
	}
	if r.accounts == nil {
		r.accounts, err = readAccountPast(ctx, c, r.Key)
		if err != nil {
			return err
		}
	}
	p.Movements = r.accounts.withoutRepeats(p.Number, p.Movements)
	for i := range p.Movements {
		m := &p.Movements[i]
		m.BeforeRecovery = m.Treasury != format.Hash{} && money.MayBeLost(slip.At(m.Time), r.accounts.recovered)
	}
	for asset, amount := range r.accounts.adjusted[p.Number] {
		SignedSums(p.Adjusted).add(asset, 1, amount)
	}
	return nil
}

// MeetDesks is all that it takes to read movements.
func (r *PostingReader) MeetDesks(ctx context.Context, c *remote.Conn, first *format.Header) error {
	r.balances = map[string]uint128.Uint128{}
	if first.Account != (format.Hash{}) { // read after the chain's head, so it has every desk that a record names
		account, err := c.JoinedAccount(ctx, r.Key)
		if err != nil {
			return err
		} else if account != nil {
			r.desks = account.Partitions
		}
	}
	return nil
}

func (r *PostingReader) begin(ctx context.Context, c *remote.Conn, first *format.Header) error {
	if err := r.MeetDesks(ctx, c, first); err != nil || first.Number == 1 {
		return err
	}
	before, err := Rebuild(ctx, c, r.Key, first.Number-1, nil)
	if Spoiled(r.Key, err) {
		return nil
	} else if err != nil {
		return err
	}
	for _, b := range before.Balances {
		r.balances[b.Asset] = b.Amount
	}
	return nil
}

func (r *PostingReader) Read(h *format.Header, sealed []byte) (*Posting, error) {
	posting := &Posting{Number: h.Number, Hash: h.Hash(r.Net), Incomplete: true, Sends: h.PaidHash != format.PaidHash(r.Net, nil)}
	change, err := ledger.OpenChange(r.Net, r.Key, h, sealed)
	if Spoiled(r.Key, err) {
		return posting, nil
	} else if err != nil {
		return nil, err
	}
	for _, edit := range change.Edits {
		if parcel := money.ParcelIn(edit.Key, edit.Value); parcel != nil {
			posting.Parcels = append(posting.Parcels, parcel)
		}
	}
	record, err := movement.Decode(change.Movements, r.desks)
	if err != nil {
		idle := h.SpentHash == format.SpentHash(r.Net, nil) && !posting.Sends
		posting.Incomplete = len(r.follow(h, &change, nil)) > 0 || !idle
		return posting, nil //nolint:nilerr // a transition with no record must not hide the others
	}
	record.Movements = api.WithoutForged(r.Net, r.Key.Wallet(), record.Movements)
	isAdvised := func(m movement.Movement) bool { return m.Treasury != format.Hash{} }
	posting.ofAccounts = h.Account == format.Hash{} && (slices.ContainsFunc(record.Movements, isAdvised) || slices.ContainsFunc(change.Edits, isView))
	posting.Time, posting.Movements = record.Time, record.Movements
	payouts := change.Payouts // in the same order
	for i := range posting.Movements {
		if m := &posting.Movements[i]; m.ID != "" && len(payouts) > 0 {
			m.Note, payouts = payouts[0].Note, payouts[1:]
		}
	}
	namePayouts(posting.Movements, change.Edits)
	posting.Incomplete, posting.Adjusted = false, r.follow(h, &change, record.Movements)
	return posting, nil
}

// namePayouts gives the payouts that a bank has credited the ids of their notes.
func namePayouts(movements []movement.Movement, edits []ledger.Edit) {
	notes := map[slip.Payment][]format.NoteID{}
	for _, edit := range edits {
		if payout, note := money.PayoutIn(edit.Key, edit.Value); payout != nil {
			payout.Payee = format.Address{}
			notes[payout.Payment] = append(notes[payout.Payment], note)
		}
	}
	for i := 0; i < len(movements) && len(notes) > 0; i++ {
		m := &movements[i]
		paid := slip.Payment{Payer: m.Party, Ref: m.Ref, Asset: m.Asset, Amount: m.Amount}
		if named := notes[paid]; m.Kind == movement.Received && len(named) > 0 {
			m.Note, notes[paid] = named[0], named[1:]
		}
	}
}

// follow takes the balances past a transition, and returns what it did to them that these movements do not explain.
func (r *PostingReader) follow(h *format.Header, change *ledger.Change, movements []movement.Movement) map[string]*big.Int {
	unexplained := SignedSums{}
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
		if m := &movements[i]; m.Treasury == (format.Hash{}) {
			unexplained.TakeOff(m)
		} else {
			m.Via = format.Address{} // which only marked it for vetting
		}
	}
	return unexplained
}
