package api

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
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/stack"
)

// Limits of a payment, in bytes.
const (
	MaxMemo  = seal.MaxMemo
	MaxAsset = ledger.MaxAsset
	MaxID    = 256 // an idempotency key
)

// A Payment is what a note carries. With an Amount of 0 it is a message, and needs no Asset.
type Payment struct {
	To     format.Address
	Asset  string
	Amount uint64
	Memo   []byte
	// From is what a wallet's Pay takes it from. It is no part of the note, and an id that was used before keeps its source.
	From Funds `json:"-"`
}

// Check returns an ErrInvalid if no note could carry p.
func (p Payment) Check() error {
	if err := seal.CheckAddress(p.To); err != nil {
		return Invalid(err)
	}
	return CheckContent(p)
}

func CheckContent(p Payment) error {
	if len(p.Memo) > seal.MaxMemo {
		return Invalid(fmt.Errorf("the memo has %d bytes, over the limit of %d", len(p.Memo), seal.MaxMemo))
	}
	if err := ledger.CheckAsset(p.Asset, p.Amount); err != nil {
		return Invalid(err)
	}
	return nil
}

func CheckID(id string) error {
	if len(id) > MaxID {
		return Invalid(fmt.Errorf("the idempotency key has %d bytes, over the limit of %d", len(id), MaxID))
	}
	if strings.HasPrefix(id, money.CarryIDPrefix) {
		return Invalid(fmt.Errorf("idempotency keys that begin with %q are kept for balances that are carried over", money.CarryIDPrefix))
	}
	return nil
}

func CodePayment(p *Payment, c *codec.Coder) {
	p.To.Code(c)
	c.Text(&p.Asset, ledger.MaxAsset)
	codec.Uint(c, &p.Amount)
	c.Bytes(&p.Memo, seal.MaxMemo)
}

// Fingerprint tells whether an idempotency key is repeated with the same payment.
func Fingerprint(p *Payment, net *format.Network) format.Hash {
	return net.Digest("payment", func(c *codec.Coder) { CodePayment(p, c) })
}

func (p *Payment) seal(net *format.Network, from format.Key, stamp *format.Stamp) (format.Note, error) {
	note := format.NewNote(p.To, time.Now(), stamp)
	err := seal.Seal(net, from, &note, seal.Content{Asset: p.Asset, Amount: p.Amount, Memo: p.Memo})
	return note, err
}

// An Incoming is a note as its recipient sees it.
type Incoming struct {
	ID     format.NoteID
	Kind   Kind
	From   format.Address // who signed it, which may be a teller: see Payer
	Stamp  *format.Stamp  // the transition that made it; nil for a direct note
	Asset  string
	Amount uint64
	Memo   []byte // the payer's, or for a return the reason
	// MemoUnproved says that the payer has not signed Memo: only the member that passed the payment on vouches for it.
	MemoUnproved bool
	// Ref and Payee are those of the payment that the note carries, or is about. A note of KindPlain has neither.
	Ref   slip.Ref
	Payee format.Address
	// Reason is the one that a return, a denial or an advice gives.
	Reason slip.Reason
	// Trade is set if the note is about an offer or a take. For a fill it has the other leg. Believe it only if the note was credited, or is an Advice.
	Trade *slip.Trade
	// Advice is set if the note is one from this wallet's home, in a treasury that it trusts. That money is in its account there.
	Advice *slip.Advice
	// BeforeRecovery is set by Collect, on an advice from before the operators' last recovery. That may have lost what it tells of.
	BeforeRecovery bool
	// Route marks a return, or a payment in another's name. Anyone can write one:
	// believe Returns only if the note was credited, and read For through Payer.
	seal.Route
	// Discarded says why the note credits nothing, such as that it cannot be opened, or
	// that its sender is not trusted. It is empty for a good note.
	Discarded string
	// Returned says that the note went back to its payer, who can read Discarded.
	Returned bool

	inner Booking
}

// Booking is the part of Incoming that only the library sees.
type Booking struct {
	// opened is what the rules get, and answers what was found for them, until the note is booked.
	Opened  *money.Note
	Answers Answers
	Held    int // about the bytes that those and the memo take
	// unvetted is the note as a device that trusts its treasury would see it, if it is an advice and this one does not.
	Unvetted *Incoming
	// listed says that an Accept from AcceptFrom names its sender.
	Listed bool
	// postponed says that it cannot be judged yet, for want of an answer or of a key. It waits in the mailbox.
	Postponed bool
	// unanswered is the outage for which it is postponed, if that is why.
	Unanswered error
}

// BookingOf returns it.
func BookingOf(v *Incoming) *Booking { return &v.inner }

// PostponeOn postpones the note if a question about it has failed.
func PostponeOn(n *Incoming, err error) {
	n.inner.Postponed = n.inner.Postponed || err != nil
	if Passing(err) {
		n.inner.Unanswered = err
	}
}

// Booked drops what only the booking needed.
func Booked(n *Incoming) {
	n.inner.Opened, n.inner.Answers, n.inner.Held, n.inner.Listed, n.inner.Postponed = nil, nil, 0, false, false
}

// Payer returns whose money and memo the note carries, or for a return who was paid. That is From, unless a teller or a desk
// speaks for another. It is believed if it is of one of these accounts. Otherwise a payment has the zero Address: nobody vouches for it.
func (n *Incoming) Payer(trusted ...format.Hash) format.Address {
	switch vouched := ByDesk(n) && (n.Advice != nil || slices.Contains(trusted, n.Stamp.Account)); {
	case n.Returns != nil && vouched && n.Payee != format.Address{}:
		return n.Payee
	case n.For == nil || n.Returns != nil || !ByDesk(n):
		return n.From
	case vouched:
		return n.For.Partition
	}
	return format.Address{}
}

// Declines reports whether the note only says that the note Returns.Note was not credited. Its memo says why.
func (n *Incoming) Declines() bool {
	return n.Kind == KindDeclined || n.Kind == KindPlain && n.Route.Declines()
}

// Suspended reports whether the note's money went to suspense.
func (n *Incoming) Suspended() bool {
	return !n.Returned && strings.HasSuffix(n.Discarded, ReasonInSuspense)
}

// ByDesk reports whether a desk paid the note. A direct note has no stamp, and a wallet's has no account.
func ByDesk(n *Incoming) bool { return !n.Direct() && n.Stamp.Account != (format.Hash{}) }

// PassedOn reports whether the note carried a wallet's money, which this desk paid on to another address.
func (n *Incoming) PassedOn() bool { return n.Discarded == ReasonPassedOn }

// Direct reports whether the note was sent from outside any chain, so that nothing here backs its amount.
func (n *Incoming) Direct() bool { return n.Stamp == nil }

// Seal makes a direct note. Each call makes a different note, so keep it for retries.
func Seal(network *format.Network, from format.Key, p Payment) (format.Note, error) {
	if err := CheckContent(p); err != nil {
		return format.Note{}, err
	}
	note, err := p.seal(network, from, nil)
	if errors.Is(err, seal.ErrBadAddress) { // sealing decodes the address anyway
		return format.Note{}, Invalid(err)
	}
	return note, err
}

// Opaque makes a direct note of bytes that are not sealed. It keeps body.
func Opaque(network *format.Network, to format.Address, body []byte) format.Note {
	return OpaqueAt(network, to, time.Now(), nil, body)
}

func OpaqueAt(network *format.Network, to format.Address, created time.Time, stamp *format.Stamp, body []byte) format.Note {
	note := format.NewNote(to, created, stamp)
	note.Sealed = body
	note.Identify(network)
	return note
}

// Notes are opened in chunks, whose signatures are checked together. A larger chunk would be a little cheaper,
// but whatever else Go has queued on its core waits for it, and this one takes up to 2.5 ms.
const openChunk = 32

// openers has a place for each chunk that the process may be opening. It leaves a third of the cores free:
// Go looks at its sockets only every 10 ms while all are busy, so a backlog would slow every payment.
// It is no channel, since one that is first used under testing/synctest would crash the next test.
var openers = sync.OnceValue(func() *semaphore.Weighted {
	cores := runtime.GOMAXPROCS(0)
	return semaphore.NewWeighted(int64(cores - cores/3))
})

// OpenAll opens notes on most of the cores, and gives way to the process's other work.
func OpenAll(o *NoteOpener, notes []*format.Note) []Incoming { return o.openAll(notes, true) }

// OpenAwaited is OpenAll for notes that customers wait for, so it does not give way.
// In a busy process, each time that it did would take far longer than the opening.
func OpenAwaited(o *NoteOpener, notes []*format.Note) []Incoming { return o.openAll(notes, false) }

func (o *NoteOpener) openAll(notes []*format.Note, givesWay bool) []Incoming {
	if len(o.known) > 0 {
		return o.openUnknown(notes, givesWay)
	}
	incoming := make([]Incoming, len(notes))
	InParallel(len(notes), openChunk, func(from, to int) {
		// Or thousands of wallets' single notes would queue with a backlog's chunks, and each wait for the other.
		if givesWay && len(notes) > openChunk {
			_ = openers().Acquire(context.Background(), 1) // fails only if its context ends
			defer openers().Release(1)
			runtime.Gosched() // Go runs the next opener ahead of all that waits on the last one's core
		}
		opened := money.Open(o.net, o.Opener, notes[from:to])
		for i := range opened {
			incoming[from+i] = IncomingOf(o.net, o.key, notes[from+i], &opened[i])
		}
		o.openMemos(incoming[from:to])
	})
	return incoming
}

// InParallel covers [0, n) with calls of work, each for at most chunk items.
// It waits for the work, and not for its helpers: in a busy process the last of those starts long after that is done.
func InParallel(n, chunk int, work func(from, to int)) {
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
		go func() { stack.Reserve(); worker() }()
	}
	worker()
	left.Wait()
}
