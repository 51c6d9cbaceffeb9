package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
)

// A wallet pays out of its account by an order to its home, which alone pays or refuses it. That needs no chain,
// so devices that share a key do not fence each other. source.go says which account an id pays from.

// orderLife is how long after a try its teller still pays it. It leaves room for a clock that is wrong.
const orderLife = 5 * time.Minute

// What a wallet's open payments may hold. Each counts for its memo and its goroutine.
const maxOrderingBytes, orderBytes = 256 << 20, 8 << 10

// ordering is the calls of a wallet that run outside the loop.
type ordering struct {
	life  context.Context // ends at a crash, and not when the writer is fenced
	crash context.CancelCauseFunc
	calls sync.WaitGroup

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
		return ErrClosed
	case o.bytes+bytes > maxOrderingBytes:
		return fmt.Errorf("%w: the wallet has too many payments open", ErrBusy)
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

func (o *ordering) close() {
	o.mu.Lock()
	o.closed = true
	o.mu.Unlock()
	o.calls.Wait()
	o.crash(ErrClosed)
}

// mayOrder reports whether the key may have an account at a teller, as far as the writer knows.
func (w *Writer) mayOrder() bool {
	if w.options.Opaque || w.options.Account != nil || w.account.Load() != nil || len(w.client.treasuries()) == 0 {
		return false
	}
	head, _ := w.book.head()
	return head.Account == Hash{}
}

// payAsWallet finds a payment's source, and pays from there.
func (w *Writer) payAsWallet(id string, p Payment, done func(Result)) {
	asked := time.Now()
	err := w.ordering.start(orderBytes+len(p.Memo), func(ctx context.Context) {
		terms := p.fingerprint(w.client.net)
		if earlier, ended := w.beginPrivate(id, terms); ended {
			done(earlier)
			return
		}
		source, err := w.sourceOf(ctx, id, &p, terms, asked)
		switch {
		case errors.Is(err, ErrKeyReused), errors.Is(err, ErrInvalid):
			done(refused(NoteID{}, err))
		case err != nil:
			done(w.neverLeft(id, terms, err))
		case source.Treasury == Hash{}:
			done(w.payFromOwn(ctx, id, &p))
		default:
			result, left := w.order(ctx, source, &p)
			if !left {
				result = w.neverLeft(id, terms, result.Err)
			}
			if result.Advice != nil {
				w.storePurse()
			}
			done(result)
			w.clearIfDue(ctx)
		}
	})
	if err != nil && id == "" {
		done(refused(NoteID{}, err))
	} else if err != nil {
		done(inDoubt(NoteID{}, idUnchecked(err)))
	}
}

// payFromOwn pays from the key's own balance, unless another device has bound the id to an account first.
func (w *Writer) payFromOwn(ctx context.Context, id string, p *Payment) Result {
	results := make(chan Result, 1)
	w.enqueue([]Outgoing{{ID: id, Payment: *p}}, func(r Result) { results <- r })
	result := <-results
	if bound, elsewhere := errors.AsType[boundError](result.Err); elsewhere && len(w.client.net.Tellers[bound.Treasury]) > 0 {
		if ordered, left := w.order(ctx, keyed.Source(bound), p); left {
			return ordered
		}
	}
	return result
}

// order has a teller pay. If no try can have left, the Result has only the cause.
func (w *Writer) order(ctx context.Context, source keyed.Source, p *Payment) (result Result, left bool) {
	c, self := w.client, w.key.Address()
	order := slip.Order{Ref: source.Ref, Payee: p.To, Asset: p.Asset, Amount: p.Amount}
	order.Enclosure, result.Err = w.wallet.seals.sealer.Enclose(order.Payment(self), p.Memo)
	if result.Err != nil {
		return result, false
	}
	reply := w.wallet.ask(ctx, &request{
		key: w.key, teller: c.homeOf(source.Treasury, self), kind: KindOrder, ref: order.Ref,
		slip: func() slip.Slip {
			try := order
			try.Deadline = till.Deadline(order.Ref, slip.At(c.now().Add(orderLife)))
			return &try
		},
		isDone: func(n *Incoming) bool { return n.Advice != nil && n.Advice.Answers(&order) },
	})
	switch id := noteIDOf(order.Ref); {
	case !reply.left:
		return Result{Err: reply.err}, false
	case reply.answer == nil:
		result = inDoubt(id, reply.err)
	default:
		result = verdictOf(order.Ref, reply.answer.Reason)
		result.Advice = reply.answer.Advice
	}
	result.Ref, result.Acked = order.Ref, reply.acked
	return result, true
}

// verdictOf returns the result of an order that its teller has refused for a reason, or else paid.
func verdictOf(ref Ref, reason Reason) Result {
	result := Result{Outcome: Saved, NoteID: noteIDOf(ref)}
	switch reason {
	case slip.None, slip.OrderPaid:
	case slip.LowBalance, slip.FromBank: // a bank orders only what its own balance lacks
		result = refused(NoteID{}, tellersRefusal{reason, ErrOverdraft})
	case slip.OtherTerms:
		result = refused(NoteID{}, tellersRefusal{reason, ErrKeyReused})
	case slip.Expired:
		result = refused(NoteID{}, fmt.Errorf("%w, or this machine's clock is over %v behind", reason, orderLife))
	default:
		result = refused(NoteID{}, reason)
	}
	result.Ref = ref
	return result
}

// A tellersRefusal is a Reason for which the library has an error of its own.
type tellersRefusal struct {
	Reason
	is error
}

func (r tellersRefusal) Unwrap() []error { return []error{r.Reason, r.is} }

// With PrivateIDs only this state can repeat an id. So it may refuse one of which nothing has left, if it remembers that.

type privateID struct {
	terms   Hash
	tries   uint64
	refusal string
}

func (p *privateID) code(c *codec.Coder) {
	p.terms.Code(c)
	codec.Uint(c, &p.tries)
	c.Text(&p.refusal, layout.AnyLength)
}

// changePrivate stores what change makes of an id's record. Without PrivateIDs it only reads that.
func (w *Writer) changePrivate(id string, change func(*privateID)) (record privateID, err error) {
	w.ordering.mu.Lock()
	defer w.ordering.mu.Unlock()
	if err := context.Cause(w.ordering.life); err != nil {
		return record, err
	}
	if _, err := layout.Get(w.book.store, layout.PrivatePrefix+id, record.code); err != nil || !w.options.PrivateIDs {
		return record, err
	}
	change(&record)
	return record, w.book.write(layout.Put(layout.PrivatePrefix+id, record.code))
}

// beginPrivate counts a try of a private id, and returns its result if it must not be made.
func (w *Writer) beginPrivate(id string, terms Hash) (_ Result, ended bool) {
	if id == "" {
		return Result{}, false
	}
	record, err := w.changePrivate(id, func(r *privateID) { r.tries++ })
	switch {
	case err != nil:
		return inDoubt(NoteID{}, err), true
	case record.refusal == "":
		return Result{}, false
	case record.terms != terms:
		return keyReused(id), true
	}
	return refusedBefore(NoteID{}, record.refusal), true
}

// neverLeft returns the result of a try that has sent no order.
func (w *Writer) neverLeft(id string, terms Hash, cause error) Result {
	if id == "" {
		return refused(NoteID{}, cause)
	}
	if known, err := w.knows(id); w.options.PrivateIDs && !known && err == nil {
		record, err := w.changePrivate(id, func(r *privateID) {
			if r.tries == 1 {
				r.terms, r.refusal = terms, cause.Error()
			}
		})
		if err == nil && record.refusal != "" {
			return refused(NoteID{}, cause)
		}
	}
	return inDoubt(NoteID{}, idUnchecked(cause))
}
