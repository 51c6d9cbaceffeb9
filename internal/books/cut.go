package books

import (
	"cmp"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
)

// A Cut is a member's books at a root, in the clear. A note between two members counts if the root holds
// the transition that paid it, so money on its way is its recipient's.
//
// It starts from the books as they are at some later transition, and takes back what the root does not cover.
type Cut struct {
	call *Call
	self format.Address
	last *format.Leaf // of a desk that is leaving

	flows         map[money.Channel]tally
	opening, owed map[string]Amount
}

type tally struct {
	count uint64
	sum   Amount
}

// NewCut begins a member's answer to a call.
func NewCut(call *Call, self format.Address) *Cut {
	return &Cut{call: call, self: self, flows: map[money.Channel]tally{}, opening: map[string]Amount{}, owed: map[string]Amount{}}
}

// LastCut begins the answer that stands for a desk once it has left, given its last transition. It has no balance to hide.
func LastCut(account *format.Account, last format.Leaf) *Cut {
	c := NewCut(&Call{Account: *account}, last.Partition)
	c.last = &last
	return c
}

// Add takes the flows of a record of money.FlowTable.
func (c *Cut) Add(flows []money.Flow) {
	for _, f := range flows {
		t := c.flows[f.Channel]
		c.flows[f.Channel] = tally{t.count + f.Count, t.sum.plus(Amount{f.Sum.Big()})}
	}
}

// TakeBack takes the page of a transition after the root.
func (c *Cut) TakeBack(flows []money.Flow) {
	for _, f := range flows {
		switch sum := (Amount{f.Sum.Big()}); {
		case f.Way == money.OpeningIn, f.Way == money.OpeningOut: // that money is older than any root
		case !c.wasOnItsWay(f):
			t := c.flows[f.Channel]
			c.flows[f.Channel] = tally{t.count - f.Count, t.sum.minus(sum)}
		case c.call.Account.IsTeller(c.self):
			c.owed[f.Asset] = c.owed[f.Asset].plus(sum)
		}
	}
}

func (c *Cut) wasOnItsWay(f money.Flow) bool {
	if f.Way == money.BouncedOff {
		return f.Party == format.Address{} || c.call.Account.HasLeft(f.Party) && f.Number <= c.call.Leaf(c.self).Number
	}
	return f.Way == money.FromMember && f.Number <= c.call.Leaf(f.Party).Number
}

// Open takes money of an earlier release that no flow has counted yet: debts that are not swept, or all the balances of a chain that has noted no flows.
func (c *Cut) Open(amounts ledger.Balances) { addTo(c.opening, amounts) }

// Owe takes what the member owed wallets at the root: a teller's balances, or a desk's debts.
func (c *Cut) Owe(amounts ledger.Balances) { addTo(c.owed, amounts) }

func addTo(sums map[string]Amount, amounts ledger.Balances) {
	for _, b := range amounts {
		if !b.Amount.IsZero() {
			sums[b.Asset] = sums[b.Asset].plus(Amount{b.Amount.Big()})
		}
	}
}

// Figures are a member's books in one asset.
type Figures struct {
	// Gains has what each other member that answers has paid it, less what it has paid that one.
	Gains         map[format.Address]Amount
	Lines         []Line
	Opening, Owed Amount
}

// Spare returns what the member has beyond what it owes wallets. Below 0, it has paid what it did not have.
func (f *Figures) Spare() Amount {
	spare := f.Opening.plus(netOf(f.Lines)).minus(f.Owed)
	for _, gain := range f.Gains {
		spare = spare.plus(gain)
	}
	return spare
}

// Figures returns the books by asset, and how many amounts have passed between this member and each other that answers.
func (c *Cut) Figures() (map[string]*Figures, []Count) {
	all, counts, peers := map[string]*Figures{}, map[format.Address]Count{}, c.call.Members()
	of := func(asset string) *Figures {
		if all[asset] == nil {
			all[asset] = &Figures{Gains: map[format.Address]Amount{}, Opening: c.opening[asset], Owed: c.owed[asset]}
		}
		return all[asset]
	}
	for _, asset := range slices.Concat(c.call.Opened, slices.Collect(maps.Keys(c.opening)), slices.Collect(maps.Keys(c.owed))) {
		of(asset)
	}
	for channel, t := range c.flows {
		toItself := channel.Way <= money.FromMember && channel.Party == c.self
		if t.count == 0 && t.sum.Sign() == 0 || toItself && c.last == nil {
			continue
		} else if toItself { // what it has not consumed bounces to its heir
			channel.Party = format.Address{}
		}
		if channel.Way == money.PaidOut && c.call.hasJoined(channel.Party) {
			channel.Way = money.ToMember
		}
		f, party, gain := of(channel.Asset), channel.Party, t.sum
		if channel.Way == money.ToMember || channel.Way == money.PaidOut || channel.Way == money.OpeningOut {
			gain = Amount{}.minus(t.sum)
		}
		switch isMember := channel.Way <= money.BouncedOff; {
		case channel.Way >= money.OpeningIn:
			f.Opening = f.Opening.plus(gain)
		case isMember && slices.Contains(peers, party):
			f.Gains[party], counts[party] = f.Gains[party].plus(gain), counts[party].with(channel, t.count)
		case isMember, channel.Way == money.Deposited:
			f.enter(Line{Party: party, Member: isMember, In: gain})
		default:
			f.enter(Line{Party: party, Out: Amount{}.minus(gain)})
		}
	}
	return all, slices.SortedFunc(maps.Values(counts), func(a, b Count) int { return a.Party.Compare(b.Party) })
}

// hasJoined reports a key that has taken all its payouts as a member, even those from before, since joining is a key's first write.
func (k *Call) hasJoined(key format.Address) bool { return k.Leaf(key).Number > 0 }

func (n Count) with(channel money.Channel, more uint64) Count {
	if channel.Way == money.ToMember {
		return Count{channel.Party, n.Paid + more, n.Got}
	}
	return Count{channel.Party, n.Paid, n.Got + more}
}

func (f *Figures) enter(l Line) {
	i, found := slices.BinarySearchFunc(f.Lines, l, compareLines)
	if !found {
		f.Lines = slices.Insert(f.Lines, i, l)
		return
	}
	f.Lines[i].In, f.Lines[i].Out = f.Lines[i].In.plus(l.In), f.Lines[i].Out.plus(l.Out)
}

func compareLines(a, b Line) int {
	rank := map[bool]int{true: 1}
	return cmp.Or(a.Party.Compare(b.Party), rank[a.Member]-rank[b.Member])
}
