//go:build linux

package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/node/cputime"
)

const (
	acceptPause     = 50 * time.Millisecond // after a failed accept, such as for lack of files
	maxIdleGreeters = 64
)

// An Entrance admits the new connections of all a process's ports, by what they cost.
type Entrance struct {
	// PeersFull, if set, is told the key of each dialer that finds all of Room.Peers taken. It must not block.
	PeersFull func(ed25519.PublicKey)

	computing turns
	budget    *budget
	ushers    []usher // one for each worker, if it takes sealed visits
}

// NodeEntrance leaves half of the cores to other work.
func NodeEntrance() *Entrance { return newEntrance(nodeShare) }

// GatewayEntrance is for a process that has little else to do.
func GatewayEntrance() *Entrance { return newEntrance(fullShare) }

func newEntrance(share float64) *Entrance {
	return &Entrance{computing: newTurns(share), budget: newBudget(runtime.GOMAXPROCS(0), share, cputime.Used)}
}

// A greeter takes a socket through its handshakes. It returns what to do with it afterwards, or nil to close it.
type greeter func(*socket) (then func())

// serve closes l, and returns once all that it has started is done: nil after ctx ends, or an error if someone else closed l.
// On a secure port, a dialer that will send no more can finish no handshake. On a plain one it may have sent a whole request.
func (e *Entrance) serve(ctx context.Context, l net.Listener, opening *Lobby, secure bool, greet greeter) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running.Go(func() {
		<-ctx.Done()
		_ = l.Close()
	})
	open := func(s *socket) {
		defer context.AfterFunc(ctx, func() { _ = s.Close() })()
		leave, done := opening.Enter(s), s.takeTurns(e.computing, e.budget.charge)
		then := greet(s)
		done()
		leave()
		if then == nil {
			_ = s.Close()
		} else {
			then()
		}
	}
	// A goroutine stays for the next socket, with the deep stack that its handshake grew.
	next, idle := make(chan *socket), semaphore.NewWeighted(maxIdleGreeters)
	defer close(next)
	openEach := func(s *socket) {
		for s != nil {
			open(s)
			if !idle.TryAcquire(1) {
				return
			}
			s = <-next
			idle.Release(1)
		}
	}
	for {
		raw, err := l.Accept()
		switch {
		case err == nil && secure && hungUp(raw): // it gave up while it waited, and must not delay those behind it
			_ = raw.Close()
		case err == nil:
			e.budget.admit(ctx) // once ctx ends, so does the handshake
			// The queue stays in the kernel, where it costs nothing. In the lobby, all could be pushed out half done.
			e.computing.take()
			s := newSocket(raw)
			select {
			case next <- s:
			default:
				running.Go(func() { openEach(s) })
			}
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptPause)
		}
	}
}

// hungUp reports whether the other end has closed a connection.
func hungUp(conn net.Conn) (closed bool) {
	_ = withDescriptor(conn, func(fd int) error {
		closed = hasHungUp(fd)
		return nil
	})
	return closed
}

func hasHungUp(fd int) bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	return ready > 0
}
