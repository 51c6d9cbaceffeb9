package node_test

import (
	"context"
	"net"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A rule says whether a network drops a packet, given how many bytes of its connection it has passed.
type rule func(packet []byte, passed int) bool

// A filtered connection passes nothing more of a stream once a part is dropped.
type filtered struct {
	net.Conn
	drops  rule
	passed int
	stuck  bool
}

func (f *filtered) Write(p []byte) (int, error) {
	if f.stuck || f.drops(p, f.passed) {
		_, f.stuck = f.Conn.(*net.TCPConn)
		return len(p), nil
	}
	f.passed += len(p)
	return f.Conn.Write(p)
}

type dialer = func(context.Context, int, string) (net.Conn, error)

func (drops rule) on(dial dialer) dialer {
	return func(ctx context.Context, operator int, address string) (net.Conn, error) {
		raw, err := dial(ctx, operator, address)
		if err != nil {
			return nil, err
		}
		return &filtered{Conn: raw, drops: drops}, nil
	}
}

func TestAWalletThatMeetsSilenceTriesTheNextWay(t *testing.T) {
	askBytes := len(door.AskFor(door.ID{}))
	var (
		nothing    rule = func([]byte, int) bool { return false }
		all        rule = func([]byte, int) bool { return true }
		allButAsks rule = func(_ []byte, passed int) bool { return passed > 0 }
		large      rule = func(p []byte, _ int) bool { return len(p) > 1000 }
		visits     rule = func(p []byte, passed int) bool { return passed == 0 && door.Begins(p[0]) }
		knocks     rule = func(p []byte, passed int) bool { return passed == askBytes && door.Begins(p[0]) }
	)
	r := newRig(t, oneEach, alone)
	for name, network := range map[string]struct{ udp, tcp rule }{
		"only TLS passes":       {all, visits},
		"no knock over UDP":     {allButAsks, nothing},
		"no knock at all":       {allButAsks, knocks},
		"only small datagrams":  {large, nothing},
		"those, and TLS on TCP": {large, visits},
	} {
		for _, via := range [][]int{{2}, nil} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				key := client.GenerateKey()
				c := try.Value(client.New(r.net, *r.token(1000), client.Options{
					Holder: &key, Via: via, Timeout: rigPatience,
					DialUDP: network.udp.on(dialUDP), Dial: network.tcp.on(dialTCP),
				}))
				defer c.Close()
				note := try.Value(client.Seal(r.net, key, client.Payment{To: key.Address(), Memo: make([]byte, 2000)}))
				results := make(chan client.Result, 1)
				c.Post([]client.Note{note}, func(_ int, result client.Result) { results <- result })
				if result := <-results; result.Outcome != client.Saved {
					t.Errorf("through %v, the note is %v: %v", via, result.Outcome, result.Err)
				}
			})
		}
	}
}
