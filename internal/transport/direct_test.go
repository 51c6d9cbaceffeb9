package transport

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/internal/testnet/try"
)

// waitsCounted counts how often a dialer turns from writing to reading, which is a round trip each.
type waitsCounted struct {
	net.Conn
	wrote bool
	waits int
}

func (c *waitsCounted) Write(p []byte) (int, error) {
	c.wrote = true
	return c.Conn.Write(p)
}

func (c *waitsCounted) Read(p []byte) (int, error) {
	if c.wrote {
		c.wrote, c.waits = false, c.waits+1
	}
	return c.Conn.Read(p)
}

func TestAClientMayWriteAfterOneRoundTrip(t *testing.T) {
	s := serve(t, listen(t), 1, echo)
	counted := &waitsCounted{Conn: dialTCP(t, s.addr)}
	c := try.Value(DialWith(t.Context(), func(context.Context) (net.Conn, error) { return counted, nil }, s.addr, s.key, nil))
	if counted.waits != 1 {
		t.Errorf("the dial took %d round trips", counted.waits)
	}
	roundTrip(t, c, 10)
}

func TestOnlyClientsGiveUpThePostQuantumExchange(t *testing.T) {
	s := serve(t, listen(t), 1, echo)
	_, node := newKey(t)
	curveOf := func(c *Conn) tls.CurveID { return c.out.(*tls.Conn).ConnectionState().CurveID }
	if client, peer := curveOf(s.dial(t, nil)), curveOf(s.dial(t, node)); client != tls.CurveP256 || peer != tls.X25519MLKEM768 {
		t.Errorf("a client has %v, and a node %v", client, peer)
	}
}

func TestCheaperHandshakesAreAdmittedFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores, span = 2, 4 * time.Second
		start := time.Now()
		full := func() time.Duration { return cores * time.Since(start) }
		for _, cost := range []time.Duration{0, 100 * time.Microsecond, time.Millisecond} {
			b, spent := newBudget(cores, nodeShare, full), time.Duration(0)
			for began := time.Now(); time.Since(began) < span; spent += socketCost + cost {
				b.admit(t.Context())
				b.charge(cost)
			}
			if share := float64(spent) / float64(cores*span); share < 0.49 || share > 0.51 {
				t.Errorf("handshakes of %v took %.2f of the cores", cost, share)
			}
		}
	})
}

func TestNewConnectionsAlsoGetTheCoresThatStandIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const span = 20 * time.Second
		for other, want := range map[float64]float64{0: 0.9, 0.2: 0.7, 0.5: 0.5} {
			began, spent := time.Now(), time.Duration(0)
			b := newBudget(1, nodeShare, func() time.Duration { return spent + time.Duration(other*float64(time.Since(began))) })
			for ; time.Since(began) < span; spent += socketCost + time.Millisecond {
				b.admit(t.Context())
				b.charge(time.Millisecond)
			}
			if share := float64(spent) / float64(span); share < want-0.01 || share > want+0.01 {
				t.Errorf("beside other work of %.1f, they took %.2f of the core", other, share)
			}
		}
	})
}
