package wallets

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
)

// A teller sends a full mailbox no advice, and a stranger can keep one full. So a wallet whose verdict is missing
// among many notes repeats the order, and has the verdict sent to a key that it draws for that.

// crowdedBytes is how much must wait for that. Such a note is never consumed.
const crowdedBytes = 128 << 10

// askAtSpare ends a request with that answer, if it is an order and gets one.
func (p *petition) askAtSpare(ctx context.Context) {
	order, is := p.Slip().(*slip.Order)
	if !is {
		return
	}
	spare, again := api.GenerateKey(), *p.Request
	order.AnswerTo, again.spare = new(spare.Address()), &spare
	again.Slip = func() slip.Slip { return order }
	again.IsDone = func(n *api.Incoming) bool { // an operator sees the spare address, and could name it in an order of its own
		denial, is := api.BookingOf(n).Opened.Slip.(*slip.Denial)
		return is && denial.Payer == p.Key.Address()
	}
	if answer := Ask(ctx, p.client, &again).Answer; answer != nil {
		p.conclude(answer)
	}
}

// MishapsOf says whether a teller's notes wait for room in a wallet's mailbox, or may for all that is known, and when the operators last recovered.
// Only they know their quotas. It takes one's word, which may lag, so a crowded mailbox counts as full too.
func MishapsOf(ctx context.Context, c *remote.Conn, teller, wallet format.Address) mishaps {
	standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: &wire.AskStanding{Mailbox: teller, Start: true, Towards: &wallet}}, nil)
	if err != nil { // so the worst may be true
		return mishaps{true, slip.At(c.Now())}
	}
	return mishaps{standing.Blocked, slip.Time(standing.Recovered)}
}

// mishaps are why a wallet's advices may not tell its balance.
type mishaps struct {
	HeldBack  bool
	Recovered slip.Time
}
