package money

import (
	"cmp"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A member notes all of its treasury's money that comes or goes, so that the books can be closed. docs/internals/closing.md has the rules.

// A Way is how money came to a member, or left it.
type Way uint8

// The ways. Their numbers are part of the format.
const (
	ToMember   Way = iota
	FromMember     // Number is the payer's transition
	BouncedOff     // a desk that has left. Number is this member's transition that paid. An heir's has no Party and no Number.
	Deposited      // by any key outside. Past the first few that are neither banks nor listed, it has no Party.
	PaidOut
	PaidBack   // a payout has come back
	OpeningIn  // no note explains it, so it is an earlier release's money
	OpeningOut // such as money that has become a debt again
	ways
)

// A Channel is what flows are added up by.
type Channel struct {
	Way   Way
	Party format.Address
	Asset string
}

// A Flow is the sum of some amounts that went the same way.
type Flow struct {
	Channel
	Number uint64
	Count  uint64
	Sum    amount
}

func (f *Flow) add(more Flow) { f.Count, f.Sum = f.Count+more.Count, f.Sum.AddWrap(more.Sum) }

const flowBytes = 12 // in a page, besides its asset and an outsider's address

// flow notes one amount. It is all that a payment pays for the close, so it only appends.
func (d *Draft) flow(way Way, party format.Address, number uint64, asset string, sum amount) {
	if d.facts.Account != nil && !sum.IsZero() {
		d.addFlow(Flow{Channel{way, party, asset}, number, 1, sum})
	}
}

func (d *Draft) addFlow(f Flow) {
	way, party, asset := f.Way, f.Party, f.Asset
	var last Flow
	if d.flowCount > 0 {
		last = d.flows[d.flowCount-1]
	}
	before := d.Change
	if asset != last.Asset {
		d.Change += len(asset)
	}
	if f.Channel != last.Channel || f.Number != last.Number {
		d.Change += flowBytes
		if way == PaidOut || way == PaidBack || way == Deposited && d.facts.PaysOutTo(party) {
			d.Change += len(party)
		}
	}
	d.flows = append(d.flows[:d.flowCount], f)
	d.flowCount, d.pageRoom = d.flowCount+1, d.pageRoom+d.Change-before
}

// flowsOf notes the treasury's money in a slip between two members. Both ends use it, whatever the recipient then does, so they agree.
func (d *Draft) flowsOf(s slip.Slip, way Way, party format.Address, number uint64) {
	note := func(asset string, sum amount) { d.flow(way, party, number, asset, sum) }
	switch s := s.(type) {
	case *slip.Transfer:
		note(s.Asset, amountOf(&s.Payment))
	case slip.Deal:
		o := s.Order()
		note(o.Asset, amount{Lo: o.Amount})
	case *slip.Return:
		if s.Treasury == d.facts.Treasury {
			note(s.Asset, amountOf(&s.Payment))
		}
	case *slip.Sweep:
		for _, debt := range s.Debts {
			note(debt.Asset, amount(debt.Amount))
		}
	case *slip.Estate:
		for _, b := range s.Balances {
			note(b.Asset, b.Amount)
		}
		for _, held := range slices.Concat(s.Suspense, slices.DeleteFunc(slices.Clone(s.Debts), d.isVoid)) {
			note(held.Asset, amount(held.Amount))
		}
	}
}

// flowsIn notes what a colleague's note has brought, or its bounce.
func (d *Draft) flowsIn(note *Note) {
	switch {
	case !d.facts.isColleague(note.Stamp):
	case note.Bounce == nil && d.countRestOf(note):
	case note.Bounce == nil:
		d.flowsOf(note.Slip, FromMember, note.Stamp.Partition, note.Stamp.Number)
	case note.Bounce.Paid.Partition == d.facts.Self:
		d.flowsOf(note.Slip, BouncedOff, note.Stamp.Partition, note.Bounce.Paid.Number)
	case note.Bounce.Paid.Account == d.facts.Treasury:
		d.flowsOf(note.Slip, BouncedOff, format.Address{}, 0)
	}
}

// FlowOfWaiting returns the flow that consuming a colleague's note would make, unless it takes the register to tell.
func FlowOfWaiting(note *Note) (flow Flow, known bool) {
	switch note.Slip.(type) {
	case nil, *slip.Sweep, *slip.Estate:
		return flow, false
	}
	d := Draft{facts: &Facts{Account: new(format.Account), Treasury: note.Stamp.Account}}
	d.flowsIn(note)
	if d.flowCount > 0 {
		flow = d.flows[0]
	}
	return flow, true
}

// flowOfTheRest notes whatever the draft has done to the member's money that its flows do not explain. So no
// rule for the money of earlier releases needs to know of the close, and a rule that made money would show there.
func (d *Draft) flowOfTheRest(before ledger.Balances) {
	type sides struct{ more, less amount }
	rest := map[string]*sides{}
	count := func(asset string, sum amount, more bool) {
		s := rest[asset]
		if s == nil {
			s = new(sides)
			rest[asset] = s
		}
		if more {
			s.more = s.more.AddWrap(sum)
		} else {
			s.less = s.less.AddWrap(sum)
		}
	}
	for i, b := range d.Balances {
		if i >= len(before) || before[i] != b {
			count(b.Asset, b.Amount, true)
		}
	}
	for i, b := range before {
		if i >= len(d.Balances) || d.Balances[i] != b {
			count(b.Asset, b.Amount, false)
		}
	}
	for key, value := range d.Edits {
		if strings.HasPrefix(key, SuspenseTable) || strings.HasPrefix(key, HeldTable) {
			old, err := d.register.Get(key)
			d.err = cmp.Or(d.err, err)
			asset, sum := d.moneyIn(key, value)
			count(asset, sum, true)
			asset, sum = d.moneyIn(key, old)
			count(asset, sum, false)
		}
	}
	for _, f := range d.flows[:d.flowCount] {
		count(f.Asset, f.Sum, f.Way == ToMember || f.Way == PaidOut)
	}
	for asset, s := range rest {
		if s.more.Cmp(s.less) > 0 {
			d.flow(OpeningIn, format.Address{}, 0, asset, s.more.Sub(s.less))
		} else {
			d.flow(OpeningOut, format.Address{}, 0, asset, s.less.Sub(s.more))
		}
	}
}

// moneyIn returns the treasury's money in a record of suspense, or in a return that is held.
func (d *Draft) moneyIn(key string, value []byte) (asset string, _ amount) {
	const assetAt = len(SuspenseTable) + len(slip.Wallet{})
	var sum ledger.Sum
	var held Held
	switch {
	case value == nil:
	case key[:1] == SuspenseTable && len(key) > assetAt && ledger.CheckAsset(key[assetAt:], 1) == nil && codec.Decode(value, &sum) == nil:
		return key[assetAt:], amount(sum)
	case key[:1] == HeldTable && codec.Decode(value, &held) == nil:
		if r, is := held.Slip.(*slip.Return); is && r.Treasury == d.facts.Treasury {
			return r.Asset, amountOf(&r.Payment)
		}
	}
	return "", amount{}
}

// bankOf returns the bank, past or present, whose address begins so. It is zero if there is none.
func (f *Facts) bankOf(owner slip.Wallet) format.Address {
	return addressIn(f.Account.AllBanks(), owner)
}

// isVoid reports a debt to a desk that has credited the payments themselves.
func (d *Draft) isVoid(debt slip.Holding) bool {
	desk := addressIn(d.facts.Account.Partitions, debt.Owner)
	return desk != format.Address{} && d.isElder(desk)
}

func addressIn(all []format.Address, start slip.Wallet) format.Address {
	if i := slices.IndexFunc(all, func(a format.Address) bool { return slip.WalletOf(a) == start }); i >= 0 {
		return all[i]
	}
	return format.Address{}
}
