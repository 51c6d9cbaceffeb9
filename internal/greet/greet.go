// Package greet says hello to a network's operators, and hangs up. That is enough to learn
// whether a token works. A node that turns a caller away also tells it the handovers.
package greet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// All shows every operator a token, which may be nil, and returns their refusals. It adds
// the handovers that they tell of to the network. It fails only if no operator answers.
func All(ctx context.Context, network *format.Network, token *format.Token) ([]*wire.Problem, error) {
	refusals, failures := make([]*wire.Problem, len(network.Operators)), make([]error, len(network.Operators))
	var greetings sync.WaitGroup
	for operator := range network.Operators {
		greetings.Go(func() {
			refusal, err := anySeed(ctx, network, operator, token)
			if err != nil {
				failures[operator] = fmt.Errorf("operator %d: %w", operator, err)
			}
			refusals[operator] = refusal
		})
	}
	greetings.Wait()
	if !slices.Contains(failures, nil) {
		return nil, errors.Join(failures...)
	}
	return slices.DeleteFunc(refusals, func(p *wire.Problem) bool { return p == nil }), nil
}

// anySeed returns the first answer. It asks all at once, since a silent seed would use up the time of the others.
func anySeed(ctx context.Context, network *format.Network, operator int, token *format.Token) (*wire.Problem, error) {
	type answer struct {
		refusal *wire.Problem
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	seeds := network.Seat(operator).Seeds
	answers := make(chan answer, len(seeds))
	for _, address := range seeds {
		go func() {
			refusal, err := one(ctx, network, address, operator, token)
			answers <- answer{refusal, err}
		}()
	}
	last := answer{err: errors.New("the network file lists no seeds for it")}
	for i := 0; i < len(seeds) && last.err != nil; i++ {
		last = <-answers
	}
	return last.refusal, last.err
}

func one(ctx context.Context, network *format.Network, address string, operator int, token *format.Token) (*wire.Problem, error) {
	conn, _, err := Dial(ctx, func(ctx context.Context) (net.Conn, error) { return transport.DialTCP(ctx, address) }, address, network, operator)
	if err != nil {
		return nil, err
	}
	return hail(ctx, conn, network, token)
}

// hail says hello on a connection, adopts the handovers in the answer, and hangs up.
func hail(ctx context.Context, conn *transport.Conn, network *format.Network, token *format.Token) (*wire.Problem, error) {
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	conn.SetReadLimit(wire.MaxFrame)
	if err := conn.Write(codec.Encode(&wire.Hello{Version: wire.ClientVersion, Network: network.ID, Token: token})); err != nil {
		return nil, err
	}
	frame, err := conn.Read()
	if err != nil {
		return nil, err
	}
	refusal, handovers, err := wire.ReadDismissal(frame)
	if err != nil {
		return nil, err
	}
	if refusal != nil && (refusal.Reason == wire.Invalid || refusal.Detail == wire.OtherNetwork) { // so it has not told its handovers
		return nil, refusal
	}
	return refusal, network.Adopt(handovers...)
}
