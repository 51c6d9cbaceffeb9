package client_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A keepingDesk is a key whose chain is bound to an account, and whose writers have unhandled notes kept.
type keepingDesk struct {
	*world
	key     client.Key
	options client.WriterOptions
}

func newKeepingDesk(t *testing.T) *keepingDesk {
	d := &keepingDesk{world: newWorld(t), key: client.GenerateKey()}
	d.options = client.WriterOptions{Account: soleDesk(d.key), Accept: client.AcceptAll, KeepUnhandled: true}
	return d
}

func (d *keepingDesk) claim(options client.WriterOptions) *client.Writer {
	writer := d.writer(d.client, d.key, options)
	try.OK(d.t, writer.Claim(d.t.Context()))
	return writer
}

// order has a writer consume one note for each memo, and returns the chain's number.
func (d *keepingDesk) order(writer *client.Writer, memos ...string) uint64 {
	for _, memo := range memos {
		d.send(client.Payment{To: d.key.Address(), Asset: "USD", Amount: 10, Memo: []byte(memo)})
		try.OK(d.t, writer.Receive(d.t.Context()))
	}
	return writer.State().Number
}

// expectStory checks a writer's events past its bookmark: their memos, and what they say is missing.
func (d *keepingDesk) expectStory(writer *client.Writer, want ...string) {
	d.t.Helper()
	var story []string
	for _, e := range try.All(writer.Events(try.Value(writer.Bookmark()))) {
		if e.Rebuilt {
			story = append(story, "gap")
		}
		if e.PaidElsewhere {
			story = append(story, "paid elsewhere")
		}
		for _, note := range e.Received {
			story = append(story, string(note.Memo))
		}
	}
	if !slices.Equal(story, want) {
		d.t.Fatalf("the events tell %q, want %q", story, want)
	}
}

func TestAStandbyHasTheUnhandledEventsAsTheyWere(t *testing.T) {
	d := newKeepingDesk(t)
	picky := d.options
	picky.Accept = func(note *client.Incoming) bool { return string(note.Memo) != "unwanted" }
	first := d.claim(picky)
	handled := d.order(first, "handled")
	try.OK(t, first.SetBookmark(handled))
	d.order(first, "wanted", "unwanted")
	expect(t, d.client.SendNotes(t.Context(), client.Opaque(d.Network, d.key.Address(), []byte("junk")))[0], client.Saved)
	try.OK(t, first.Receive(t.Context()))
	withNotes := func(w *client.Writer) (notes [][]client.Incoming, balances []client.Balances) {
		for _, e := range try.All(w.Events(handled)) {
			if len(e.Received) > 0 {
				notes, balances = append(notes, e.Received), append(balances, e.Balances)
			}
		}
		return notes, balances
	}
	notes, balances := withNotes(first)
	first.Crash()

	contrary := d.options // its own opinion must not rewrite history
	contrary.Accept = func(note *client.Incoming) bool { return string(note.Memo) == "unwanted" }
	standby := d.claim(contrary)
	d.expectStory(standby, "wanted", "paid elsewhere", "unwanted", "") // the unwanted note went back
	if gotNotes, gotBalances := withNotes(standby); !reflect.DeepEqual(gotNotes, notes) || !reflect.DeepEqual(gotBalances, balances) {
		t.Errorf("the standby has\n%+v %v, and the first had\n%+v %v", gotNotes, gotBalances, notes, balances)
	}
	if got := standby.Unhandled().Notes; got != 3 {
		t.Errorf("%d notes are unhandled, want 3", got)
	}
}

func TestAnIdleDesksBookmarkReachesItsStandby(t *testing.T) {
	d := newKeepingDesk(t)
	first := d.claim(d.options)
	handled := d.order(first, "a", "b")
	try.OK(t, first.SetBookmark(handled))
	d.eventually("a transition for the bookmark", func() bool { return first.State().Number == handled+1 })
	try.OK(t, first.SetBookmark(handled+1)) // which frees no note, and so causes no other
	try.OK(t, first.Close())

	standby := d.claim(d.options)
	d.expectStory(standby)
	if bookmark, number := try.Value(standby.Bookmark()), standby.State().Number; bookmark != handled || number != handled+1 {
		t.Errorf("the bookmark is %d of %d, want %d of %d", bookmark, number, handled, handled+1)
	}
}

func TestADeskThatWroteNothingHasItsFolderKeepNotes(t *testing.T) {
	d := newKeepingDesk(t)
	home := d.options
	home.State = t.TempDir()
	plain := home
	plain.KeepUnhandled = false
	try.OK(t, d.claim(plain).Close()) // it joins
	d.claim(home).Crash()
	d.order(d.claim(plain), "a")
	d.expectStory(d.claim(d.options), "gap", "a")
}

func TestADeskThatOnlyStartedHasEveryFolderKeepNotes(t *testing.T) {
	d := newKeepingDesk(t)
	home, plain := d.options, d.options
	home.State, plain.KeepUnhandled = t.TempDir(), false
	try.OK(t, d.claim(plain).Close()) // it joins
	first := d.claim(home)
	stated := first.State().Number
	first.Crash()
	restarted := d.claim(home)
	if number := restarted.State().Number; number != stated {
		t.Errorf("a restart took the chain from %d to %d", stated, number)
	}
	restarted.Crash()

	last := d.order(d.claim(plain), "a")
	standby := d.claim(d.options)
	d.expectStory(standby, "gap", "a")
	if number := standby.State().Number; number != last {
		t.Errorf("a takeover took the chain from %d to %d", last, number)
	}
}

func TestRestartsAndOtherWritersLetGoOfNothing(t *testing.T) {
	d := newKeepingDesk(t)
	home, plain := d.options, client.WriterOptions{Accept: client.AcceptAll}
	home.State = t.TempDir()
	first := d.claim(home)
	d.order(first, "a")
	first.Crash()

	plain.State = home.State
	restarted := d.claim(plain)
	d.order(restarted, "b")
	try.OK(t, restarted.Close())

	plain.State = ""
	elsewhere := d.claim(plain)
	expect(t, result(elsewhere.Pay(t.Context(), "p", usd(client.GenerateKey(), 1))), client.Saved)
	d.order(elsewhere, "c")

	d.expectStory(d.claim(home), "a", "b", "paid elsewhere", "c")
	d.expectStory(d.claim(d.options), "a", "b", "paid elsewhere", "c")
}

func TestNotesWaitInTheMailboxWhileUnhandledOnesFillTheRoom(t *testing.T) {
	d := newKeepingDesk(t)
	d.options.MaxUnhandled = 9 << 10 // three transitions of one note
	first := d.claim(d.options)
	d.order(first, "0", "1", "2", "3")
	d.send(client.Payment{To: d.key.Address(), Memo: []byte("4")})
	expectFull := func(writer *client.Writer) {
		t.Helper()
		if err := writer.Receive(t.Context()); !errors.Is(err, client.ErrUnhandled) || !writer.Unhandled().Full {
			t.Fatalf("got %v, with %+v", err, writer.Unhandled())
		}
	}
	expectFull(first)
	try.Value(first.Pay(t.Context(), "a", usd(client.GenerateKey(), 1)))

	standby := d.claim(d.options)
	d.expectStory(standby, "gap", "0", "1", "2", "3", "paid elsewhere") // the gap is the first transition, which consumed nothing
	expectFull(standby)
	handled := standby.State().Number
	try.OK(t, errors.Join(standby.SetBookmark(handled), standby.SetBookmark(1), standby.Receive(t.Context())))
	d.expectStory(standby, "4")
}

func TestLongUnhandledNotesComeInPages(t *testing.T) {
	d := newKeepingDesk(t)
	first := d.claim(d.options)
	long := client.Payment{To: d.key.Address(), Memo: make([]byte, client.MaxMemo)}
	d.send(slices.Repeat([]client.Payment{long}, 24)...)
	try.OK(t, first.Receive(t.Context()))
	d.Stop(0, 1)
	if got := d.claim(d.options).Unhandled().Notes; got != 24 {
		t.Errorf("the standby has %d notes, want 24", got)
	}
}

func TestOnlyADeskHasNotesKept(t *testing.T) {
	w := newWorld(t)
	writer := w.writer(w.client, client.GenerateKey(), client.WriterOptions{KeepUnhandled: true})
	if err := writer.Claim(t.Context()); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a lone chain: %v", err)
	}
}

// The software handles some of its events. Its desk then crashes in mid-work, and another folder takes over.
func TestNoOrderIsLostInAnyRunOfFailovers(t *testing.T) {
	d, random := newKeepingDesk(t), rand.New(rand.NewPCG(1, 2))
	folders := []string{t.TempDir(), t.TempDir(), ""}
	unseen := map[client.NoteID]bool{}
	handle := func(writer *client.Writer, all bool) {
		for _, e := range try.All(writer.Events(try.Value(writer.Bookmark()))) {
			if !all && random.IntN(3) == 0 {
				return
			}
			for _, note := range e.Received {
				delete(unseen, note.ID)
			}
			try.OK(t, writer.SetBookmark(e.Number))
		}
	}
	options := d.options
	options.MaxNotes = 2
	for range 20 {
		for _, note := range d.send(slices.Repeat([]client.Payment{usd(d.key, 1)}, 5)...) {
			unseen[note.ID] = true
		}
		options.State = folders[random.IntN(len(folders))]
		writer := d.claim(options)
		go func() { _ = writer.Receive(t.Context()) }() // the crash ends it
		time.Sleep(time.Duration(random.IntN(30)) * time.Millisecond)
		handle(writer, false)
		writer.Crash()
	}
	last := d.claim(d.options)
	try.OK(t, last.Receive(t.Context()))
	handle(last, true)
	if len(unseen) > 0 {
		t.Errorf("the software never saw %d of 100 orders", len(unseen))
	}
	d.expectBalance(d.key, 100)
}
