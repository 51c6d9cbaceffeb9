package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
)

// A teller sends a full mailbox no advice, and a stranger can keep one full. So a wallet whose verdict is missing
// among many notes repeats the order, and has the verdict sent to a key that it draws for that.

// crowdedBytes is how much must wait for that. Such a note is never consumed.
const crowdedBytes = 128 << 10

// askAtSpare ends a request with that answer, if it is an order and gets one.
func (p *petition) askAtSpare(ctx context.Context) {
	order, is := p.slip().(*slip.Order)
	if !is {
		return
	}
	spare, again := GenerateKey(), *p.request
	order.AnswerTo, again.spare = new(spare.Address()), &spare
	again.slip = func() slip.Slip { return order }
	again.isDone = func(n *Incoming) bool { // an operator sees the spare address, and could name it in an order of its own
		denial, is := n.opened.Slip.(*slip.Denial)
		return is && denial.Payer == p.key.Address()
	}
	if answer := p.client.ask(ctx, &again).answer; answer != nil {
		p.conclude(answer)
	}
}

// mishapsOf says whether a teller's notes wait for room in a wallet's mailbox, or may for all that is known, and when the operators last recovered.
// Only they know their quotas. It takes one's word, which may lag, so a crowded mailbox counts as full too.
func (c *Client) mishapsOf(ctx context.Context, teller, wallet Address) mishaps {
	standing, _, err := link.Do[*wire.Standing](ctx, c.pool, link.Call{Body: &wire.AskStanding{Mailbox: teller, Start: true, Towards: &wallet}}, nil)
	if err != nil { // so the worst may be true
		return mishaps{true, slip.At(c.now())}
	}
	return mishaps{standing.Blocked, slip.Time(standing.Recovered)}
}

// mishaps are why a wallet's advices may not tell its balance.
type mishaps struct {
	heldBack  bool
	recovered slip.Time
}
