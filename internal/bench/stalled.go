package bench

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
)

// The stalled readers together ask for far more than their sockets hold.
const (
	stalledNotes = 16 // of the largest size
	stalledReads = 8  // for each reader
	stallAfter   = 64 << 10
)

// fillStalledMailbox gives the stalled readers something to ask for. It stays out of the record.
func (r *run) fillStalledMailbox(ctx context.Context) error {
	conn, key := r.connections.use(0, 0), r.key("stalled", r.Part)
	return each(ctx, min(stalledNotes, stalledNotes*r.StalledReaders), func(ctx context.Context, _ int) error {
		note, err := client.Seal(r.Network, key, client.Payment{To: key.Address(), Memo: noise()[:client.MaxMemo]})
		if err != nil {
			return err
		}
		return conn.SendNotes(ctx, note)[0].Err
	})
}

// stallReaders has clients ask for a full mailbox and stop reading, with their sockets open until ctx ends.
func (r *run) stallReaders(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for i := range r.StalledReaders {
		if !r.owns(i) || !sleepUntil(ctx, r.start.Add(time.Duration(i)*10*time.Millisecond)) {
			continue
		}
		c := r.newClient(func(o *client.Options) { o.Via, o.Dial = []int{i % r.Operators}, dialOnceAndStall(ctx) })
		context.AfterFunc(ctx, c.Close)
		for range stalledReads {
			readers.Go(func() {
				inbox := c.Inbox(ctx, r.key("stalled", r.Part))
				inbox(func(client.Incoming, error) bool { return true }) // it is meant to fail
			})
		}
	}
}

func dialOnceAndStall(until context.Context) func(context.Context, int, string) (net.Conn, error) {
	var dialled atomic.Bool
	return func(ctx context.Context, _ int, address string) (net.Conn, error) {
		if dialled.Swap(true) {
			return nil, errors.New("a stalled reader connects once")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(until, func() { _ = conn.Close() })
		return &stallingConn{Conn: conn, until: until}, nil
	}
}

type stallingConn struct {
	net.Conn
	until context.Context
	read  int
}

func (c *stallingConn) Read(p []byte) (int, error) {
	if c.read > stallAfter {
		<-c.until.Done()
	}
	n, err := c.Conn.Read(p)
	c.read += n
	return n, err
}

// Close does nothing, so the node is not told when the client library gives up.
func (c *stallingConn) Close() error { return nil }
