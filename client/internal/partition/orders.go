package partition

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/stack"
)

// Tellers hand a recovered wallet's accounts to its new key. Its own balance and its messages stay with its first key's
// chain, since only that has the wallet's address.

// payByFirstKey makes such a payment. They are rare, so they take turns, and each opens a writer of its own.
func (w *Writer) payByFirstKey(ctx context.Context, id string, p api.Payment) api.Result {
	w.firstKey.Lock()
	defer w.firstKey.Unlock()
	first, err := OpenWriter(ctx, w.Opener, w.Key.First(), WriterOptions{State: w.options.State})
	if err != nil {
		return api.DoubtError(format.NoteID{}, err)
	}
	defer func() { _ = first.Close() }() // what matters was synced before Pay returned
	p.From = api.OwnBalance
	result, _ := first.Pay(ctx, id, p)
	return result
}

// What a wallet's open payments may hold. Each counts for its memo and its goroutine.
const maxOrderingBytes, orderBytes = 256 << 20, 8 << 10

// ordersAtOnce leaves a few of the operator's places for the wallet's other calls and devices.
const ordersAtOnce = wire.MaxAwaiting * 7 / 8

var errTooManyOpen = fmt.Errorf("%w: the wallet has too many payments open", link.ErrBusy)

// ordering is the calls of a wallet that run outside the loop.
type ordering struct {
	life  context.Context // ends at a crash, and not when the writer is fenced
	crash context.CancelCauseFunc
	calls sync.WaitGroup

	places *semaphore.Weighted // for the orders that are under way

	mu     sync.Mutex
	bytes  int
	closed bool
}

// start runs a call that holds so many bytes, or returns why not.
func (o *ordering) start(bytes int, call func(context.Context)) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed:
		return link.ErrClosed
	case o.bytes+bytes > maxOrderingBytes:
		return errTooManyOpen
	}
	o.bytes += bytes
	o.calls.Go(func() {
		call(o.life)
		o.mu.Lock()
		defer o.mu.Unlock()
		o.bytes -= bytes
	})
	return nil
}

// takePlace waits its turn. It gives up while there is still time for a verdict, so that a burst ends busy, and not in doubt.
func (o *ordering) takePlace(ctx context.Context, timeout time.Duration) error {
	if o.places.TryAcquire(1) {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, max(timeout/2, timeout-2*wire.AwaitFor), errTooManyOpen)
	defer cancel()
	if o.places.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (o *ordering) close() {
	o.mu.Lock()
	o.closed = true
	o.mu.Unlock()
	o.calls.Wait()
	o.crash(link.ErrClosed)
}

// MayOrder reports whether the key may have an account at a teller, as far as the writer knows.
func (w *Writer) MayOrder() bool {
	if w.options.Opaque || w.options.Account != nil || w.Account() != nil || len(w.Client.Treasuries()) == 0 {
		return false
	}
	head, _ := w.Book.Head()
	return head.Account == format.Hash{}
}

// payAsWallet finds a payment's source, and pays from there.
func (w *Writer) payAsWallet(id string, p api.Payment, done func(api.Result)) {
	asked := time.Now()
	w.Client.Pool.WillPay()
	err := w.ordering.start(orderBytes+len(p.Memo), func(ctx context.Context) {
		terms := api.Fingerprint(&p, w.Client.Net)
		closes, err := w.Migrations.RefusedAlone(id)
		if err != nil {
			done(api.DoubtError(format.NoteID{}, err))
			return
		}
		var source keyed.Source
		err = w.restoreSource(ctx, id, &p, asked)
		if err == nil {
			source, err = w.SourceOf(ctx, id, &p, terms, asked)
		}
		switch {
		case errors.Is(err, writer.ErrKeyReused), errors.Is(err, api.ErrInvalid):
			done(api.RefusalError(format.NoteID{}, err))
		case err != nil:
			done(NotOrdered(id, err))
		case source.Treasury == format.Hash{} && closes:
			done(w.CloseID(ctx, id, terms, errRefusedAlone))
		case source.Treasury == format.Hash{}:
			done(w.payFromOwn(ctx, id, &p))
		default:
			result, left := w.order(ctx, source, &p, closes)
			if !left {
				result = NotOrdered(id, result.Err)
			}
			if result.Advice != nil {
				w.StorePurse()
			}
			done(result)
			w.ClearIfDue(ctx)
		}
	})
	if err != nil && id == "" {
		done(api.RefusalError(format.NoteID{}, err))
	} else if err != nil {
		done(api.DoubtError(format.NoteID{}, remote.IDUnchecked(err)))
	}
}

// payFromOwn pays from the key's own balance, unless another device has bound the id to an account first.
func (w *Writer) payFromOwn(ctx context.Context, id string, p *api.Payment) api.Result {
	if w.Key.IsRecoveredWallet() {
		return w.payByFirstKey(ctx, id, *p)
	}
	results := make(chan api.Result, 1)
	w.Enqueue([]api.Outgoing{{ID: id, Payment: *p}}, func(r api.Result) { results <- r })
	result := <-results
	if bound, elsewhere := errors.AsType[boundError](result.Err); elsewhere && len(w.Client.Net.Tellers[bound.Treasury]) > 0 {
		if ordered, left := w.order(ctx, keyed.Source(bound), p, false); left {
			return ordered
		}
	}
	return w.namingOwn(result)
}

// namingOwn has a lone key's overdraft say that it is of its own balance. A desk has no other source.
func (w *Writer) namingOwn(result api.Result) api.Result {
	if w.Account() != nil {
		return result
	}
	return api.NamingSource(result, format.Hash{})
}

// order has a teller pay. If no try can have left, the Result has only the cause.
// One that closes has long expired, so it only fetches the id's first verdict, or has the id refused.
func (w *Writer) order(
	ctx context.Context, source keyed.Source, p *api.Payment, closes bool,
) (result api.Result, left bool) {
	c := w.Client
	stack.Reserve()
	order, err := w.Wallet.NewOrder(source.Ref, p)
	if err != nil {
		return api.Result{Err: err}, false
	}
	try := func() slip.Slip {
		try := order
		if !closes {
			try.Deadline = till.Deadline(order.Ref, slip.At(c.Now().Add(tracing.OrderLife)))
		}
		return &try
	}
	return w.AskVerdict(ctx, source, try, func(a *slip.Advice) bool { return a.Answers(&order) })
}

// AskVerdict sends the tries of an order or a deal, until an advice answers it.
func (w *Writer) AskVerdict(ctx context.Context, source keyed.Source, try func() slip.Slip, answers func(*slip.Advice) bool) (result api.Result, left bool) {
	c := w.Client
	until := time.Now().Add(c.Pool.Timeout)
	ctx, cancel := context.WithDeadlineCause(ctx, until.Add(pool.Grace), link.ErrTimeout)
	defer cancel()
	if err := w.ordering.takePlace(ctx, c.Pool.Timeout); err != nil {
		return api.Result{Err: err}, false
	}
	defer w.ordering.places.Release(1)
	began := time.Now()
	reply := w.Wallet.Ask(ctx, &wallets.Request{
		Key: w.Key, Teller: c.HomeOf(source.Treasury, w.Key.Wallet()), Kind: api.KindOrder, Ref: source.Ref, Until: until,
		Slip: try, IsDone: func(n *api.Incoming) bool { return n.Advice != nil && answers(n.Advice) },
	})
	switch id := api.NoteIDOf(source.Ref); {
	case !reply.Left:
		return api.Result{Err: reply.Err}, false
	case reply.Answer == nil:
		result = api.DoubtError(id, reply.Err)
	default:
		result = w.verdictIn(ctx, reply.Answer, slip.At(c.Now().Add(-time.Since(began)))) // whoever was served knows the time
	}
	result.Ref, result.Acked = source.Ref, reply.Acked
	return api.NamingSource(result, source.Treasury), true
}

// verdictIn returns the result that an advice gives. It asks about a recovery only if the verdict is from before this try began.
func (w *Writer) verdictIn(ctx context.Context, answer *api.Incoming, began slip.Time) api.Result {
	advice, decided := answer.Advice, slip.At(answer.ID.Time())
	if advice.Repeat {
		decided = advice.First
	}
	result := tracing.VerdictOf(advice.Ref, advice.Reason)
	if decided < began && result.Outcome == api.Saved {
		recovered, err := w.Client.LastRecovery(ctx, w.Key.Address())
		if err != nil {
			return api.DoubtError(result.NoteID, err)
		}
		result.BeforeRecovery = money.MayBeLost(decided, recovered)
	}
	result.Advice = advice
	return result
}

var errRefusedAlone = errors.New("an earlier release refused it in this state folder")

// NotOrdered returns the result of a try that has sent no order. Only a teller's verdict can refuse an id.
func NotOrdered(id string, cause error) api.Result {
	if id == "" {
		return api.RefusalError(format.NoteID{}, cause)
	}
	return api.DoubtError(format.NoteID{}, remote.IDUnchecked(api.NotOrderedError{Cause: cause}))
}

// StartOrder runs a call with no memo among the wallet's open orders, or returns why not.
func (w *Writer) StartOrder(call func(context.Context)) error {
	return w.ordering.start(orderBytes, call)
}
