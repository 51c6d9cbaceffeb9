package api

import (
	"cmp"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
)

// Movement returns what the chain records of a booked note with an amount. The accounts are those for Payer.
func (n *Incoming) Movement(trusted ...format.Hash) movement.Movement {
	if n.Advice != nil {
		return AdvisedMovement(n)
	}
	m := movement.Movement{Kind: movement.Uncredited, Party: n.Payer(trusted...), Asset: n.Asset, Amount: n.Amount}
	m.Direct = n.DebitedNobody()
	if m.Party != n.From {
		m.Via = n.From
	}
	if n.Kind == KindReturn || n.Kind == KindTransfer || n.Trade != nil { // by which its payer can rebook it
		m.Ref, m.Trade = n.Ref, n.Trade
	}
	if n.Kind == KindDeposit {
		m.Ref = n.Ref
	}
	switch {
	case n.Settles():
		m.Kind, m.Ref = movement.Settled, n.Ref
	case n.DeclinesDeposit():
		m.Kind, m.Ref, m.Reason = movement.Declined, n.Ref, n.Reason
	case n.PassedOn() && n.For != nil: // it came back, and goes to the wallet that paid it
		m.Kind, m.Payee = movement.PassedOn, n.For.Partition
	case n.PassedOn() && n.PassTo != nil:
		m.Kind, m.Payee = movement.PassedOn, *n.PassTo
	case n.Suspended():
		m.Kind = movement.Suspended
	case n.Returned:
		m.Kind = movement.SentBack
	case n.Discarded == "" && n.Kind == KindFill:
		m.Kind = movement.Got
	case n.Discarded == "" && n.Kind == KindRelease:
		m.Kind, m.Reason = movement.Released, n.Reason
	case n.Discarded == "" && n.Returns != nil:
		m.Kind = movement.Refunded
	case n.Discarded == "":
		m.Kind = movement.Received
	}
	return m
}

var advisedKinds = map[slip.Event]movement.Kind{
	slip.Paid: movement.Paid, slip.Refused: movement.Refused, slip.Credited: movement.Received,
	slip.Returned: movement.Refunded, slip.TakenBack: movement.TakenBack, slip.Swept: movement.Swept,
	slip.Traded: movement.Gave, slip.Offered: movement.Offered, slip.Sold: movement.Got, slip.Released: movement.Released,
	slip.Settled: movement.Settled,
}

func AdvisedMovement(n *Incoming) movement.Movement {
	a := n.Advice
	m := movement.Movement{
		Kind: cmp.Or(advisedKinds[a.Event], movement.Uncredited), Party: a.Party, Asset: n.Asset, Amount: n.Amount, Ref: a.Ref, Trade: a.Trade,
		Treasury: n.Stamp.Account, Entry: a.Entry, Time: n.ID.Time(), Reason: a.Reason, Memo: string(n.Memo), MemoUnproved: n.MemoUnproved,
	}
	if a.First > 0 { // so that a repeat does not date a verdict after a recovery which came between them
		m.Time = time.UnixMilli(int64(a.First)).UTC()
	}
	if a.Event == slip.Returned || m.Memo == "" {
		m.Memo, m.MemoUnproved = a.Words, a.Words != ""
	}
	return m
}

// AppendLegs appends a note's movement. The verdict on a take that was filled has a second, for what the wallet got.
func AppendLegs(all []movement.Movement, m movement.Movement) []movement.Movement {
	if m.Kind != movement.Gave || m.Trade == nil {
		return append(all, m)
	}
	got := m
	got.Kind, got.Asset, got.Amount, got.Entry = movement.Got, m.Trade.Asset, m.Trade.Amount, m.Entry+1
	got.Trade = &slip.Trade{Taker: true, Ref: m.Trade.Ref, Asset: m.Asset, Amount: m.Amount}
	return append(all, m, got)
}

// MovesMoney reports whether a chain records the note. Estates, sweeps and bounces may be worth money with no amount to show.
func MovesMoney(n *Incoming) bool {
	if n.Kind == KindAdvice {
		return n.Advice != nil && n.Advice.Entry > 0 && n.Advice.Event != slip.Stated
	}
	return n.Amount > 0 || n.Debts || n.Kind == KindSweep || n.Stamp.IsBounce()
}
