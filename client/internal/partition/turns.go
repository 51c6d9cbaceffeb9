package partition

import (
	"context"
	"errors"
	"sync/atomic"

	"noterelay.example/noterelay/client/internal/api"
)

var errFollowing = api.Invalid(errors.New("the writer is already following its mailbox"))

// mailboxTurns lets one call at a time read a writer's mailbox. Follow would never end its turn, so it gives way to the others.
type mailboxTurns struct {
	held      chan struct{} // full during a turn
	giveWay   chan struct{} // which Follow hears during its own
	following atomic.Bool
}

func newMailboxTurns() *mailboxTurns {
	return &mailboxTurns{held: make(chan struct{}, 1), giveWay: make(chan struct{})}
}

// take runs work in a turn of its own.
func (t *mailboxTurns) take(ctx context.Context, work func() error) error {
	for {
		select {
		case t.held <- struct{}{}:
			defer func() { <-t.held }()
			return work()
		case t.giveWay <- struct{}{}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// follow runs work between the other turns, until that ends by itself or ctx does.
func (t *mailboxTurns) follow(ctx context.Context, work func(context.Context) error) error {
	if !t.following.CompareAndSwap(false, true) {
		return errFollowing
	}
	defer t.following.Store(false)
	for {
		err := t.take(ctx, func() error { return t.untilWanted(ctx, work) })
		if !errors.Is(err, errGaveWay) {
			return err
		}
	}
}

var errGaveWay = errors.New("another call wants the mailbox")

func (t *mailboxTurns) untilWanted(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-t.giveWay:
			cancel(errGaveWay)
		case <-ctx.Done():
		}
	}()
	return work(ctx)
}

// WithMailbox runs work while no other call reads the mailbox. If Follow is running, that pauses meanwhile.
func (w *Writer) WithMailbox(ctx context.Context, work func() error) error {
	return w.turns.take(ctx, work)
}

// ReceiveInTurn consumes the notes that wait now. Only the work of WithMailbox may call it.
func (w *Writer) ReceiveInTurn(ctx context.Context) error { return w.receive(ctx, false) }
