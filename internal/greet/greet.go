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
			refusal, err := AnySeed(ctx, network, operator, func(ctx context.Context, seed string) (*wire.Problem, error) {
				return one(ctx, network, seed, operator, token)
			})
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

// AnySeed returns the first answer of an operator's seeds. It asks all at once, since a silent seed would use up the time of the others.
// If all fail, a node's own reason is preferred to a silence.
func AnySeed[T any](ctx context.Context, network *format.Network, operator int, ask func(ctx context.Context, seed string) (T, error)) (T, error) {
	type answer struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	seeds := network.Seat(operator).Seeds
	answers := make(chan answer, len(seeds))
	for _, seed := range seeds {
		go func() {
			value, err := ask(ctx, seed)
			answers <- answer{value, err}
		}()
	}
	best := answer{err: errors.New("the network file lists no seeds for it")}
	for i := 0; i < len(seeds) && best.err != nil; i++ {
		next := <-answers
		if _, declined := errors.AsType[*wire.Problem](best.err); !declined || next.err == nil {
			best = next
		}
	}
	return best.value, best.err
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
