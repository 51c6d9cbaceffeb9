// Package inspecting finds out for a teller whether notes that were saved have yet to be booked.
//
// A teller refuses an order for a low balance only once it has booked all that was paid to that wallet before.
// It asks each member and bank of its treasury what is on its way, and then looks in its own mailbox.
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

var errMoneyOnItsWay = fmt.Errorf("%w: a payment to the wallet is still on its way", link.ErrTimeout)

// An inspection answers money.MoneyIn for some wallets.
type inspection struct {
	wallets map[slip.Wallet]bool
	done    chan struct{}
	err     error
}

// An Inspector serves one writer of a teller. Any goroutine may use it.
type Inspector struct {
	Client *remote.Conn
	Key    format.Key
	Life   context.Context                                // the writer's
	Roster func(context.Context) (*format.Account, error) // reads it afresh

	mu   sync.Mutex
	next *inspection // which has not begun

	turn sync.Mutex // held by the one under way, and guards the pace
	pace *rate.Limiter
	owed int // calls that the last has cost
}

// AwaitMoney answers money.MoneyIn for some notes.
func (in *Inspector) AwaitMoney(ctx context.Context, notes []api.Incoming) error {
	in.mu.Lock()
	if in.next == nil {
		in.next = &inspection{wallets: map[slip.Wallet]bool{}, done: make(chan struct{})}
		go in.inspectInTurn(in.next)
	}
	joined := in.next
	for i := range notes {
		joined.wallets[money.Orderer(api.BookingOf(&notes[i]).Opened)] = true
	}
	in.mu.Unlock()
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (in *Inspector) inspectInTurn(this *inspection) {
	defer close(this.done)
	in.turn.Lock()
	defer in.turn.Unlock()
	if in.pace == nil {
		share := max(int(in.Client.Pool.Rate()/tokenShare), 1)
		in.pace = rate.NewLimiter(rate.Limit(min(share, callsPerSecond)), callsBurst)
	}
	_ = in.pace.WaitN(in.Life, min(in.owed, callsBurst)) // if the writer has stopped, the calls fail
	in.mu.Lock()
	in.next = nil
	in.mu.Unlock()

	ctx, cancel := context.WithTimeoutCause(in.Life, in.Client.Pool.Timeout, errMoneyOnItsWay)
	defer cancel()
	in.owed, this.err = in.inspect(ctx, this.wallets)
}

// inspect returns about how many calls it has cost.
func (in *Inspector) inspect(ctx context.Context, wallets map[slip.Wallet]bool) (calls int, _ error) {
	account, err := in.Roster(ctx)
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
func (in *Inspector) AwaitLists(account *format.Account) (slip.Time, error) {
	pause.For(in.Life, time.Duration(money.ExpiryGrace)*time.Millisecond)
	ctx, cancel := context.WithTimeout(in.Life, in.Client.Pool.Timeout)
	defer cancel()
	began := slip.At(in.Client.Now())
	_, err := in.awaitBooked(ctx, account, func(n *api.Incoming) bool { return n.Kind == api.KindList })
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
