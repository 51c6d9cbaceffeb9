package signing

import (
	"cmp"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
)

var banksMovements = map[api.Kind]movement.Kind{
	api.KindDeposit: movement.Deposited, api.KindSettlement: movement.Settled, api.KindReturn: movement.GaveBack,
}

// RecordMovements returns the record of a transition whose header names its account.
func RecordMovements(p *folder.Pending, net *format.Network, account *format.Account) []byte {
	var desks []format.Address
	if p.Signed.Account != (format.Hash{}) && account != nil {
		desks = account.Partitions
	}
	record := movement.Record{Time: p.Time, Movements: make([]movement.Movement, 0, len(p.Received)+len(p.Paid))}
	// A teller's record has only what came from members and what left. Its wallets keep their own histories.
	teller := account.IsTeller(p.Signed.Partition)
	for i := range p.Received {
		note := api.Claimed(&p.Received[i])
		if !api.MovesMoney(note) || teller && note.Direct() {
			continue
		}
		m := history.MovementAt(note, p.Signed.Account, net.Trusted)
		if teller {
			m.Party, m.Via = note.From, format.Address{}
			if note.Kind == api.KindReturn && note.For != nil && till.IsRequest(note.Ref) { // whose payers share a Ref
				m.Payee = note.For.Partition
			}
		} else if api.BookingOf(&p.Received[i]).Unvetted != nil {
			m.Via = note.From
		}
		if owner := api.OwnerOfLeg(note); owner != p.Signed.Partition && owner != (format.Address{}) {
			m.Payee = owner
		}
		record.Movements = api.AppendLegs(record.Movements, m)
	}
	for i := range p.Paid {
		paid := &p.Paid[i]
		m := movement.Movement{Kind: movement.Paid, Party: paid.To, Asset: paid.Asset, Amount: paid.Amount, ID: paid.ID}
		if paid.ID == "" && api.UnsealedOf(paid).Slip != nil || account.IsBank(paid.To) { // which matches it by that
			m.Ref = paid.Ref
		}
		if api.IsBanks(paid) {
			m.Kind, m.Ref = banksMovements[paid.Kind], paid.Ref
			if paid.Via != paid.To {
				m.Via = paid.Via
			}
		}
		switch terms := api.DealIn(paid).(type) {
		case *slip.Offer:
			m.Kind, m.Ref = movement.Offered, paid.Ref
		case *slip.Take:
			m.Kind, m.Ref, m.Payee = movement.Gave, paid.Ref, terms.Maker
		}
		record.Movements = append(record.Movements, m)
	}
	for i := range p.Relayed {
		if out := &p.Relayed[i]; api.UnsealedOf(out).Debits {
			m := movement.Movement{Kind: movement.Paid, Party: out.Via, Asset: out.Asset, Amount: out.Amount}
			if account.IsBank(out.Via) {
				m.Ref = out.Ref
			}
			record.Movements = append(record.Movements, m)
		}
	}
	for _, r := range api.ExtrasOf(p.Event).Rebooked {
		m := movement.Movement{Kind: movement.Paid, Party: cmp.Or(r.Payee, r.To), Asset: r.Asset, Amount: r.Amount, Ref: r.Ref}
		if teller {
			m.Party = r.To
		} else if r.Trade != nil && r.Trade.Taker { // a debit alone does not say that it was filled
			m.Kind, m.Party, m.Payee = movement.Gave, r.To, r.Payee
		}
		record.Movements = append(record.Movements, m)
	}
	return record.Encode(desks)
}
