package greet

import (
	"context"
	"errors"
	"net"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

// Speaker returns which node of an operator answers at an address.
func Speaker(ctx context.Context, network *format.Network, address string, operator int, token *format.Token) (*wire.Speaker, error) {
	conn, _, err := Dial(ctx, func(ctx context.Context) (net.Conn, error) { return transport.DialTCP(ctx, address) }, address, network, operator)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	conn.SetReadLimit(wire.MaxFrame)
	var replies wire.Replies
	for _, frame := range []codec.Value{
		&wire.Hello{Version: wire.ClientVersion, Network: network.ID, Token: token},
		&wire.Requests{{ID: 1, Body: &wire.Status{}}},
	} {
		if err := exchange(conn, frame, &replies); err != nil {
			return nil, err
		}
		for _, reply := range replies {
			if problem, declined := reply.Body.(*wire.Problem); declined {
				return nil, problem
			} else if health, ok := reply.Body.(*wire.Health); ok && health.Stance != nil {
				return &health.Stance.Speaker, nil
			}
		}
	}
	return nil, errors.New("it did not say which node it is")
}

func exchange(conn *transport.Conn, frame codec.Value, replies *wire.Replies) error {
	if err := conn.Write(codec.Encode(frame)); err != nil {
		return err
	}
	answer, err := conn.Read()
	if err != nil {
		return err
	}
	return codec.Decode(answer, replies)
}
