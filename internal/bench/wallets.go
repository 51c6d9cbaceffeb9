package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/history"
)

// wallets holds the connections that the simulated wallets share. Each is a client of its own.
type wallets struct {
	slots []slot
	open  context.Context // ends with close
	stop  context.CancelFunc
	// leaving counts replaced connections that still wait for their calls.
	leaving atomic.Int32
}

type slot struct {
	sync.Mutex
	*connection
}

type connection struct {
	*client.Client
	calls sync.WaitGroup
}

func (r *run) connectWallets(ctx context.Context) error {
	w := &r.wallets
	w.open, w.stop = context.WithCancel(ctx)
	w.slots = make([]slot, (r.Connections+r.Parts-1)/r.Parts)
	for i := range w.slots {
		w.slots[i].connection = &connection{Client: r.newClient()}
	}
	return each(ctx, len(w.slots), func(ctx context.Context, i int) error {
		if err := w.slots[i].Connect(ctx); err != nil {
			return fmt.Errorf("open connection %d of %d: %w", i+1, len(w.slots), err)
		}
		return nil
	})
}

// use returns a wallet's connection, which stays open until that many calls are done.
func (w *wallets) use(wallet, calls int) *connection {
	s := &w.slots[wallet%len(w.slots)]
	s.Lock()
	defer s.Unlock()
	s.calls.Add(calls)
	return s.connection
}

func (w *wallets) close() {
	for i := range w.slots {
		w.stop()
		conn := w.use(i, 0)
		conn.Close()
	}
}

// maxLeaving keeps an outage from using up the process's sockets.
const maxLeaving = 500

// reconnect gives a connection to a new user, whose first notes wait for its handshake.
func (r *run) reconnect(ctx context.Context, t turn) {
	defer r.wallets.leaving.Add(-1)
	if r.wallets.leaving.Add(1) > maxLeaving {
		r.trouble.warn("reconnect", errors.New("too many earlier users still wait for answers"))
		return
	}
	s, fresh := &r.wallets.slots[t.wallet%len(r.wallets.slots)], &connection{Client: r.newClient()}
	fresh.calls.Add(1)
	s.Lock()
	old := s.connection
	s.connection = fresh
	s.Unlock()
	defer context.AfterFunc(ctx, old.Close)()
	r.trouble.warn("reconnect", fresh.Connect(ctx))
	fresh.calls.Done()
	old.calls.Wait()
	old.Close()
}

func (r *run) poll(ctx context.Context, t turn) {
	key := r.walletKey(t.wallet)
	err := r.errand(&r.polls, key.Address(), t.due, func() error { return r.readMailbox(ctx, t.wallet, key) })
	r.trouble.warn("poll a mailbox", err)
}

// readMailbox consumes nothing.
func (r *run) readMailbox(ctx context.Context, wallet int, key client.Key) error {
	conn := r.wallets.use(wallet, 1)
	defer conn.calls.Done()
	fetch := history.Fetch{Mailbox: history.PartyOf(key.Address()), Start: history.Now()}
	for note, err := range conn.Inbox(ctx, key) {
		if err != nil {
			return err
		}
		fetch.Notes = append(fetch.Notes, history.IDOf(note.ID))
		if !r.Opaque {
			r.record.Deliveries.Add(deliveryOf(fetch.Mailbox, &note))
		}
	}
	fetch.End = history.Now()
	r.record.Fetches.Add(fetch)
	return nil
}

// The stalled readers together ask for far more than their sockets hold.
const (
	stalledNotes = 16 // of the largest size
	stalledReads = 8  // for each reader
	stallAfter   = 64 << 10
)

// fillStalledMailbox gives the stalled readers something to ask for. It stays out of the record.
func (r *run) fillStalledMailbox(ctx context.Context) error {
	conn, key := r.wallets.use(0, 0), r.key("stalled", r.Part)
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
