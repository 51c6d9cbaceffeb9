package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A twoPackets connection loses all that is written after them.
type twoPackets struct {
	net.Conn
	writes atomic.Int32
}

func (c *twoPackets) Write(p []byte) (int, error) {
	if c.writes.Add(1) > 2 {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAVisitSendsItsNoteWithTheEndOfItsHandshake(t *testing.T) {
	s, bob := newStage(t), client.GenerateKey()
	s.play(func(_ int, body codec.Value) codec.Value { return s.receipt(body, 3) })
	c := s.connect(client.Options{Dial: func(_ context.Context, _ int, address string) (net.Conn, error) {
		conn, err := net.Dial("tcp", address)
		return &twoPackets{Conn: conn}, err
	}}, 0)
	expect(t, c.SendNotes(t.Context(), try.Value(client.Seal(c.Network(), bob, usd(bob, 1))))[0], client.Saved)
}
