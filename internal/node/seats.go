package node

import (
	"context"
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/node/peer"
)

// RecallHandovers adds to cfg.Network the handovers that the node has learnt while it ran.
func (cfg Config) RecallHandovers() error {
	if cfg.Data == "" {
		return nil
	}
	return peer.RecallHandovers(cfg.Network, cfg.Data)
}

// CheckSeat fails unless the node's key holds a seat now.
func (cfg Config) CheckSeat() error {
	seat := cfg.Network.OperatorOf(cfg.Key.Address())
	if seat < 0 {
		return errors.New("the key is not that of any operator in the network file")
	}
	if holder := cfg.Network.Seat(seat); holder.Key != cfg.Key.Address() {
		return fmt.Errorf("this key has been replaced: the other operators gave seat %d to %q, with the key %v", seat, holder.Name, holder.Key)
	}
	return nil
}

// Founder reports whether the node's key is one that the network was founded with. No other can have a first disk.
func (cfg Config) Founder() bool {
	return cfg.Network.Operators[cfg.self().Operator].Key == cfg.Key.Address()
}

// holdSeat returns an error once the node's seat has been handed over.
func (cfg Config) holdSeat(ctx context.Context) error {
	tenure := cfg.Network.Tenure(int(cfg.self().Operator))
	if tenure.Key == cfg.Key.Address() {
		select {
		case <-ctx.Done():
		case <-tenure.Lasts.Done():
		}
	}
	return cfg.CheckSeat()
}
