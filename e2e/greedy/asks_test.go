package greedy

import (
	"context"
	"crypto/rand"
	"net"
	"slices"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/testnet/try"
)

// An asker asks one operator for things. It does not care whether it gets them.
type asker struct {
	*client.Client
	connect func(client.Options) *client.Client
	hoard   client.Key // whose mailbox holds large notes
}

// asks is every kind of thing that a client can make a node keep.
var asks = map[string]func(asker, context.Context) error{
	"large notes":    func(a asker, ctx context.Context) error { return a.send(ctx, anyone(), 250_000, 1) },
	"tiny notes":     func(a asker, ctx context.Context) error { return a.send(ctx, anyone(), 16, 64) },
	"claims":         asker.claim,
	"large payments": asker.pay,
	"accounts":       asker.bind,
	"blank accounts": asker.readRoot,
	"large changes":  asker.consumeJunk,
	"waiting reads":  asker.wait,
	"unread pages":   asker.stall,
}

func anyone() client.Address { return client.GenerateKey().Address() }

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.Read(b) // never fails
	return b
}

func (a asker) send(ctx context.Context, to client.Address, size, count int) error {
	notes := make([]client.Note, count)
	for i := range notes {
		notes[i] = client.Opaque(a.Network(), to, noise(size))
		to = anyone()
	}
	return a.SendNotes(ctx, notes...)[0].Err
}

func (a asker) write(ctx context.Context, key client.Key, account *client.Account, do func(*client.Writer) error) error {
	w := try.Value(a.OpenWriter(ctx, key, client.WriterOptions{Recovery: client.GenerateKey().Address(), Account: account, Accept: client.AcceptAll}))
	defer w.Crash()
	return do(w)
}

func (a asker) claim(ctx context.Context) error {
	return a.write(ctx, client.GenerateKey(), nil, func(w *client.Writer) error { return w.Claim(ctx) })
}

func (a asker) pay(ctx context.Context) error {
	return a.write(ctx, client.GenerateKey(), nil, func(w *client.Writer) error {
		_, err := w.Pay(ctx, "", client.Payment{To: anyone(), Memo: noise(250_000)})
		return err
	})
}

func largeAccount(key client.Key) *client.Account {
	account := &client.Account{Name: "large", Partitions: []client.Address{key.Address()}}
	for len(account.Partitions) < format.MaxPartitions {
		account.Partitions = append(account.Partitions, client.Address(noise(32)))
	}
	return account
}

func (a asker) bind(ctx context.Context) error {
	key := client.GenerateKey()
	return a.write(ctx, key, largeAccount(key), func(w *client.Writer) error { return w.Claim(ctx) })
}

func (a asker) readRoot(ctx context.Context) error {
	key := client.GenerateKey()
	_, err := a.Root(ctx, key, largeAccount(key))
	return err
}

// consumeJunk consumes small notes in many assets, so that the chain keeps about as much as they free.
func (a asker) consumeJunk(ctx context.Context) error {
	key := client.GenerateKey()
	var notes []client.Note
	for range 100 {
		junk := client.Payment{To: key.Address(), Asset: rand.Text(), Amount: 1}
		notes = append(notes, try.Value(client.Seal(a.Network(), key, junk)))
	}
	if results := a.SendNotes(ctx, notes...); slices.ContainsFunc(results, func(r client.Result) bool { return r.Err != nil }) {
		return client.ErrRefused
	}
	return a.write(ctx, key, nil, func(w *client.Writer) error { return w.Receive(ctx) })
}

// wait leaves a new connection open, with a read that waits.
func (a asker) wait(ctx context.Context) error {
	c := a.connect(client.Options{})
	time.AfterFunc(20*time.Second, c.Close)
	go func() {
		_ = asker{Client: c}.write(ctx, client.GenerateKey(), nil, func(w *client.Writer) error { return w.Follow(ctx) })
	}()
	pause.For(ctx, 20*time.Millisecond)
	return c.Connect(ctx)
}

// stall asks for large pages on a new connection, and stops reading it.
func (a asker) stall(ctx context.Context) error {
	stalled, end := context.WithTimeout(ctx, 10*time.Second)
	c := a.connect(client.Options{Dial: func(ctx context.Context, _ int, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &stallingConn{Conn: conn, until: stalled}, err
	}})
	time.AfterFunc(10*time.Second, func() {
		end()
		c.Close()
	})
	for range 8 {
		go a.readAll(stalled, c)
	}
	pause.For(ctx, 100*time.Millisecond)
	return c.Connect(ctx)
}

func (a asker) readAll(ctx context.Context, c *client.Client) {
	c.Inbox(ctx, a.hoard)(func(client.Incoming, error) bool { return true })
}

type stallingConn struct {
	net.Conn
	until context.Context
	read  int
}

func (c *stallingConn) Read(p []byte) (int, error) {
	if c.read > 64<<10 {
		<-c.until.Done()
	}
	n, err := c.Conn.Read(p)
	c.read += n
	return n, err
}
