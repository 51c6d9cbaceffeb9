package tracing

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// ListSurvivors lists the money that key has from a payer's transitions after a number, consumed or not. It writes nothing.
func ListSurvivors(
	ctx context.Context, c *remote.Conn, key format.Key, payer format.Address, after uint64,
) (*api.Listing, error) {
	mark, err := c.RecoveryFence(ctx, key.Address())
	if err != nil {
		return nil, err
	}
	account, err := c.JoinedAccount(ctx, key)
	if err != nil {
		return nil, err
	}
	l := &lister{
		account: account,
		Listing: api.Listing{By: key.Address(), Of: payer, After: after, Mark: mark, Rows: []api.Survivor{}},
		has:     map[listed]bool{}, parcels: map[movement.Place]bool{}, cameBack: map[slip.Ref]bool{},
	}
	for note, err := range c.Inbox(ctx, key) { // a note moves from the mailbox into the chain, so this looks in that order
		if err != nil {
			return nil, err
		}
		l.addWaiting(&note)
	}
	unmarked, err := lastUnmarked(ctx, c, key, payer, after)
	if err != nil {
		return nil, err
	}
	for posting, err := range history.Postings(ctx, c, key, unmarked, 0) {
		if err != nil {
			return nil, err
		}
		for _, parcel := range posting.Parcels {
			l.addParcel(parcel)
		}
		for i := range posting.Movements {
			l.addConsumed(&posting.Movements[i], account.IsTeller(l.By))
		}
		l.Partial = l.Partial || posting.Incomplete && account.Index(payer) >= 0
	}
	l.Partial = l.Partial || l.unplaced
	return &l.Listing, nil
}

// A listed tells rows apart. A payer that gave up on this key may have paid a Ref again, and needs both rows.
type listed struct {
	name   api.RowName
	number uint64
}

type lister struct {
	api.Listing
	account *format.Account
	has     map[listed]bool
	parcels map[movement.Place]bool
	// cameBack has the returns that the chain has taken. The record of a repeat does not say that it was a return.
	cameBack map[slip.Ref]bool
	// unplaced says that the chain has consumed a note without recording its stamp, and since then none that is known to be earlier than After.
	unplaced bool
}

func (l *lister) add(row api.Survivor) {
	row.To = l.By
	paid := slip.Payment{Payer: row.Payer, Ref: row.Ref}
	toShopOrBack := row.Trade == nil && row.Return == l.account.IsTeller(l.By)
	row.Request = toShopOrBack && money.PaysRequest(l.account, l.Of, l.By, &paid)
	if row.Request && row.Return {
		row.Payee = l.Of
	}
	switch name := (listed{api.NameOf(&row), row.Number}); {
	case row.Number <= l.After || l.has[name]:
	case row.Ref == slip.Ref{} || row.Amount == 0 && row.Parcel == nil:
		l.Partial = true
	default:
		if row.Return && row.Trade == nil && !row.Request {
			row.Payer, row.Payee = format.Address{}, format.Address{}
		}
		l.has[name] = true
		l.Rows = append(l.Rows, row)
	}
}

func (l *lister) addParcel(p *money.Parcel) {
	if p.From == l.Of {
		l.parcels[movement.Place{Number: p.Number, Index: p.Index}] = true
		l.add(api.RowOf(p, l.By))
	}
}

func (l *lister) addWaiting(note *api.Incoming) {
	onlyTells := note.Kind == api.KindAdvice || note.Kind == api.KindSettlement || note.Declines()
	if note.DebitedNobody() || note.Stamp.Partition != l.Of || !api.MovesMoney(note) || onlyTells {
		return
	}
	if parcel := money.ParcelOf(cmp.Or(api.BookingOf(note).Opened, new(money.Note))); parcel != nil {
		l.addParcel(parcel)
		return
	}
	row := api.Survivor{
		Number: note.Stamp.Number, Ref: note.Ref, Asset: note.Asset, Amount: note.Amount, Return: note.Kind == api.KindReturn,
		Payer: l.Of, Payee: note.Payee, NoteID: note.ID, Trade: note.Trade,
	}
	if note.For != nil {
		row.Payer = note.For.Partition
	}
	if owner := api.OwnerOfLeg(note); owner != (format.Address{}) {
		row.Return, row.Payer, row.Payee = true, owner, note.Payer(note.Stamp.Account)
	}
	l.add(row)
}

func (l *lister) addConsumed(m *movement.Movement, atTeller bool) {
	sender := m.Via
	if sender == (format.Address{}) {
		sender = m.Party
	}
	onlyTells := m.Kind == movement.Settled || m.Kind == movement.Declined || m.Kind == movement.Deposited
	if sender != l.Of || m.Kind.Sign() < 0 || onlyTells || m.Direct || m.Treasury != (format.Hash{}) {
		return
	}
	isReturn := m.Kind == movement.Refunded || m.Kind == movement.Suspended
	if isReturn {
		l.cameBack[m.Ref] = true
	} else if m.Kind == movement.Uncredited && m.Ref != (slip.Ref{}) && l.cameBack[m.Ref] {
		return
	}
	if m.Place == nil || m.Place.Number <= l.After {
		l.unplaced = m.Place == nil
		return
	}
	if l.parcels[*m.Place] {
		return
	}
	row := api.Survivor{Number: m.Place.Number, Ref: m.Ref, Asset: m.Asset, Amount: m.Amount, Trade: m.Trade, Return: isReturn}
	if !atTeller && m.Party != (format.Address{}) {
		row.Payer, row.Payee = m.Party, l.By
	}
	if atTeller && isReturn {
		row.Payer = m.Payee
	}
	if !atTeller && m.Trade != nil {
		row.Return, row.Payer, row.Payee = true, cmp.Or(m.Payee, l.By), m.Party
	}
	l.add(row)
}

// lastUnmarked returns key's last transition that has consumed nothing of a colleague's after a number. It is 0 for any other payer.
func lastUnmarked(ctx context.Context, c *remote.Conn, key format.Key, payer format.Address, after uint64) (uint64, error) {
	account, err := c.JoinedAccount(ctx, key)
	place := account.Index(payer)
	if err != nil || place < 0 {
		return 0, err
	}
	head, err := c.Head(ctx, key, key.Address())
	unmarked := sort.Search(int(head.Number), func(i int) bool {
		if err != nil {
			return true
		}
		var page *wire.History
		page, err = c.ReadChain(ctx, key, wire.ReadChain{Partition: key.Address(), From: uint64(i) + 1}, head.Number)
		return err != nil || page.Stretch.Headers[0].MarkOf(place) > after
	})
	return uint64(unmarked), err
}

// rebookedUnder returns the payments of an id that a transition has rebooked. Those have only their Refs.
func rebookedUnder(
	c *remote.Conn, key format.Key, id string, past *history.PastChange, all []movement.Movement,
) (paid []movement.Movement) {
	for {
		wanted, ref := api.BatchKey(c.Net, id, len(paid)), c.RefOf(key, id, len(paid))
		payout := slices.IndexFunc(past.Payouts, func(p ledger.Payout) bool { return p.Key == wanted })
		i := slices.IndexFunc(all, func(m movement.Movement) bool {
			return (m.Kind == movement.Paid || m.Kind == movement.Gave) && m.Ref == ref
		})
		if payout < 0 || i < 0 {
			return paid
		}
		all[i].ID, all[i].Note = id, past.Payouts[payout].Note
		paid = append(paid, all[i])
	}
}
