package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// pollEvery spaces out the polls of a busy mailbox, so that pages fill.
const pollEvery = 50 * time.Millisecond

// postponeFor is how long a note that cannot be judged yet waits for its next try, which reads the mailbox from the front.
const postponeFor = 10 * time.Second

// Receive consumes the notes that wait now, and returns once that is committed.
// If Follow is running, that pauses meanwhile. It returns ErrUnhandled if some must wait for the bookmark.
// If some must wait for an answer about their senders, it consumes the others and returns that outage.
// A wallet first opens its accounts, as Collect does.
func (w *Writer) Receive(ctx context.Context) error {
	w.openAccounts(ctx, glance{earlier: w.client.net.Trusted}) // it cannot tell what waits
	w.client.awaitOwnAnswers(ctx, w.key.Address())
	defer w.emptyOwnAccount(ctx)
	err := w.turns.take(ctx, func() error { return w.receive(ctx, false) })
	if w.mayOrder() && !passing(err) {
		w.wallet.showUse(ctx)
	}
	return err
}

// Follow consumes notes as they arrive, through any outage, until ctx ends or the writer stops.
// A second Follow of one writer returns ErrInvalid at once.
func (w *Writer) Follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var opening sync.WaitGroup
	defer opening.Wait()
	defer cancel()
	opening.Go(func() { w.keepAccountsOpen(ctx) })
	opening.Go(func() { w.showUseInTime(ctx) })
	opening.Go(func() { w.keepAnswering(ctx) })
	return w.turns.follow(ctx, func(ctx context.Context) error { return w.receive(ctx, true) })
}

// A selection is the notes to receive. The zero value is all of them.
type selection struct {
	keep    func(*Note) bool
	fetched *wire.Page // the whole mailbox, if the caller has just read it
}

// receiveOnly is Receive that leaves the other notes in the mailbox.
func (w *Writer) receiveOnly(ctx context.Context, some selection) error {
	return w.turns.take(ctx, func() error { return w.receiveSome(ctx, false, some) })
}

func (w *Writer) receive(ctx context.Context, follow bool) error {
	return w.receiveSome(ctx, follow, selection{})
}

func (w *Writer) receiveSome(ctx context.Context, follow bool, some selection) error {
	if follow {
		w.post(w.core.Claim)
	} else {
		var release func()
		ctx, release = w.whileRoom(ctx)
		defer release()
	}
	w.inLoop(w.retryPostponed)
	for number, since := uint64(0), time.Now(); ; some.fetched = nil {
		finished, err := w.receivePass(ctx, follow, some)
		if finished {
			return nil
		}
		if errors.Is(err, mailbox.ErrBehind) { // for a whole timeout, so a claim must show whether the operators have lost transitions
			w.post(w.core.ClaimAgain)
		}
		if ended := cmp.Or(w.Err(), context.Cause(ctx)); ended != nil || err != nil && (!follow || !passing(err)) {
			return cmp.Or(ended, err)
		}
		if head, _ := w.book.head(); head.Number > number {
			number, since = head.Number, time.Now()
		}
		stuck := time.Since(since)
		if !follow && stuck > w.client.pool.Timeout {
			return w.client.pool.Explain()
		}
		pause.For(ctx, min(stuck/4, 250*time.Millisecond))
	}
}

// receivePass reads the mailbox from the front. It ends with neither result if it must start again.
func (w *Writer) receivePass(ctx context.Context, follow bool, some selection) (finished bool, err error) {
	box := mailbox.NewReader(w.client.pool, w.key)
	box.Fetched = some.fetched
	defer box.Close()
	if some.keep != nil {
		box.Filter = func(page *wire.Page) {
			for i := range page.Runs {
				page.Runs[i].Notes = slices.DeleteFunc(slices.Clone(page.Runs[i].Notes), func(n Note) bool { return !some.keep(&n) })
			}
		}
	}
	if len(w.client.net.Trusted) == 0 { // or it would stop for want of a policy
		if err := w.await(ctx, w.core.Writable); err != nil {
			return false, err
		}
		if err := w.learnEarlyPolicy(ctx); err != nil {
			return false, err
		}
	}
	operator := make(chan int, 1)
	var pass context.Context // which ends when the filter no longer holds
	if err := w.await(ctx, func() bool {
		if follow {
			w.urgePolicy()
		}
		ready := w.core.Writable() && w.mayReceive()
		if ready {
			if stated, final := w.leaving.stated, w.leaving.final; stated != nil {
				box.Filter = func(page *wire.Page) { w.dropWhatGoesBack(page, stated, final) }
			}
			pass = w.intake.currentPass()
			operator <- w.core.Operator()
		}
		return ready
	}); err != nil {
		return false, err
	}
	box.Operator = <-operator
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(pass, cancel)()

	pages := make(chan *arrivals)
	go func() {
		defer close(pages)
		err = w.fetch(ctx, pass, box, follow, pages)
	}()
	opener, silent := w.wallet.seals.knowing(w.wallet.copy().seen), new(silences)
	for a := range pages {
		err := w.open(ctx, a, opener, silent)
		if err == nil {
			err = w.shunReplacedKeys(ctx, a.opened, silent)
		}
		if err != nil {
			if pass.Err() != nil {
				err = nil
			}
			w.inLoop(w.restartIntake) // which lets these notes through again
			cancel()
			for range pages { // until the fetch has let go of the mailbox
			}
			return false, err
		}
		w.intake.push(pass, a)
		w.retryPostponedLater()
		w.post(nil)
	}
	if err == nil {
		w.intake.hurry()
		err = w.await(ctx, w.drained)
	}
	if err == nil {
		_, err = w.intake.unbooked()
	}
	if pass.Err() != nil {
		return false, nil
	}
	return err == nil, err
}

// drained reports whether every note taken in so far is committed. If there were none,
// only a claim can show that the writer's state is the chain's.
func (w *Writer) drained() bool {
	waiting, _ := w.intake.unbooked()
	now := w.core.Now
	w.urgePolicy()
	due := waiting || w.mustWrite(now) || w.untilRelease(now) <= 0 || w.duties.returns.makesUp(now) || w.movesOn(now)
	return !due && !w.anyPending((*pending).receives) && w.confirmed()
}

// receives reports whether the transition does any of what Receive waits for.
func (p *pending) receives() bool {
	return len(p.Received)+len(p.Relayed) > 0 || p.statesPolicy || p.moves
}

// fetch keeps one page ahead of the one being opened.
func (w *Writer) fetch(ctx, pass context.Context, box *mailbox.Reader, follow bool, pages chan<- *arrivals) error {
	for {
		floor := w.intake.awaitRoom(ctx)
		began := time.Now()
		page, err := box.Next(ctx, follow, floor)
		if err != nil {
			return err
		}
		a := w.intake.sift(pass, page)
		if w.isTeller() {
			w.post(nil) // so that it beats if these notes take long to open
		}
		if err := w.meetSenders(ctx, a); err != nil {
			w.inLoop(w.restartIntake) // which lets these notes through again
			return err
		}
		if len(a.sealed) > 0 {
			box.Found()
		}
		a.last, a.whole = !box.Behind, box.Whole
		pages <- a
		if w.options.Draining != nil {
			w.options.Draining(box.Progress(page))
		}
		if !page.More && !follow {
			return nil
		}
		if follow && !box.Behind && box.Whole {
			pause.For(ctx, w.pollEvery()-time.Since(began))
		}
	}
}

// open fills in a.opened for notes that are yet to be judged.
func (w *Writer) open(ctx context.Context, a *arrivals, opener *noteOpener, silent *silences) error {
	w.unseal(a, opener)
	if err := checkNoAdvice(a.opened, w.client.lacksTellers); err != nil && w.account.Load() == nil {
		return err
	}
	w.meetBanks(ctx, a.opened, silent)
	if slices.ContainsFunc(a.opened, w.fromStranger) {
		if err := w.learnEarlyPolicy(ctx); err != nil {
			return err
		}
	}
	return w.interpret(ctx, a)
}

func (w *Writer) unseal(a *arrivals, opener *noteOpener) {
	if w.options.Opaque {
		a.opened = make([]Incoming, len(a.sealed))
		for i, note := range a.sealed {
			a.opened[i] = Incoming{ID: note.ID, Stamp: note.Stamp, Memo: note.Sealed}
		}
	} else {
		a.opened = openAll(opener, a.sealed)
	}
}

// interpret finds out what the unsealed notes give back, and adds the application's decisions.
func (w *Writer) interpret(ctx context.Context, a *arrivals) error {
	if err := w.lookUpReturned(ctx, a.opened); err != nil {
		return err
	}
	for i := range a.opened {
		note := &a.opened[i]
		if !w.options.Opaque {
			if err := w.complete(a.sealed[i], note); err != nil {
				return err
			}
		}
		if w.options.Accept != nil && note.Discarded == "" && !note.postponed {
			w.decide(note)
		}
		if w.options.Opaque {
			note.Memo = nil
		}
	}
	a.sealed = nil
	return nil
}

// complete adds to a note what only the writer's records tell of it.
func (w *Writer) complete(sealed *Note, note *Incoming) error {
	note.held = len(sealed.Sealed)
	if err := w.openEarlier(note.opened); err != nil {
		return err
	}
	switch {
	case note.opened.Bounce == nil:
	case note.opened.Plain != nil:
		note.describeBouncedPlain(note.opened.Plain)
	default:
		w.openBounce(note)
	}
	return nil
}
