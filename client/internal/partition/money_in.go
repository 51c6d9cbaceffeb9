package partition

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

// A teller refuses an order for a low balance only once it has booked all that was paid to that wallet before.
// It asks each member and bank of its treasury what is on its way, and then looks in its own mailbox.
// Anyone can send such orders. So one inspection serves all that wait, and the inspections are paced.

const (
	inspectionCallsPerSecond = 200
	inspectionCallsBurst     = 400
	// notesPerCall is how many notes an inspection opens for the price of one call.
	notesPerCall = 10
)

var errMoneyOnItsWay = fmt.Errorf("%w: a payment to the wallet is still on its way", link.ErrTimeout)

// An inspection answers money.MoneyIn for some wallets.
type inspection struct {
	wallets map[slip.Wallet]bool
	done    chan struct{}
	err     error
}

// inspections may be used by any goroutine.
type inspections struct {
	mu   sync.Mutex
	next *inspection // which has not begun

	turn sync.Mutex // held by the one under way, and guards the pace
	pace *rate.Limiter
	owed int // calls that the last has cost
}

// awaitMoney answers money.MoneyIn for some notes. It runs outside the loop.
func (w *Writer) awaitMoney(ctx context.Context, notes []api.Incoming) error {
	all := w.asking.inspections
	all.mu.Lock()
	if all.next == nil {
		all.next = &inspection{wallets: map[slip.Wallet]bool{}, done: make(chan struct{})}
		go w.inspectInTurn(all, all.next)
	}
	joined := all.next
	for i := range notes {
		joined.wallets[money.Orderer(api.BookingOf(&notes[i]).Opened)] = true
	}
	all.mu.Unlock()
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (w *Writer) inspectInTurn(all *inspections, this *inspection) {
	defer close(this.done)
	all.turn.Lock()
	defer all.turn.Unlock()
	if all.pace == nil {
		share := max(int(w.Client.Pool.Rate()/returnShare), 1)
		all.pace = rate.NewLimiter(rate.Limit(min(share, inspectionCallsPerSecond)), inspectionCallsBurst)
	}
	_ = all.pace.WaitN(w.Life, min(all.owed, inspectionCallsBurst)) // if the writer has stopped, the calls fail
	all.mu.Lock()
	all.next = nil
	all.mu.Unlock()

	ctx, cancel := context.WithTimeoutCause(w.Life, w.Client.Pool.Timeout, errMoneyOnItsWay)
	defer cancel()
	all.owed, this.err = w.inspect(ctx, this.wallets)
}

// inspect returns about how many calls it has cost.
func (w *Writer) inspect(ctx context.Context, wallets map[slip.Wallet]bool) (calls int, _ error) {
	account, err := w.RefreshAccount(ctx, w.Account())
	if err != nil {
		return 1, err
	}
	payers := slices.DeleteFunc(slices.Concat(account.Partitions, account.Banks), func(payer format.Address) bool {
		return payer == w.Key.Address() || account.HasLeft(payer)
	})
	var group errgroup.Group
	group.SetLimit(remote.KeyQuestionsAtOnce)
	for _, payer := range payers {
		group.Go(func() error { return w.Client.AwaitOutputs(ctx, w.Key, payer) })
	}
	if err := group.Wait(); err != nil {
		return len(payers), err
	}
	opened, err := w.awaitCredits(ctx, account, wallets)
	return 2 + len(payers) + opened/notesPerCall, err
}

// awaitCredits returns once the notes that wait now, and may credit some wallets, are consumed.
func (w *Writer) awaitCredits(
	ctx context.Context, account *format.Account, wallets map[slip.Wallet]bool,
) (opened int, _ error) {
	treasury := account.ID(w.Client.Net)
	isPayment := func(n *format.Note) bool {
		return n.Stamp != nil && (n.Stamp.Account == treasury || account.IsBank(n.Stamp.Partition))
	}
	var credits []format.NoteID
	for note, err := range w.Client.SomeNotes(ctx, w.Key, isPayment) {
		if err != nil {
			return opened, err
		}
		opened++
		credited := money.Credits(api.BookingOf(&note).Opened.Slip)
		if slices.ContainsFunc(credited, func(wallet slip.Wallet) bool { return wallets[wallet] }) {
			credits = append(credits, note.ID)
		}
	}
	for gap := tellerPollEvery; len(credits) > 0; {
		switch consumed, err := w.Client.Consumed(ctx, w.Key.Address(), credits[len(credits)-1]); {
		case err != nil:
			return opened, err
		case consumed:
			credits = credits[:len(credits)-1]
		case pause.For(ctx, gap):
			gap = min(2*gap, time.Second/4)
		default:
			return opened, context.Cause(ctx)
		}
	}
	return opened, nil
}
