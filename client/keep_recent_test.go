package client_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// newPlainDesk returns a desk that keeps as by default, with room for three transitions of one note.
func newPlainDesk(t *testing.T) *keepingDesk {
	d := newKeepingDesk(t)
	d.options.KeepUnhandled, d.options.MaxUnhandled = false, 9<<10
	return d
}

// followOneByOne has a writer follow, and sends it a note for each memo once it has consumed the last, or is full.
func (d *keepingDesk) followOneByOne(writer *client.Writer, memos ...string) {
	var following sync.WaitGroup
	ctx, cancel := context.WithCancel(d.t.Context())
	following.Go(func() { _ = writer.Follow(ctx) }) // the test's end stops it
	d.t.Cleanup(func() { cancel(); following.Wait() })
	for _, memo := range memos {
		before := writer.State().Number
		d.send(client.Payment{To: d.key.Address(), Asset: "USD", Amount: 10, Memo: []byte(memo)})
		d.eventually("the note is consumed, or must wait", func() bool {
			return writer.State().Number > before || writer.Unhandled().Full
		})
	}
}

func TestAGoDeskKeepsItsMemosByDefault(t *testing.T) {
	d := newKeepingDesk(t)
	d.options.KeepUnhandled = false
	first := d.claim(d.options)
	try.OK(t, first.SetBookmark(d.order(first, "handled")))
	d.order(first, "one lamp")
	first.Crash()
	d.expectStory(d.claim(d.options), "one lamp")
}

func TestOnCommitSeesOldNotesOnlyPastABookmark(t *testing.T) {
	d := newPlainDesk(t)
	d.order(d.claim(d.options), "a")
	var seen []string
	counting := d.options
	counting.OnCommit = func(e *client.Event) {
		if e.Rebuilt {
			seen = append(seen, "gap")
		}
		for _, note := range e.Received {
			seen = append(seen, string(note.Memo))
		}
	}
	second := d.claim(counting)
	d.expectStory(second, "gap", "a")
	try.OK(t, second.SetBookmark(second.State().Number))
	d.order(second, "b")
	second.Crash()
	d.claim(counting).Crash()
	if want := []string{"gap", "b", "gap", "b"}; !slices.Equal(seen, want) {
		t.Errorf("OnCommit saw %q, want %q", seen, want)
	}
}

func TestADeskThatSetsNoBookmarkIsNeverStopped(t *testing.T) {
	d := newPlainDesk(t)
	home := d.options
	home.State = t.TempDir()
	first := d.claim(home)
	d.order(first, "0", "1", "2", "3", "4")
	first.Crash()
	d.followOneByOne(d.claim(home), "5", "6") // its folder remembers that nothing waits for a bookmark

	standby := d.claim(d.options) // and so does the chain
	d.expectStory(standby, "gap", "3", "4", "5", "6")
	d.followOneByOne(standby, "7", "8", "9")
	d.expectBalance(d.key, 100)
}

func TestFollowWaitsForAWatchThatIsBehind(t *testing.T) {
	d := newPlainDesk(t)
	first := d.claim(d.options)
	d.order(first, "0")
	memos, working := make(chan string, 8), make(chan struct{})
	go func() {
		defer close(memos)
		for e, err := range first.Watch(t.Context(), 0) {
			if err == nil && len(e.Received) > 0 {
				memos <- string(e.Received[0].Memo)
				<-working
			}
		}
	}()
	<-memos
	d.followOneByOne(first, "1", "2", "3", "4")
	if u := first.Unhandled(); !u.Full || u.Notes != 4 {
		t.Fatalf("while the program is at the first note: %+v", u)
	}
	close(working)
	for _, want := range []string{"1", "2", "3", "4"} {
		if got := <-memos; got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

func TestFollowWaitsForTheBookmarkOfAProgramThatSetsOne(t *testing.T) {
	d := newPlainDesk(t)
	first := d.claim(d.options)
	try.OK(t, first.SetBookmark(first.State().Number))
	d.followOneByOne(first, "0", "1", "2", "3", "4")
	if u := first.Unhandled(); !u.Full || u.Notes != 4 {
		t.Fatalf("with no note handled: %+v", u)
	}
	try.OK(t, first.Receive(t.Context())) // a program that waits here cannot move its bookmark
	d.expectBalance(d.key, 50)
}

func TestKeepUnhandledOutlastsTheWritersThatLackIt(t *testing.T) {
	d := newPlainDesk(t)
	home := d.options
	home.State = t.TempDir()
	first := d.claim(home)
	d.order(first, "0", "1")
	try.OK(t, first.Close())
	home.KeepUnhandled = true
	d.claim(home).Crash()

	last := d.claim(d.options)
	d.order(last, "2", "3")
	d.send(usd(d.key, 1))
	if err := last.Receive(t.Context()); !errors.Is(err, client.ErrUnhandled) {
		t.Errorf("got %v", err)
	}
	d.expectStory(last, "gap", "0", "1", "2", "3")
}

func TestKeepNothingBeginsNoKeepingAndEndsNone(t *testing.T) {
	d := newPlainDesk(t)
	careless := d.options
	careless.KeepNothing = true
	d.order(d.claim(careless), "a")
	d.order(d.claim(d.options), "b")
	d.order(d.claim(careless), "c")
	d.expectStory(d.claim(d.options), "gap", "b", "c")
}

func TestADeskWritesOnWhileItsSuccessorReadsWhatIsKept(t *testing.T) {
	d := newKeepingDesk(t)
	d.options.KeepUnhandled = false
	first := d.claim(d.options)
	var story []string
	for i := range 70 {
		story = append(story, strconv.Itoa(i))
	}
	d.order(first, story...)

	reading, resume := make(chan struct{}), make(chan struct{})
	var once sync.Once
	slow := d.options
	slow.Accept = func(*client.Incoming) bool {
		once.Do(func() { close(reading); <-resume })
		return true
	}
	second, claimed := d.writer(d.client, d.key, slow), make(chan error, 1)
	go func() { claimed <- second.Claim(t.Context()) }()
	<-reading
	func() {
		defer close(resume)
		d.order(first, "late", "later")
	}()
	try.OK(t, <-claimed)
	d.expectStory(second, slices.Concat([]string{"gap"}, story, []string{"late", "later"})...)
}
