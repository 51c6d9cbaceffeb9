package swarm

import (
	"errors"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// maxNewcomers bounds the desks that join in one run. One is a quitter.
const maxNewcomers = 4

// A board amends the account during the storm. Its proposals race with each other, and with everything else.
type board struct {
	*run
	founders []*role
	invited  map[format.Address]*role      // by any proposal, and not yet started
	guests   []*role                       // desks that have joined, and are to leave again
	quitters map[format.Address]format.Key // likewise invited
	open     int                           // calls that must yet be answered
}

func (r *role) latestAccount() *format.Account {
	if r.binding == nil {
		return nil
	}
	return r.binding.Newer(r.amended)
}

func (r *run) startAmending(founders []*role) {
	b := &board{run: r, founders: founders, invited: map[format.Address]*role{}, quitters: map[format.Address]format.Key{}}
	r.clients = append(r.clients, b)
	r.repeat(r.plan.Storm/3, func() {
		if r.storm {
			b.propose()
		}
	})
	r.repeat(2*r.plan.Pace, b.pry)
}

// propose has the founders sign that a desk joins, or that a guest leaves.
func (b *board) propose() {
	p := b.account.Newer(b.amended).Propose()
	p.Roster.Threshold = uint16(len(b.founders))
	leaver := slices.IndexFunc(b.guests, func(guest *role) bool {
		return !p.Account.HasLeft(guest.key.Address()) && b.Oracle.Head(guest.key.Address()) > 0
	})
	switch {
	case leaver >= 0:
		b.guests[leaver].leaving = true
		p.Roster.Left = append(p.Roster.Left, b.guests[leaver].key.Address())
	case len(p.Roster.Joined) < maxNewcomers:
		key := b.NewKey()
		b.invited[key.Address()] = &role{run: b.run, partition: &partition{key: key}, twin: b.Chance(0.6)}
		p.Roster.Joined = append(p.Roster.Joined, key.Address())
	}
	if p.Roster.Version == 1 {
		key := b.NewKey()
		b.quitters[key.Address()], b.absent = key, append(b.absent, key.Address())
		p.Roster.Joined = append(p.Roster.Joined, key.Address())
	}
	b.amend(p, nil, func(bool) {})
}

// amend has the founders sign and submit a proposal, and tells done whether it came first.
func (b *board) amend(p *format.Proposal, farewell *format.Farewell, done func(won bool)) {
	signed := func() codec.Value { // anew for each try, since a founder may have replaced its key
		m := format.Amendment{Proposal: *p, Farewell: farewell}
		for _, founder := range b.founders {
			m.Approvals = append(m.Approvals, p.Sign(b.Net, founder.key))
		}
		return &wire.Submit{Transition: m.Transition(b.Net)}
	}
	b.insistAs(b.founders[0].key, signed, func(reply codec.Value) {
		committed := reply.(*format.Stretch)
		won := committed.Headers[0].SubRoot == p.Digest(b.Net)
		if won {
			b.enact(p.Account.With(p.Roster, *committed))
		}
		done(won)
	})
}

// enact starts the desks that an amendment has added, and closes the chains of those that have left.
func (b *board) enact(account *format.Account) {
	b.Counts["account amended"]++
	b.amended = account.Newer(b.amended)
	for _, address := range account.Roster().Joined {
		if key, invited := b.quitters[address]; invited {
			delete(b.quitters, address)
			q := &quitter{b, &sim.Writer{Client: b.NewClient(key), Account: account}}
			b.After(b.Within(b.plan.Storm/3), q.quit)
		}
		newcomer := b.invited[address]
		if newcomer == nil {
			continue
		}
		delete(b.invited, address)
		b.Counts["desk joined"]++
		newcomer.binding = account
		if newcomer.twin { // it stops with the storm, so nobody may pay it
			b.guests = append(b.guests, newcomer)
		} else {
			b.mailboxes = append(b.mailboxes, address)
		}
		b.clients = append(b.clients, newcomer.playLive(), newcomer.startOrders())
	}
	for _, desk := range account.Roster().Left {
		b.payOnce(desk)
		b.insist(&wire.Close{Account: *account, Desk: desk}, func(codec.Value) { b.Counts["desk left"]++ })
	}
}

// payOnce has a new chain pay a desk as that is being closed. The payment must be consumed, or bounce.
func (b *board) payOnce(desk format.Address) {
	payer := &sim.Writer{Client: b.NewClient(b.NewKey())}
	b.absent = append(b.absent, payer.Address)
	payment := &wire.Submit{Transition: payer.Next(nil, desk)}
	b.insistAs(payer.Key, func() codec.Value { return payment }, func(codec.Value) { b.Counts["leaver paid"]++ })
}

// insist repeats a call at one node after another, until it gets a reply that is no problem.
func (b *board) insist(body codec.Value, done func(codec.Value)) {
	b.insistAs(b.founders[0].key, func() codec.Value { return body }, done)
}

func (b *board) insistAs(key format.Key, body func() codec.Value, done func(codec.Value)) {
	b.open++
	answered := false
	var try func()
	try = func() {
		if answered {
			return
		}
		b.NewClient(key).Call(b.anyNode(), body()).OnReply = func(reply codec.Value) {
			if _, failed := reply.(*wire.Problem); !failed && !answered {
				answered = true
				b.open--
				done(reply)
			}
		}
		b.After(300*ms, try)
	}
	try()
}

// pry has a guest read the account, which the oracle allows only until it has left.
func (b *board) pry() {
	if !b.storm || len(b.guests) == 0 {
		return
	}
	read := pick[codec.Value](b.Rand, &wire.ReadRoot{Account: b.account}, &wire.ReadChain{Partition: b.founders[0].key.Address()})
	b.NewClient(pick(b.Rand, b.guests...).key).Call(b.anyNode(), read)
}

func (b *board) unfinished() error {
	if b.open > 0 {
		return errors.New("an amendment or a closing is unanswered")
	}
	return nil
}
