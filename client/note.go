package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
)

// Limits of a payment, in bytes.
const (
	MaxMemo  = seal.MaxMemo
	MaxAsset = ledger.MaxAsset
	MaxID    = 256 // an idempotency key
)

// A Payment is what a note carries. With an Amount of 0 it is a message, and needs no Asset.
type Payment struct {
	To     Address
	Asset  string
	Amount uint64
	Memo   []byte
}

// Check returns an ErrInvalid if no note could carry p.
func (p Payment) Check() error {
	if err := seal.CheckAddress(p.To); err != nil {
		return invalid(err)
	}
	return p.checkContent()
}

func (p Payment) checkContent() error {
	if len(p.Memo) > MaxMemo {
		return invalid(fmt.Errorf("the memo has %d bytes, over the limit of %d", len(p.Memo), MaxMemo))
	}
	if err := ledger.CheckAsset(p.Asset, p.Amount); err != nil {
		return invalid(err)
	}
	return nil
}

func checkID(id string) error {
	if len(id) > MaxID {
		return invalid(fmt.Errorf("the idempotency key has %d bytes, over the limit of %d", len(id), MaxID))
	}
	if strings.HasPrefix(id, carryIDPrefix) {
		return invalid(fmt.Errorf("idempotency keys that begin with %q are kept for balances that are carried over", carryIDPrefix))
	}
	return nil
}

func (p *Payment) code(c *codec.Coder) {
	p.To.Code(c)
	c.Text(&p.Asset, MaxAsset)
	codec.Uint(c, &p.Amount)
	c.Bytes(&p.Memo, MaxMemo)
}

// fingerprint tells whether an idempotency key is repeated with the same payment.
func (p *Payment) fingerprint(net *Network) Hash { return net.Digest("payment", p.code) }

func (p *Payment) seal(net *Network, from Key, stamp *Stamp) (Note, error) {
	note := format.NewNote(p.To, time.Now(), stamp)
	err := seal.Seal(net, from, &note, seal.Content{Asset: p.Asset, Amount: p.Amount, Memo: p.Memo})
	return note, err
}

// An Incoming is a note as its recipient sees it.
type Incoming struct {
	ID     NoteID
	From   Address // who signed it, which may be a desk that only passed it on: see Payer. For a return, who was paid
	Stamp  *Stamp  // the transition that debited the sender; nil for a direct note
	Asset  string
	Amount uint64
	Memo   []byte
	// Route marks a return, or a wallet's payment that goes through a desk. Anyone can write one:
	// believe Returns only if the note was credited, and read For through Payer.
	Route
	// Discarded says why the note credits nothing, such as that it cannot be opened, or
	// that its sender is not trusted. It is empty for a good note.
	Discarded string
	// Returned says that the note went back to its payer, who can read Discarded.
	Returned bool

	asSent *Incoming // what Accept was given, until the note is booked
	resend *Outgoing // the return that a bounce brought back, addressed to the heir of the desk that it did not reach
	sentOn bool      // that return had been sent on already, so From is not who paid the money
	// givenUp says that From's heir wrote it, and that only a sum in the register shows the payment.
	givenUp bool
	// untagged says that only another state folder can prove this return to a wallet.
	untagged bool
	// listed says that an Accept from AcceptFrom names its sender.
	listed bool
	// postponed says that it cannot be judged yet, for want of an answer or of a key. It waits in the mailbox.
	postponed bool
	// unanswered is the outage for which it is postponed, if that is why.
	unanswered error
}

// postponeOn postpones the note if a question about it has failed.
func (n *Incoming) postponeOn(err error) {
	n.postponed = n.postponed || err != nil
	if passing(err) {
		n.unanswered = err
	}
}

// booked drops what only the booking needed.
func (n *Incoming) booked() {
	n.asSent, n.resend, n.sentOn, n.givenUp, n.untagged, n.postponed = nil, nil, false, false, false, false
}

// Payer returns whose money and memo the note carries. That is From, unless a desk passed the note on.
// Then it is the wallet if the desk is of one of these accounts, and otherwise the zero Address: nobody vouches for it.
func (n *Incoming) Payer(trusted ...Hash) Address {
	switch {
	case n.For == nil || n.Returns != nil || !n.byDesk():
		return n.From
	case slices.Contains(trusted, n.Stamp.Account):
		return n.For.Partition
	}
	return Address{}
}

// byDesk reports whether a desk paid the note. A direct note has no stamp, and a wallet's has no account.
func (n *Incoming) byDesk() bool { return !n.Direct() && n.Stamp.Account != (Hash{}) }

// PassedOn reports whether the note carried a wallet's money, which this desk paid on to another address.
func (n *Incoming) PassedOn() bool { return n.Discarded == reasonPassedOn }

// Direct reports whether the note was sent from outside any chain, so that nothing here backs its amount.
func (n *Incoming) Direct() bool { return n.Stamp == nil }

// Seal makes a direct note. Each call makes a different note, so keep it for retries.
func Seal(network *Network, from Key, p Payment) (Note, error) {
	if err := p.checkContent(); err != nil {
		return Note{}, err
	}
	note, err := p.seal(network, from, nil)
	if errors.Is(err, seal.ErrBadAddress) { // sealing decodes the address anyway
		return Note{}, invalid(err)
	}
	return note, err
}

// Opaque makes a direct note of bytes that are not sealed. It keeps body.
func Opaque(network *Network, to Address, body []byte) Note {
	return opaque(network, to, time.Now(), nil, body)
}

func opaque(network *Network, to Address, created time.Time, stamp *Stamp, body []byte) Note {
	note := format.NewNote(to, created, stamp)
	note.Sealed = body
	note.Identify(network)
	return note
}

// lazyOpener puts off the key conversion, because most polls find nothing.
func lazyOpener(net *Network, key Key) func() *seal.Opener {
	return sync.OnceValue(func() *seal.Opener { return seal.NewOpener(net, key) })
}

// Notes are opened in chunks, whose signatures are checked together. A larger chunk is cheaper, and a smaller is done sooner.
const minOpenChunk, maxOpenChunk = 32, 128

// openers has a place for each chunk that the process may be opening. It leaves a third of the cores free:
// Go looks at its sockets only every 10 ms while all are busy, so a backlog would slow every payment.
// It is no channel, since one that is first used under testing/synctest would crash the next test.
var openers = sync.OnceValues(func() (*semaphore.Weighted, int) {
	cores := runtime.GOMAXPROCS(0)
	count := cores - cores/3
	return semaphore.NewWeighted(int64(count)), count
})

// openAll opens notes on most of the cores.
func openAll(opener func() *seal.Opener, notes []*Note) []Incoming {
	incoming := make([]Incoming, len(notes))
	places, count := openers()
	inParallel(len(notes), min(max(len(notes)/count, minOpenChunk), maxOpenChunk), func(from, to int) {
		_ = places.Acquire(context.Background(), 1) // fails only if its context ends
		defer places.Release(1)
		for i, opened := range opener().Open(notes[from:to]) {
			note := notes[from+i]
			incoming[from+i] = Incoming{ID: note.ID, From: opened.From, Stamp: note.Stamp, Asset: opened.Asset, Amount: opened.Amount, Memo: opened.Memo, Route: opened.Route}
			if note.Stamp.IsBounce() {
				incoming[from+i] = describeBounce(note)
			} else if opened.Err != nil {
				incoming[from+i].Discarded = opened.Err.Error()
			}
		}
	})
	return incoming
}

// inParallel covers [0, n) with calls of work, each for at most chunk items.
// It waits for the work, and not for its helpers: in a busy process the last of those starts long after that is done.
func inParallel(n, chunk int, work func(from, to int)) {
	if n == 0 { // as for most polls, which must not all ask the scheduler how many cores there are
		return
	}
	var taken atomic.Int64
	var left sync.WaitGroup
	left.Add(n)
	worker := func() {
		for {
			from := int(taken.Add(int64(chunk))) - chunk
			if from >= n {
				return
			}
			to := min(from+chunk, n)
			work(from, to)
			left.Add(from - to)
		}
	}
	for range min((n-1)/chunk, runtime.GOMAXPROCS(0)-1) {
		go worker()
	}
	worker()
	left.Wait()
}
