package node_test

import (
	"bytes"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/transport"
)

func TestConnectionsWithNoRightToAPlaceTakeNone(t *testing.T) {
	const places = 4
	r, issuer, holder := newRig(t, oneEach, alone, func(c *node.Config) { c.MaxConnections = places }), format.GenerateKey(), format.GenerateKey()
	m := r.first(0)
	for range 2 * places {
		_, err := m.dial(nil) // and says nothing
		r.ok(err)
		m.openWith(r.signUp(issuer, holder)) // and never shows its key
	}
	as[*wire.Receipts](r, m.open().send(r.note(holder, 8)))
}

func TestASeatsKeyCannotGreetAsAClient(t *testing.T) {
	r := newRig(t, oneEach, alone)
	for _, token := range []*format.Token{r.token(1000), r.signUp(format.GenerateKey(), format.GenerateKey())} {
		hello := r.hello(token, nil)
		hello.Version = wire.PeerVersion
		r.refused(r.first(0).greet(tlsKey(r.Keys[1]), hello).next(), wire.Denied, "no certificate")
	}
}

func TestUnreadPongsCountAsUnreadReplies(t *testing.T) {
	const memory, clients, each = 160 << 20, 2, 28 << 20 // a tenth of the memory is for unread replies
	r := newSoleRig(t, oneEach, alone)
	g, token := r.first(0).startGateway(1, func(c *node.GatewayConfig) { c.Memory = memory }), r.token(50_000)
	pings := bytes.Repeat(ws.MustCompileFrame(ws.MaskFrame(ws.NewPingFrame(make([]byte, 125)))), 8000)
	for range clients {
		conn, _, _, err := ws.Dial(t.Context(), "ws://"+g.Web+transport.RelayPath)
		r.ok(err)
		t.Cleanup(func() { _ = conn.Close() })
		r.ok(wsutil.WriteClientBinary(conn, codec.Encode(new(r.hello(token, nil)))))
		for range each / len(pings) {
			if _, dropped := conn.Write(pings); dropped != nil {
				return
			}
		}
	}
	t.Errorf("the node kept the pongs of %d MiB of pings", clients*each>>20)
}
