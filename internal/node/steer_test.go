package node_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
)

// A switchboard counts clients' sockets by the address that they go to.
type switchboard struct {
	barred string
	open   sync.Map // of *atomic.Int32
	denied atomic.Int32
}

func (s *switchboard) count(address string) *atomic.Int32 {
	count, _ := s.open.LoadOrStore(address, new(atomic.Int32))
	return count.(*atomic.Int32)
}

type countedConn struct {
	net.Conn
	closed func()
}

func (c countedConn) Close() error { c.closed(); return c.Conn.Close() }

// client returns a client of operator 0.
func (s *switchboard) client(r *rig) *client.Client {
	dial := func(ctx context.Context, _ int, address string) (net.Conn, error) {
		if address == s.barred {
			s.denied.Add(1)
			return nil, errors.New("a firewall is in the way")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		s.count(address).Add(1)
		return countedConn{conn, sync.OnceFunc(func() { s.count(address).Add(-1) })}, nil
	}
	return r.connect(client.Options{Timeout: rigPatience, Via: []int{0}, Dial: dial})
}

var threeAndOnes = []int{3, 1, 1, 1, 1}

func TestAReaderOfOneMailboxEndsUpAtItsNode(t *testing.T) {
	r := newRig(t, threeAndOnes)
	p, s, nodes := r.newPost(), new(switchboard), r.machines[0]
	key, c := p.keyOn(2, 3), s.client(r)
	r.await("the client has left the seeds for node 2", func() bool {
		r.expectInbox(c, key, p.waiting[key.Address()]...)
		return s.count(nodes[2].Listen).Load() == 1 && s.count(nodes[0].Listen).Load()+s.count(nodes[1].Listen).Load() == 0
	})
	nodes[2].retire()
	nodes[2].Stop()
	r.expectInbox(c, key, p.waiting[key.Address()]...)
}

func TestARedirectThatCannotBeFollowedCostsNothing(t *testing.T) {
	r := newRig(t, threeAndOnes)
	p, s := r.newPost(), &switchboard{barred: r.machines[0][2].Listen}
	key, c := p.keyOn(2, 3), s.client(r)
	r.await("the client has tried node 2", func() bool {
		r.expectInbox(c, key, p.waiting[key.Address()]...)
		return s.denied.Load() > 0
	})
	r.expectInbox(c, key, p.waiting[key.Address()]...)
}

// idle keeps a node from taking the whole process's work for its own. Busy nodes share out CPU, and not clients.
func idle(c *node.Config) { c.CPUTime = func() time.Duration { return 0 } }

func TestSendersSpreadToANewNodeAndLeaveWhenItRetires(t *testing.T) {
	r := newRig(t, oneEach, idle)
	s, added := new(switchboard), r.add(0)
	for range 80 {
		r.ok(s.client(r).Connect(t.Context()))
	}
	added.Start()
	r.await("a part of the clients is at the new node", func() bool { return s.count(added.Listen).Load() >= 8 })
	added.retire()
	r.await("they have left it", func() bool { return s.count(added.Listen).Load() == 0 })
}

func TestANewNodeNeedsNoSeedOfAnotherOperator(t *testing.T) {
	r := newRig(t, []int{1, 3, 1, 1, 1})
	p, added := r.newPost(), r.add(0)
	var reached atomic.Bool
	added.Machine = node.Machine{FS: added.FS, Dial: func(ctx context.Context, _ int, address string) (net.Conn, error) {
		if address == r.machines[1][2].Listen {
			reached.Store(true)
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}}
	p.expectAll(0, 1)
	r.machines[1][0].Stop()
	r.machines[1][1].Stop()
	added.Start()
	r.await("the new node has found operator 1's last node", reached.Load)
}
