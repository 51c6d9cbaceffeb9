package demo

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/pause"
)

const (
	host     = 1 // the operator whose live page is linked; not the victim
	passLife = 7 * 24 * time.Hour

	restingDesks = 6
	restFor      = 4 * time.Second
)

// link returns the live page's address, with the auditor's pass.
func (s *show) link(ctx context.Context) (string, error) {
	token, err := files.ReadToken(s.local.TokenFile())
	if err != nil {
		return "", err
	}
	network := s.watcher.Network()
	ticket, err := web.FetchTicket(ctx, network, token, passLife)
	if err != nil {
		return "", err
	}
	pass := web.NewPass(network, s.auditor, s.account.Partitions[0], &token, time.Now().Add(passLife)).ShowCloses(network, s.auditor, s.account)
	return web.Link(network.Operators[host], ticket, pass), nil
}

// keepGoing restarts the victim, and trades until ctx ends. Desks take turns to rest, so that mailboxes fill and drain.
func (s *show) keepGoing(ctx context.Context, link string) error {
	if err := s.local.Start(ctx, s.local.Operators(victim)...); err != nil {
		return err
	}
	defer s.startTraffic()()
	s.say("\nAll checks passed. Operator %d is back, and the trading goes on until Ctrl-C. Watch it at\n%s", victim, link)
	s.say("To join in:\n  export NOTERELAY_NETWORK=%q NOTERELAY_TOKEN=%q", s.local.NetworkFile(), s.local.TokenFile())
	for turn := 0; ; turn++ {
		s.goOffline(turn % len(s.desks))
		if turn >= restingDesks {
			s.goOnline((turn - restingDesks) % len(s.desks))
		}
		if !pause.For(ctx, restFor) {
			return nil
		}
		if err := s.book.forget(); err != nil {
			return err
		}
	}
}
