package partition

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/stack"
)

// pollEvery spaces out the polls of a desk's mailbox, so that pages fill.
const pollEvery = 30 * time.Millisecond

// postponeFor is how long a note that cannot be judged yet waits for its next try, which reads the mailbox from the front.
const postponeFor = 10 * time.Second

// Receive consumes the notes that wait now, and returns once that is committed.
// If Follow is running, that pauses meanwhile. It returns ErrUnhandled if some must wait for the bookmark.
// If some must wait for an answer about their senders, it consumes the others and returns that outage.
// A wallet first opens its accounts, as Collect does.
func (w *Writer) Receive(ctx context.Context) error {
	w.openAccounts(ctx, wallets.Glance{Earlier: w.Client.Net.Trusted}) // it cannot tell what waits
	w.Client.AwaitOwnAnswers(ctx, w.Key.Address())
	defer w.emptyOwnAccount(ctx)
	err := w.turns.take(ctx, func() error { return w.receive(ctx, false) })
	if w.MayOrder() && !api.Passing(err) {
		head, _ := w.Book.Head()
		w.Wallet.ShowUse(ctx, err == nil && head.Number > 0) // a receive ends well only at the chain's own head
	}
	return err
}

// Follow consumes notes as they arrive, through any outage, until ctx ends or the writer stops.
// A desk takes new purchases ahead of a backlog, and of any note that it must ask the operators about.
// A second Follow of one writer returns ErrInvalid at once.
// Each of the side jobs runs in a goroutine of its own for as long.
func (w *Writer) Follow(ctx context.Context, sideJobs ...func(context.Context, *Writer)) error {
	ctx, cancel := context.WithCancel(ctx)
	var opening sync.WaitGroup
	defer opening.Wait()
	defer cancel()
	opening.Go(func() { w.keepAccountsOpen(ctx) })
	opening.Go(func() { w.showUseInTime(ctx) })
	for _, job := range sideJobs {
		opening.Go(func() { job(ctx, w) })
	}
	return w.turns.follow(ctx, func(ctx context.Context) error { return w.receive(ctx, true) })
}

// A selection is the notes to receive. The zero value is all of them.
type selection struct {
	keep    func(*format.Note) bool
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
		w.Post(w.Core.Claim)
	} else {
		var release func()
		ctx, release = w.whileRoom(ctx)
		defer release()
	}
	w.InLoop(w.RetryPostponed)
	for number, since := uint64(0), time.Now(); ; some.fetched = nil {
		finished, err := w.receivePass(ctx, follow, some)
		if finished {
			return nil
		}
		if errors.Is(err, mailbox.ErrBehind) { // for a whole timeout, so a claim must show whether the operators have lost transitions
			w.Post(w.Core.ClaimAgain)
		}
		if ended := cmp.Or(w.Err(), context.Cause(ctx)); ended != nil || err != nil && (!follow || !api.Passing(err)) {
			return cmp.Or(ended, err)
		}
		if head, _ := w.Book.Head(); head.Number > number {
			number, since = head.Number, time.Now()
		}
		stuck := time.Since(since)
		if !follow && stuck > w.Client.Pool.Timeout {
			return w.Client.Pool.Explain()
		}
		pause.For(ctx, min(stuck/4, 250*time.Millisecond))
	}
}

// receivePass reads the mailbox from the front. It ends with neither result if it must start again.
func (w *Writer) receivePass(ctx context.Context, follow bool, some selection) (finished bool, err error) {
	box := mailbox.NewReader(w.Client.Pool, w.Key)
	box.Fetched = some.fetched
	defer box.Close()
	if some.keep != nil {
		box.Filter = func(page *wire.Page) {
			for i := range page.Runs {
				page.Runs[i].Notes = slices.DeleteFunc(slices.Clone(page.Runs[i].Notes), func(n format.Note) bool { return !some.keep(&n) })
			}
		}
	}
	if len(w.Client.Net.Trusted) == 0 { // or it would stop for want of a policy
		if err := w.Await(ctx, w.Core.Writable); err != nil {
			return false, err
		}
		if err := w.learnEarlyPolicy(ctx); err != nil {
			return false, err
		}
	}
	operator := make(chan int, 1)
	var pass context.Context // which ends when the filter no longer holds
	if err := w.Await(ctx, func() bool {
		if follow {
			w.urgePolicy()
		}
		ready := w.Core.Writable() && w.mayReceive()
		if ready {
			if stated, final := w.Leaving.stated, w.Leaving.final; stated != nil {
				box.Filter = func(page *wire.Page) { w.dropWhatGoesBack(page, stated, final) }
			}
			pass = w.intake.CurrentPass()
			operator <- w.Core.Operator()
		}
		return ready
	}); err != nil {
		return false, err
	}
	box.Operator = <-operator
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(pass, cancel)()

	sealed, pages := make(chan *booking.Arrivals), make(chan *booking.Arrivals)
	order := w.keepOrder()
	go func() {
		defer close(sealed)
		err = w.fetch(ctx, pass, box, follow, order, sealed)
	}()
	go w.unsealEach(sealed, pages)
	if order != nil {
		pages = order.usher(pass, &w.intake, pages)
	}
	judges := &judges{w: w, pass: pass, stop: cancel}
	if follow && w.isShop() {
		pages = judges.admitPurchases(ctx, pages)
	}
	silent := new(remote.Silences)
	for a := range pages { // until the fetch has let go of the mailbox
		judges.admit(ctx, a, silent)
	}
	if judges.failed.Load() {
		return false, judges.err
	}
	if err == nil {
		w.intake.Hurry()
		err = w.Await(ctx, w.drained)
	}
	if err == nil {
		_, err = w.intake.Unbooked()
	}
	if pass.Err() != nil {
		return false, nil
	}
	return err == nil, err
}

// drained reports whether every note taken in so far is committed. If there were none,
// only a claim can show that the writer's state is the chain's.
func (w *Writer) drained() bool {
	waiting, _ := w.intake.Unbooked()
	now := w.Core.Now
	w.urgePolicy()
	due := waiting || w.mustWrite(now) || min(w.untilRelease(now), w.untilLists(now)) <= 0 ||
		w.duties.returns.makesUp(now) || w.Migrations.MovesOn(now)
	return !due && !w.anyPending(receives) && w.confirmed()
}

// receives reports whether the transition does any of what Receive waits for.
func receives(p *folder.Pending) bool {
	return len(p.Received)+len(p.Relayed) > 0 || p.StatesPolicy || p.Moves
}

// fetch keeps one page ahead of the one being opened.
func (w *Writer) fetch(
	ctx, pass context.Context, box *mailbox.Reader, follow bool, order *tellersOrder, pages chan<- *booking.Arrivals,
) error {
	var lane passingLane
	defer lane.close()
	for {
		floor := w.intake.AwaitRoom(ctx)
		began := time.Now()
		page, err := box.Next(ctx, follow, floor)
		if err != nil {
			return err
		}
		if follow {
			lane.steer(ctx, pass, w, box, page)
		}
		a := w.intake.Sift(pass, page)
		if w.IsTeller() {
			w.Post(nil) // so that it beats if these notes take long to open
		}
		if err := w.meetSenders(ctx, a); err != nil {
			w.InLoop(w.restartIntake) // which lets these notes through again
			return err
		}
		found := len(a.Sealed)
		if found > 0 {
			box.Found()
		}
		a.Last, a.Whole = !box.Behind, box.Whole
		// New orders wait for a teller's backlog, and new purchases for a shop's until they can pass it.
		a.Awaited = a.Last || w.IsTeller() || follow && w.isShop() && !lane.runs()
		a.Backlog, box.Leisurely = lane.runs() && !a.Last, lane.runs()
		if w.options.Draining != nil {
			w.options.Draining(box.Progress(page))
		}
		if order == nil {
			pages <- a
		} else if order.send(a, box, pages) {
			continue
		}
		if !page.More && !follow {
			return nil
		}
		if follow && !box.Behind && box.Whole {
			pause.For(ctx, PollEvery(w.IsTeller(), found, held(&w.intake), box.Gather())-time.Since(began))
		}
	}
}

// judges are the goroutines that put one pass's notes in the intake.
type judges struct {
	w    *Writer
	pass context.Context
	stop func() // ends the fetch

	failed atomic.Bool
	err    error // why, unless the pass had ended
}

// admit judges some notes, and queues them. The first failure ends the pass.
func (j *judges) admit(ctx context.Context, a *booking.Arrivals, silent *remote.Silences) {
	if j.failed.Load() {
		return
	}
	w := j.w
	if err := w.judge(ctx, a, silent); err == nil {
		w.intake.Push(j.pass, a)
		w.retryPostponedLater()
		w.Post(nil)
	} else if j.failed.CompareAndSwap(false, true) {
		if j.pass.Err() == nil {
			j.err = err
		}
		w.InLoop(w.restartIntake) // which lets these notes through again
		j.stop()
	}
}

// judge finds out all that a draft must know of some unsealed notes.
func (w *Writer) judge(ctx context.Context, a *booking.Arrivals, silent *remote.Silences) error {
	if err := wallets.CheckNoAdvice(w.Client, a.Opened); err != nil && w.Account() == nil {
		return err
	}
	w.meetBanks(ctx, a.Opened, silent)
	if slices.ContainsFunc(a.Opened, w.fromStranger) {
		if err := w.learnEarlyPolicy(ctx); err != nil {
			return err
		}
	}
	if err := w.interpret(ctx, a); err != nil {
		return err
	}
	return w.shunReplacedKeys(ctx, a.Opened, silent)
}

// unsealEach keeps the cores busy with the next page, while judging the last one waits for an operator.
func (w *Writer) unsealEach(sealed <-chan *booking.Arrivals, unsealed chan<- *booking.Arrivals) {
	stack.Reserve()
	defer close(unsealed)
	opener := w.Wallet.Seals.Knowing(w.Wallet.Copy().Seen)
	for a := range sealed {
		w.unseal(a, opener)
		unsealed <- a
	}
}

func (w *Writer) unseal(a *booking.Arrivals, opener *api.NoteOpener) {
	switch {
	case w.options.Opaque:
		a.Opened = make([]api.Incoming, len(a.Sealed))
		for i, note := range a.Sealed {
			a.Opened[i] = api.Incoming{ID: note.ID, Stamp: note.Stamp, Memo: note.Sealed}
		}
	case a.Awaited:
		a.Opened = api.OpenAwaited(opener, a.Sealed)
	default:
		a.Opened = api.OpenAll(opener, a.Sealed)
	}
}

// interpret finds out what the unsealed notes give back, and adds the application's decisions.
func (w *Writer) interpret(ctx context.Context, a *booking.Arrivals) error {
	if err := w.lookUpReturned(ctx, a.Opened); err != nil {
		return err
	}
	for i := range a.Opened {
		note := &a.Opened[i]
		if !w.options.Opaque {
			if err := w.complete(a.Sealed[i], note); err != nil {
				return err
			}
		}
		if w.options.Accept != nil && note.Discarded == "" && !api.BookingOf(note).Postponed {
			w.accepting.Lock()
			w.decide(note)
			w.accepting.Unlock()
		}
		if w.options.Opaque {
			note.Memo = nil
		}
	}
	a.Sealed = nil
	return nil
}

// complete adds to a note what only the writer's records tell of it.
func (w *Writer) complete(sealed *format.Note, note *api.Incoming) error {
	api.BookingOf(note).Held = len(sealed.Sealed)
	if err := w.Migrations.OpenNote(api.BookingOf(note).Opened); err != nil {
		return err
	}
	switch {
	case api.BookingOf(note).Opened.Bounce == nil:
	case api.BookingOf(note).Opened.Plain != nil:
		api.DescribeBouncedPlain(note, api.BookingOf(note).Opened.Plain)
	default:
		w.openBounce(note)
	}
	return nil
}
