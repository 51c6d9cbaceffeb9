package deskd

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A stall holds up a client's signed calls, from when it is on until it is over.
type stall struct {
	on         atomic.Bool
	holding    sync.Once
	held, over chan struct{}
}

type stalledConn struct {
	net.Conn
	*stall
}

func (c stalledConn) Write(data []byte) (int, error) {
	if c.on.Load() && len(data) > ed25519.SignatureSize {
		c.holding.Do(func() { close(c.held) })
		<-c.over
	}
	return c.Conn.Write(data)
}

// startPast starts a desk whose claim is held up until a rival has made a later one. It returns nil once the desk serves.
func (w *world) startPast(rival func()) error {
	s, cfg := &stall{held: make(chan struct{}), over: make(chan struct{})}, w.config(w.TempDir())
	cfg.Client = w.Client(client.Options{Timeout: time.Minute, Dial: func(ctx context.Context, _ int, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return stalledConn{conn, s}, err
	}})
	defer cfg.Client.Close()
	ctx, served := context.WithCancel(w.Context())
	defer served()
	cfg.Ready = func(Endpoint, Info) { served() }
	lock := try.Value(w.client.OpenWriter(ctx, w.key, cfg.Writer)) // which keeps the desk from its claim
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, cfg) }()
	for !Runs(w.Network, w.key.Address(), cfg.Writer.State) {
		time.Sleep(10 * time.Millisecond)
	}
	s.on.Store(true)
	try.OK(w, lock.Close())
	<-s.held
	time.Sleep(100 * time.Millisecond) // or the two claims would count as made together
	rival()
	close(s.over)
	return <-ended
}

// claimAndDie leaves a claim behind, as does a dead writer whose clock ran ahead.
func (w *world) claimAndDie() {
	writer := try.Value(w.client.OpenWriter(w.Context(), w.key, client.WriterOptions{}))
	try.OK(w, errors.Join(writer.Claim(w.Context()), writer.Close()))
}

func TestAStandbyGetsPastADeadWritersLaterClaim(t *testing.T) {
	w := newWorld(t)
	try.OK(t, w.startPast(w.claimAndDie))
}

func TestAStalledDeskGivesWayToOneThatStartedLater(t *testing.T) {
	w := newWorld(t)
	err := w.startPast(func() {
		w.claimAndDie()
		w.announceElsewhere()
	})
	if !errors.Is(err, client.ErrFenced) {
		t.Errorf("the desk ended with %v, and should have been fenced", err)
	}
}

func TestADeskThatHangsBeforeItsClaimGivesWayToo(t *testing.T) {
	w := newWorld(t)
	ctx, served := context.WithCancel(t.Context())
	defer served()
	cfg := w.config(t.TempDir())
	cfg.Ready = func(Endpoint, Info) { served() }
	lock := try.Value(w.client.OpenWriter(ctx, w.key, cfg.Writer))
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, cfg) }()
	for !Runs(w.Network, w.key.Address(), cfg.Writer.State) {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond) // or the two starts would count as one moment
	w.claimAndDie()
	w.announceElsewhere()
	try.OK(t, lock.Close())
	if err := <-ended; !errors.Is(err, client.ErrFenced) {
		t.Errorf("the desk ended with %v, and should have been fenced", err)
	}
}

func (w *world) announceElsewhere() {
	try.OK(w, w.client.UpdatePresence(w.Context(), w.key, func(p *client.Presence) bool {
		*p = client.Presence{Host: "elsewhere", Since: time.Now()}
		return true
	}))
}
