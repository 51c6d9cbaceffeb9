package client_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

// As measured on real nodes, with and without a disk that takes 30 operations a second.
const (
	modelPage                       = 224 // transitions
	quickCall, slowRead, slowCommit = 8 * ms, 380 * ms, 520 * ms
)

// A modelDesk is one bound chain at modelled operators, on a virtual clock. They all answer pings at once.
type modelDesk struct {
	*stage
	pipes   []*pipe
	key     client.Key
	account *client.Account
	headers []format.Header
	changes [][]byte
	reads   int
}

func newModelDesk(t *testing.T, transitions int) *modelDesk {
	d := &modelDesk{key: client.GenerateKey()}
	d.stage = newStageOn(t, func() net.Listener {
		d.pipes = append(d.pipes, &pipe{net.TCPAddr{Port: len(d.pipes) + 1}, t.Context(), make(chan net.Conn, 1)})
		return d.pipes[len(d.pipes)-1]
	})
	d.network.Scheme, d.account = freeSignatures{}, &client.Account{Partitions: []client.Address{d.key.Address()}}
	d.unamended = client.Address(d.account.ID(d.network))
	d.play(d.operate)
	first := d.open(d.client())
	for range transitions {
		try.Value(first.Pay(t.Context(), "", usd(d.key, 0)))
	}
	return d
}

func (d *modelDesk) operate(_ int, body codec.Value) codec.Value {
	name, head := d.key.Address(), len(d.headers)
	switch m := body.(type) {
	case *wire.Claim:
		return &wire.Claimed{Head: *d.certify(name, d.headers[max(head-1, 0):]...), Account: d.account}
	case *wire.Submit:
		if int(m.Transition.Number) > head {
			d.headers, d.changes = append(d.headers, m.Transition.Header), append(d.changes, slices.Clone(m.Transition.Change))
		}
		return d.certify(name, m.Transition.Header)
	case *wire.ReadChain:
		if m.Partition != name || head == 0 { // it has no archive
			return new(wire.History)
		}
		if m.From == wire.FromSnapshot {
			return &wire.History{Head: uint64(head)}
		}
		from, to := head-1, head
		if m.From > 0 {
			d.reads++
			from, to = int(m.From)-1, min(int(m.From)-1+modelPage, head)
		}
		return &wire.History{Stretch: *d.certify(name, d.headers[from:to]...), Changes: d.changes[from:to], Head: uint64(head)}
	}
	return nil
}

func (d *modelDesk) client() *client.Client {
	return d.connect(client.Options{Dial: func(_ context.Context, operator int, _ string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		d.pipes[operator].conns <- theirs
		return ours, nil
	}})
}

func (d *modelDesk) open(c *client.Client) *client.Writer {
	w := try.Value(c.OpenWriter(d.t.Context(), d.key, joining(d.key, client.WriterOptions{Account: d.account})))
	d.t.Cleanup(w.Crash)
	return w
}

// slowDown gives slow disks to the next operators that are called, up to this many.
func (d *modelDesk) slowDown(count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	slow := map[int]bool{}
	d.delay = func(operator int, body codec.Value) time.Duration {
		took := slowCommit
		switch body.(type) {
		case *wire.Hello, *wire.Ping:
			return usual(false)
		case *wire.ReadChain:
			took = slowRead
		}
		if slow[operator] || len(slow) < count {
			slow[operator] = true
			return took
		}
		return quickCall
	}
}

// takeOver returns how long a writer with only the key takes to commit a payment, and how many pages it asks for.
func (d *modelDesk) takeOver(c *client.Client) (took time.Duration, reads int) {
	began := time.Now()
	try.Value(d.open(c).Pay(d.t.Context(), "", usd(d.key, 0)))
	d.mu.Lock()
	defer d.mu.Unlock()
	took, reads, d.reads = time.Since(began), d.reads, 0
	d.t.Logf("a takeover took %v, and %d reads", took.Round(ms), reads)
	return took, reads
}

func TestATakeoverLeavesSlowDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newModelDesk(t, 2100)
		d.slowDown(2)
		c := d.client()
		if took, _ := d.takeOver(c); took > slowCommit+slowRead {
			t.Error("it waited for a slow operator after its claim")
		}
		if took, _ := d.takeOver(c); took >= slowRead {
			t.Error("the client forgot which operator is fast")
		}
	})
}

func TestATakeoverAddsLittleWhenAllAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newModelDesk(t, 2100)
		_, needed := d.takeOver(d.client())
		d.slowDown(5)
		took, reads := d.takeOver(d.client())
		if reads > needed+4 {
			t.Error("it tried another operator more than once")
		}
		if took > 2*slowCommit+5*slowRead {
			t.Error("it read too many pages one after another")
		}
	})
}
