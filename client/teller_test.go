package client_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A counter is one wallet with 100 USD, whose home the test runs.
type counter struct {
	*treasury
	wallet, teller client.Key
	seen           map[client.NoteID]bool
}

// told waits for the wallet's next advice, which must tell of this event and leave so much.
func (c *counter) told(event slip.Event, left uint64) {
	c.t.Helper()
	var notes []client.Incoming
	c.eventually("an advice", func() bool {
		notes = slices.DeleteFunc(try.All(c.client.Inbox(c.t.Context(), c.wallet)), func(n client.Incoming) bool { return c.seen[n.ID] })
		return len(notes) > 0
	})
	c.seen[notes[0].ID] = true
	if a := notes[0].Advice; len(notes) > 1 || a.Event != event || !a.Balances.Of("USD").Equals64(left) {
		c.t.Fatalf("got %+v, want %q and %d left", a, event, left)
	}
}

func newCounter(t *testing.T) *counter {
	c := &counter{treasury: newTreasury(newWorld(t), 1), wallet: client.GenerateKey(), seen: map[client.NoteID]bool{}}
	c.teller = c.home(c.wallet)
	c.pay(c.desks[0], usd(c.wallet, 100))
	c.told(slip.Credited, 100)
	for _, writer := range c.tellerWriters {
		try.OK(t, writer.Close())
	}
	return c
}

// orderAt returns an order of 1 USD whose id was drawn by a clock that is so far ahead.
func (c *counter) orderAt(ahead time.Duration) *slip.Order {
	now := time.Now()
	return &slip.Order{Ref: keyed.NewSource(client.Hash{}, now.Add(ahead)).Ref, Deadline: slip.At(now.Add(time.Hour)), Payee: c.desks[0].Address(), Asset: "USD", Amount: 1}
}

func (c *counter) sendSlip(from client.Key, s slip.Slip) {
	note := format.NewNote(c.home(from).Address(), time.Now(), nil)
	try.OK(c.t, seal.NewSealer(c.Network, from).Direct(&note, s))
	expect(c.t, c.client.SendNotes(c.t.Context(), note)[0], client.Saved)
}

// buy tries an order, which must count as paid, and leave so much.
func (c *counter) buy(order *slip.Order, left uint64) {
	c.t.Helper()
	c.sendSlip(c.wallet, order)
	c.told(slip.Paid, left)
}

func (c *counter) archive(writers ...*client.Writer) {
	ctx := c.t.Context()
	try.OK(c.t, c.client.Archive(ctx, c.teller))
	head := try.Value(c.client.Head(ctx, c.teller, c.teller.Address())).Number
	c.eventually("the writer to know of its commit", func() bool { return writers[0].State().Number >= head })
	for _, standby := range writers[1:] {
		try.Value(standby.Prepare(ctx))
	}
	for _, writer := range writers {
		try.OK(c.t, writer.Forget(ctx))
	}
}

func TestATellerForgetsWhatIsArchivedAndStillPaysEachOrderOnce(t *testing.T) {
	const rounds = 6
	c, folders := newCounter(t), []string{t.TempDir(), t.TempDir(), ""}
	active := c.runTeller(c.teller, client.WriterOptions{State: folders[0]})
	standby := c.open(c.client, c.teller, client.WriterOptions{State: folders[1]})
	var orders []*slip.Order
	buy := func(ahead time.Duration) {
		orders = append(orders, c.orderAt(ahead))
		c.buy(orders[len(orders)-1], uint64(100-len(orders)))
	}
	buy(1000 * time.Hour) // so no later order is new by its time alone
	for range rounds {
		buy(-time.Second)
		buy(-1000 * time.Hour)
		c.archive(active, standby)
	}
	for _, writer := range []*client.Writer{active, standby} {
		if got := try.Value(writer.Verdicts()); got != 3 {
			t.Errorf("a folder has %d verdicts, and not just the last round's and the one from the future", got)
		}
		try.OK(t, writer.Close())
	}
	for _, folder := range folders {
		writer := c.runTeller(c.teller, client.WriterOptions{State: folder})
		for _, order := range orders {
			c.buy(order, uint64(100-len(orders)))
		}
		buy(-time.Hour)
		for _, err := range writer.Events(0) {
			if !errors.Is(err, client.ErrTrimmed) {
				t.Errorf("a teller keeps events: %v", err)
			}
		}
		try.OK(t, writer.Close())
	}
}

func TestATellerGoesOnAndBeatsWhileAnOldOrderWaitsForTheArchive(t *testing.T) {
	c := newCounter(t)
	first, old := c.runTeller(c.teller, client.WriterOptions{}), c.orderAt(-time.Hour)
	c.buy(old, 99)
	c.archive(first)
	try.OK(t, first.Close())

	writer := c.runTeller(c.teller, client.WriterOptions{})
	release := sync.OnceFunc(writer.HoldSearches())
	defer release()
	c.sendSlip(c.wallet, old)
	overtaken := c.orderAt(time.Second)
	c.buy(c.orderAt(time.Minute), 98)
	c.buy(overtaken, 97)
	number := writer.State().Number
	c.eventually("two beats", func() bool { return writer.State().Number >= number+3 })
	release()
	c.told(slip.Paid, 97)
}

func TestATellerStartsFromTheArchiveIfItsFolderIsOlder(t *testing.T) {
	c, folder := newCounter(t), t.TempDir()
	orders := []*slip.Order{c.orderAt(-time.Hour), c.orderAt(-time.Hour)}
	for i, state := range []string{folder, ""} {
		writer := c.runTeller(c.teller, client.WriterOptions{State: state})
		c.buy(orders[i], uint64(99-i))
		c.archive(writer)
		try.OK(t, errors.Join(writer.Close(), c.client.DropStaleState(t.Context(), c.teller, folder)))
		writer = c.open(c.client, c.teller, client.WriterOptions{State: folder})
		if dropped := writer.State().Number == 0; dropped != (state != folder) {
			t.Errorf("after order %d, that the folder was dropped is %v", i, dropped)
		}
		try.OK(t, writer.Close())
	}
	c.runTeller(c.teller, client.WriterOptions{State: folder})
	c.buy(orders[0], 98)
}

func TestStrangersArePacedAndWalletsAreNot(t *testing.T) {
	const strangers = 300
	c := newCounter(t)
	for sent := 0; sent < strangers; {
		if key := client.GenerateKey(); c.home(key).Address() == c.teller.Address() {
			c.sendSlip(key, &slip.Inquiry{Ref: c.orderAt(0).Ref})
			sent++
		}
	}
	slow := try.Value(client.New(c.Network, format.IssueToken(c.Network, c.Keys[0], 40), patient))
	t.Cleanup(slow.Close)
	var answers atomic.Int64
	writer := c.open(slow, c.teller, client.WriterOptions{OnCommit: func(e *client.Event) { answers.Add(int64(len(e.Relayed))) }})
	began := time.Now()
	try.OK(t, writer.Receive(t.Context()))
	if got, most := answers.Load(), 10+int64(10*time.Since(began).Seconds()); got < 10 || got > most {
		t.Errorf("%d strangers were answered, and not 10 to %d", got, most)
	}
	c.sendSlip(c.wallet, c.orderAt(0))
	try.OK(t, writer.Receive(t.Context()))
	c.told(slip.Paid, 99)
}

func TestAnOrderOfADesksReplacedKeyGetsNoVerdict(t *testing.T) {
	c := newCounter(t)
	stolen := c.desks[0]
	try.Value(c.client.Recover(t.Context(), recoveryOf(stolen)))
	c.sendSlip(stolen, c.orderAt(0))
	var consumed, sent atomic.Int32
	count := func(e *client.Event) {
		for _, note := range e.Received {
			if note.Kind != client.KindList { // the recovery sends one, to end the thief's offers
				consumed.Add(1)
			}
		}
		sent.Add(int32(len(e.Relayed)))
	}
	try.OK(t, c.open(c.client, c.home(stolen), client.WriterOptions{OnCommit: count}).Receive(t.Context()))
	if consumed.Load() != 1 || sent.Load() > 0 {
		t.Errorf("the teller consumed %d notes, and sent %d", consumed.Load(), sent.Load())
	}
}
