package client_test

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// These tests run real clients against modelled operators on a virtual clock,
// so their times do not depend on the machine. journal/hedging.md has the results.
const (
	ms            = time.Millisecond
	modelGap      = 660 * time.Microsecond // between notes; 100 clients each send as often as a wallet at the peak
	troubleStarts = 3 * time.Second
	troubleEnds   = 6 * time.Second
	modelEnds     = 9 * time.Second
)

// A pipe is a listener with no sockets, which a virtual clock needs.
type pipe struct {
	net.TCPAddr
	ctx   context.Context
	conns chan net.Conn
}

func (p *pipe) Addr() net.Addr { return &p.TCPAddr }
func (p *pipe) Close() error   { return nil }

func (p *pipe) Accept() (net.Conn, error) {
	select {
	case c := <-p.conns:
		return c, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

type freeSignatures struct{}

func (freeSignatures) Sign(format.Key, format.Hash) format.Signature             { return format.Signature{} }
func (freeSignatures) Verify(format.Address, format.Hash, format.Signature) bool { return true }
func (freeSignatures) VerifyAll([]format.Signed) bool                            { return true }

// A model says how long an answer takes, for a request that arrives at this time.
type model func(at time.Duration, operator int, write bool) time.Duration

func usual(write bool) time.Duration {
	if !write {
		return ms / 4
	}
	return 3*ms + time.Duration(rand.ExpFloat64()*float64(2*ms))
}

func inTrouble(at time.Duration) bool { return at >= troubleStarts && at < troubleEnds }

func frozen(at time.Duration, operator int, write bool) time.Duration {
	if operator < 2 && inTrouble(at) {
		return troubleEnds - at
	}
	return usual(write)
}

func slow(at time.Duration, operator int, write bool) time.Duration {
	if operator == 0 && write && inTrouble(at) {
		return 300 * ms
	}
	return usual(write)
}

func distant(_ time.Duration, operator int, write bool) time.Duration {
	if !write {
		return usual(false)
	}
	return 30*ms + time.Duration(operator)*12*ms + usual(true)
}

// overloaded has one queue, because every operator stores every attempt. The
// load is 75% of its capacity, and for half a second it runs at a third of its speed.
func overloaded() model {
	var free time.Duration
	return func(at time.Duration, _ int, write bool) time.Duration {
		if !write {
			return usual(false)
		}
		cost := modelGap * 3 / 4
		free = max(free, at)
		if free >= troubleStarts && free < troubleStarts+500*ms {
			cost *= 3
		}
		free += cost
		return free - at + usual(true)
	}
}

// starved is overloaded on machines short of CPU: for two seconds each operator
// also stalls in turns, pings included, so that it looks frozen and then is not.
func starved() model {
	queue := overloaded()
	return func(at time.Duration, operator int, write bool) time.Duration {
		var stall time.Duration
		if phase := (at + time.Duration(operator)*40*ms) % (200 * ms); at >= troubleStarts && at < troubleStarts+2*time.Second {
			stall = max(150*ms-phase, 0)
		}
		return stall + queue(at, operator, write)
	}
}

type figures struct {
	p99, worst time.Duration
	extra      float64 // attempts beyond the first, for each note
	unsaved    int
}

func simulate(t *testing.T, clients int, m model) (f figures) {
	var pipes []*pipe
	s := newStageOn(t, func() net.Listener {
		pipes = append(pipes, &pipe{net.TCPAddr{Port: len(pipes) + 1}, t.Context(), make(chan net.Conn, clients)})
		return pipes[len(pipes)-1]
	})
	s.network.Scheme = freeSignatures{}
	began, attempts := time.Now(), 0
	s.play(func(_ int, body codec.Value) codec.Value { attempts++; return s.receipt(body, 3) })
	s.delay = func(operator int, body codec.Value) time.Duration {
		_, write := body.(*wire.Send)
		return m(time.Since(began), operator, write)
	}
	options := client.Options{Dial: func(_ context.Context, operator int, _ string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		pipes[operator].conns <- theirs
		return ours, nil
	}}
	var took []time.Duration
	var running sync.WaitGroup
	var mu sync.Mutex
	for i := range clients {
		c := s.connect(options)
		running.Go(func() {
			for time.Since(began) < modelEnds {
				time.Sleep(time.Duration(rand.ExpFloat64() * float64(clients) * float64(modelGap)))
				sent := time.Now()
				running.Add(1)
				c.Post([]client.Note{client.Opaque(s.network, client.Address{}, []byte(strconv.Itoa(i)))}, func(_ int, r client.Result) {
					defer running.Done()
					mu.Lock()
					defer mu.Unlock()
					took = append(took, time.Since(sent))
					if r.Outcome != client.Saved {
						f.unsaved++
					}
				})
			}
		})
	}
	running.Wait()
	s.play(func(int, codec.Value) codec.Value { return nil })
	slices.Sort(took)
	f.p99, f.worst, f.extra = took[len(took)*99/100], took[len(took)-1], float64(attempts)/float64(len(took))-1
	return f
}

func TestHedging(t *testing.T) {
	for _, c := range []struct {
		name    string
		clients int
		model   model
		limit   figures
	}{
		{"two frozen", 100, frozen, figures{p99: 50 * ms, worst: 250 * ms, extra: 0.03}},
		{"two frozen, busy clients", 5, frozen, figures{p99: 50 * ms, worst: 250 * ms, extra: 0.03}},
		{"one slow", 100, slow, figures{p99: 50 * ms, worst: 400 * ms, extra: 0.03}},
		{"distant", 100, distant, figures{p99: 100 * ms, worst: 150 * ms, extra: 0.01}},
		{"overloaded", 100, overloaded(), figures{p99: 600 * ms, worst: time.Second, extra: 0.07}},
		{"starved", 100, starved(), figures{p99: 650 * ms, worst: time.Second, extra: 0.05}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				got := simulate(t, c.clients, c.model)
				t.Logf("p99 %v, worst %v, %.1f%% extra attempts, %d unsaved", got.p99.Round(ms), got.worst.Round(ms), 100*got.extra, got.unsaved)
				if got.p99 > c.limit.p99 || got.worst > c.limit.worst || got.extra > c.limit.extra || got.unsaved > 0 {
					t.Errorf("past the limits %+v", c.limit)
				}
			})
		})
	}
}
