package economy

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A desk leaves by the client's steps, but does not wait until its heir has consumed its estate.

// cannotGoBack reports a note that a leaving desk must still consume.
func cannotGoBack(desk *party, stamp *format.Stamp) bool {
	if stamp.IsBounce() {
		return !stamp.Inherited() && stamp.Account == desk.treasury.id
	}
	return stamp == nil || desk.treasury.HasLeft(stamp.Partition)
}

func (e *economy) staying(t *treasury) []*party {
	return e.where(func(p *party) bool { return p.treasury == t && !p.closed && p.heir == nil && !p.isTeller() })
}

func (e *economy) leave() {
	if leaving := e.where(func(p *party) bool { return p.heir != nil && !p.closed }); len(leaving) > 0 && e.chance(0.7) {
		e.goOnLeaving(pick(e, leaving))
		return
	}
	t := pick(e, []*treasury{e.home, e.home, e.abroad, e.sham})
	desks := e.staying(t)
	if len(desks) < 2 || e.chance(0.8-0.2*float64(e.Seed%5)) {
		return
	}
	i := e.rand.IntN(len(desks))
	desk, heir := desks[i], desks[(i+1+e.rand.IntN(len(desks)-1))%len(desks)]
	switch {
	case t == e.sham: // it can name anybody
		desk.heir = pick(e, slices.Concat(e.home.members, e.wallets[:1]))
		e.commit(desk, &transition{})
		e.close(desk)
	case e.Seed%4 == 0 && e.chance(0.5):
		e.counts["desk abandoned"]++
		e.oracle.abandoned = true
		e.close(desk)
	default:
		desk.heir = heir
		e.handOver(desk)
	}
}

func (e *economy) handOver(desk *party) {
	for desk.heir.closed {
		if next := desk.heir.heir; next != nil && next != desk {
			desk.heir = next
		} else {
			desk.heir = e.staying(desk.treasury)[0]
		}
	}
	desk.roster = desk.treasury.Account
	if copied := desk.keysOf(money.CopiedTables...); copied != nil {
		e.write(desk, step{}, func(d *money.Draft) money.Verdict { return d.Bequeath(desk.heir.address, copied, 0) })
	}
	keys := desk.keysOf(money.EstateTables...)
	keys = keys[:min(len(keys), 1+e.rand.IntN(8))] // so that an estate comes in parts
	e.write(desk, step{}, func(d *money.Draft) money.Verdict { return d.HandOver(desk.heir.address, keys) })
}

func (e *economy) goOnLeaving(desk *party) {
	unsettled := slices.ContainsFunc(e.moving, func(l *letter) bool {
		at, stamp := placeOf(l)
		return at == desk && cannotGoBack(desk, stamp)
	})
	switch {
	case unsettled || len(desk.keysOf(money.HeldTable)) > 0:
		e.receive(desk)
	case desk.heir.closed || len(desk.keysOf(money.EstateTables...)) > 0 || slices.ContainsFunc(desk.balances, func(b ledger.Balance) bool { return !b.Amount.IsZero() }):
		e.handOver(desk)
	default:
		e.counts["desk left"]++
		e.leaveLastAnswer(desk)
		e.close(desk)
	}
}

func (e *economy) close(desk *party) {
	e.amend(desk.treasury, func(r *format.Roster) { r.Left = append(r.Left, desk.address) })
	e.relay.close(desk)
	desk.closed = true
}

// recoverDesk has a thief leave records that make no sense where the rules will look, before the member's key is replaced.
func (e *economy) recoverDesk() {
	p := pick(e, e.home.members)
	if p.treasury == nil || p.closed {
		return
	}
	e.counts["member recovered"]++
	p.recovered, p.generation = true, p.generation+1
	junk, self := []byte{0xff}, slip.WalletOf(p.address)
	records := map[string][]byte{
		money.AccountKey(slip.WalletOf(pick(e, e.wallets).address)):   junk,
		money.PayoutKey(self, slip.WalletOf(e.bank.address), "USD"):   junk,
		ledger.OwedKey(pick(e, e.wallets).address, "USD"):             junk,
		ledger.OwedPrefix + "short":                                   codec.Encode(&ledger.Sum{Lo: 5}),
		money.HeldTable + string(e.forger.address[:]):                 junk,
		money.HeldTable + string(make([]byte, len(format.Address{}))): codec.Encode(&money.Held{Slip: new(slip.Recall)}),
	}
	for key, value := range records {
		if p.register[key] == nil && (key[:1] == money.AccountTable) == p.isTeller() {
			p.register[key] = value
		}
	}
}
