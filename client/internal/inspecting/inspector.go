// Package inspecting finds out for a teller whether notes that were saved have yet to be booked.
//
// Before a teller refuses an order for a low balance, it waits to book all that was paid to that wallet before.
// It asks each member and bank of its treasury what is on its way, and then looks in its own mailbox.
// It looks there too before it fills a take that a replica under repair has served, or releases a desk's expired offer.
// Anyone can send such orders. So one inspection serves all that wait, and the inspections are paced.
package inspecting

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

const (
	callsPerSecond = 200
	callsBurst     = 400
	tokenShare     = 4  // inspections get one part in so many of the token's rate
	notesPerCall   = 10 // that an inspection opens for the price of one call
	firstGap       = 10 * time.Millisecond
	longestGap     = 250 * time.Millisecond
)

var errOnItsWay = fmt.Errorf("%w: a note that an order must not pass is still on its way", link.ErrTimeout)

// An inspection answers one question for the notes of some wallets.
type inspection struct {
	wallets map[slip.Wallet]bool
	done    chan struct{}
	err     error
}

// An Inspector serves one writer of a teller. Any goroutine may use it.
type Inspector struct {
	Client *remote.Conn
	Key    format.Key
	// These are the writer's.
	Life    context.Context
	Account func() *format.Account
	Refresh func(ctx context.Context, known *format.Account) (*format.Account, error)

	money, prices queue
	room          waitingRoom
}

// A queue has the inspections for one question.
type queue struct {
	mu   sync.Mutex
	next *inspection // which has not begun

	turn sync.Mutex // held by the one under way, and guards the pace
	pace *rate.Limiter
	owed int // calls that the last has cost
}

// An inspect returns about how many calls it has cost.
type inspect func(ctx context.Context, wallets map[slip.Wallet]bool) (calls int, _ error)

// Await answers money.MoneyIn or money.PricesIn for some notes.
func (in *Inspector) Await(ctx context.Context, question money.Question, notes []api.Incoming) error {
	q, run := &in.money, in.inspectMoney
	if question == money.PricesIn {
		q, run = &in.prices, in.inspectPrices
	}
	q.mu.Lock()
	if q.next == nil {
		q.next = &inspection{wallets: map[slip.Wallet]bool{}, done: make(chan struct{})}
		go in.runInTurn(q, q.next, run)
	}
	joined := q.next
	for i := range notes {
		joined.wallets[money.Orderer(api.BookingOf(&notes[i]).Opened)] = true
	}
	q.mu.Unlock()
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (in *Inspector) runInTurn(q *queue, this *inspection, run inspect) {
	defer close(this.done)
	q.turn.Lock()
	defer q.turn.Unlock()
	if q.pace == nil {
		share := max(int(in.Client.Pool.Rate()/tokenShare), 1)
		q.pace = rate.NewLimiter(rate.Limit(min(share, callsPerSecond)), callsBurst)
	}
	_ = q.pace.WaitN(in.Life, min(q.owed, callsBurst)) // if the writer has stopped, the calls fail
	q.mu.Lock()
	q.next = nil
	q.mu.Unlock()

	ctx, cancel := context.WithTimeoutCause(in.Life, in.Client.Pool.Timeout, errOnItsWay)
	defer cancel()
	q.owed, this.err = run(ctx, this.wallets)
}

func (in *Inspector) inspectPrices(ctx context.Context, _ map[slip.Wallet]bool) (calls int, _ error) {
	opened, err := in.awaitBooked(ctx, in.Account(), func(n *api.Incoming) bool {
		return n.Kind == api.KindList || n.Kind == api.KindOffer
	})
	return 1 + opened/notesPerCall, err
}

func (in *Inspector) inspectMoney(ctx context.Context, wallets map[slip.Wallet]bool) (calls int, _ error) {
	account, err := in.Refresh(ctx, in.Account())
	if err != nil {
		return 1, err
	}
	payers := slices.DeleteFunc(slices.Concat(account.Partitions, account.Banks), func(payer format.Address) bool {
		return payer == in.Key.Address() || account.HasLeft(payer)
	})
	var group errgroup.Group
	group.SetLimit(remote.KeyQuestionsAtOnce)
	for _, payer := range payers {
		group.Go(func() error { return in.Client.AwaitOutputs(ctx, in.Key, payer) })
	}
	if err := group.Wait(); err != nil {
		return len(payers), err
	}
	opened, err := in.awaitBooked(ctx, account, func(n *api.Incoming) bool {
		credited := money.Credits(api.BookingOf(n).Opened.Slip)
		return slices.ContainsFunc(credited, func(wallet slip.Wallet) bool { return wallets[wallet] })
	})
	return 2 + len(payers) + opened/notesPerCall, err
}

// AwaitLists lets the grace of the offers that have expired pass. It returns a money.Facts.ListsRead from after that.
func (in *Inspector) AwaitLists() (slip.Time, error) {
	pause.For(in.Life, time.Duration(money.ExpiryGrace)*time.Millisecond)
	ctx, cancel := context.WithTimeout(in.Life, in.Client.Pool.Timeout)
	defer cancel()
	began := slip.At(in.Client.Now())
	_, err := in.inspectPrices(ctx, nil)
	return began, err
}

// awaitBooked returns once the notes of members and banks that wait now, and that matter, are consumed.
func (in *Inspector) awaitBooked(
	ctx context.Context, account *format.Account, matters func(*api.Incoming) bool,
) (opened int, _ error) {
	treasury := account.ID(in.Client.Net)
	isOurs := func(n *format.Note) bool {
		return n.Stamp != nil && (n.Stamp.Account == treasury || account.IsBank(n.Stamp.Partition))
	}
	var left []format.NoteID
	for note, err := range in.Client.SomeNotes(ctx, in.Key, isOurs) {
		if err != nil {
			return opened, err
		}
		opened++
		if matters(&note) {
			left = append(left, note.ID)
		}
	}
	for gap := firstGap; len(left) > 0; {
		switch consumed, err := in.Client.Consumed(ctx, in.Key.Address(), left[len(left)-1]); {
		case err != nil:
			return opened, err
		case consumed:
			left = left[:len(left)-1]
		case pause.For(ctx, gap):
			gap = min(2*gap, longestGap)
		default:
			return opened, context.Cause(ctx)
		}
	}
	return opened, nil
}
