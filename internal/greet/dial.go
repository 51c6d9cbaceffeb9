package greet

import (
	"context"
	"errors"
	"net"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/transport"
)

// Dial connects as a client to a node of an operator, and returns the tenure whose key that node has proved.
//
// A node with another key may hold the seat by handovers that the network has yet to hear of. They verify
// whoever tells them, so that node is asked, and is shown no token until they have made it the holder.
func Dial(ctx context.Context, connect func(context.Context) (net.Conn, error), address string, network *format.Network, operator int) (*transport.Conn, *format.Tenure, error) {
	holder := network.Tenure(operator)
	conn, err := transport.DialWith(ctx, connect, address, holder.Key[:], nil)
	var stranger *transport.WrongKey
	if !errors.As(err, &stranger) || stranger.Presented == nil {
		return conn, holder, err
	}
	if conn, err := transport.DialWith(ctx, connect, address, stranger.Presented, nil); err == nil {
		_, _ = hail(ctx, conn, network, nil) // if it tells nothing that holds, the key stays wrong
	}
	holder = network.Tenure(operator)
	if holder.Key != format.Address(stranger.Presented) {
		return nil, holder, err
	}
	conn, err = transport.DialWith(ctx, connect, address, holder.Key[:], nil)
	return conn, holder, err
}
