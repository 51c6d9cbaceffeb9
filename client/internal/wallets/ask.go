package wallets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// A Request is what a key sends to a teller.
type Request struct {
	Key    format.Key
	Teller format.Address
	Kind   api.Kind
	Ref    slip.Ref
	Slip   func() slip.Slip         // for each try
	IsDone func(*api.Incoming) bool // reports the answer, among the teller's notes with this ref
	Until  time.Time                // when to stop waiting, if that is before the timeout
	seals  *api.NoteOpener          // the key's writer's, if it has one
}

func sealsOf(c *remote.Conn, r *Request) *api.NoteOpener {
	if r.seals == nil {
		return api.LazyOpener(c.Net, r.Key)
	}
	return r.seals
}

// PostRequest sends one try, and calls done once.
func PostRequest(c *remote.Conn, r *Request, done func(format.NoteID, pool.Verdict)) (abort func(error)) {
	guessed := !c.KnowsTime()
	began, notes := time.Now(), []format.Note{format.NewNote(r.Teller, c.Now(), nil)}
	if err := sealsOf(c, r).Sealer.Direct(&notes[0], r.Slip()); err != nil {
		done(format.NoteID{}, pool.Verdict{Err: err})
		return func(error) {}
	}
	report := func(_ int, v pool.Verdict) {
		if c.OnPosted != nil {
			result := remote.ResultOfPost(notes[0].ID, v)
			result.Ref = r.Ref
			c.OnPosted(api.Posted{From: r.Key.Address(), To: r.Teller, Kind: r.Kind, Began: began, Result: result})
		}
		done(notes[0].ID, v)
	}
	if r.Kind == api.KindOrder { // only an order has a deadline, and a freeze or a cancel has room of its own
		return c.Pool.PostOrder(notes, guessed, report)
	}
	return c.Pool.Post(notes, false, report)
}

// A reply is how a request ended.
type reply struct {
	Answer *api.Incoming // or else err says why there is none
	Err    error
	Acked  time.Time // when a try was first known to be saved
	Left   bool      // some try may have been
}

// A tellerRequest is a Request that is under way.
type tellerRequest struct {
	*Request
	client *remote.Conn
	opener *api.NoteOpener
	end    context.CancelFunc
	trying sync.WaitGroup
	full   atomic.Bool // the teller's notes wait for room in the key's mailbox

	mu sync.Mutex
	reply
	saved  format.NoteID // the last try that was
	aborts []func(error)

	unheeded slip.Reason // why the teller does not take this key's word
}

// Ask sends a request, and waits for its answer until the timeout.
// A client that has heard no node dates an order by its own clock. If that is wrong, it asks again by the network's.
func Ask(ctx context.Context, c *remote.Conn, r *Request) reply {
	first := ask(ctx, c, r)
	if !isWrongTime(first.Err) {
		return first
	}
	first.Err = c.AwaitTime(ctx)
	if first.Err != nil {
		return first
	}
	second := ask(ctx, c, r)
	second.Left = second.Left || first.Left
	return second
}

func isWrongTime(err error) bool {
	problem, declined := errors.AsType[*wire.Problem](err)
	return declined && problem.Reason == wire.WrongTime
}

func ask(ctx context.Context, c *remote.Conn, r *Request) reply {
	waiting, end := context.WithDeadline(ctx, cmp.Or(r.Until, time.Now().Add(c.Pool.Timeout)))
	defer end()
	p := &tellerRequest{Request: r, client: c, opener: sealsOf(c, r), end: end}
	p.try()
	err := p.await(waiting)
	if p.result().Answer == nil { // so it matters whether any try has left
		defer context.AfterFunc(ctx, func() {
			for _, abort := range p.aborts {
				abort(context.Cause(ctx))
			}
		})()
		p.trying.Wait()
	}
	result := p.result()
	if result.Answer != nil {
		c.Answers.Add(r.Key.Address(), result.Answer.ID)
		result.Err = nil
	} else {
		result.Err = cmp.Or(result.Err, context.Cause(ctx), err, ErrTellerSilent(r.Teller))
		if p.full.Load() {
			result.Err = fmt.Errorf("%w: %w", result.Err, api.ErrNoRoomForAnswer)
		}
	}
	return result
}

func ErrTellerSilent(teller format.Address) error {
	return fmt.Errorf("%w: %w (%v)", link.ErrTimeout, api.ErrTellerSilent, teller)
}

func (p *tellerRequest) result() reply {
	p.mu.Lock()
	defer p.mu.Unlock()
	result := p.reply
	if p.unheeded != slip.None {
		result.Err = p.unheeded
	}
	return result
}

func (p *tellerRequest) try() {
	p.trying.Add(1)
	p.aborts = append(p.aborts, PostRequest(p.client, p.Request, func(id format.NoteID, v pool.Verdict) {
		defer p.trying.Done()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.Err, p.Left = v.Err, p.Left || v.Err == nil || v.Doubt
		if v.Err == nil {
			p.saved, p.Acked = id, cmp.Or(p.Acked, time.Now())
		} else if !p.Left || isWrongTime(v.Err) || p.Acked.IsZero() && errors.Is(v.Err, link.ErrBusy) {
			p.end()
		}
	}))
}

// await returns once there is an answer, the time is up, or no operator will wait for it. No try begins after that.
func (p *tellerRequest) await(ctx context.Context) error {
	began, ticket := time.Now(), seal.Ticket(p.client.Net, p.Key.Address(), p.Ref)
	var chasing sync.WaitGroup
	defer chasing.Wait()
	defer p.end()
	for first := true; ; first = false {
		call := &wire.Await{Mailbox: p.Key.Address(), Ticket: ticket, Waited: wire.ToMillis(time.Since(began))}
		page, _, err := link.Do[*wire.Page](ctx, p.client.Pool, link.Call{Body: call}, nil)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // the caller knows why it ended
		case err != nil:
			return err
		case p.take(page, 0):
			return nil
		case first:
			chasing.Go(func() { p.chase(ctx) })
		}
		if len(page.Runs) > 0 { // another's note has the ticket
			pause.For(ctx, wire.AwaitFor/4)
		}
	}
}

// chase looks for an answer that is late although the teller has consumed the request. The operator that was asked may have
// missed it. If it is not in the mailbox either, another device may have consumed it, so the teller is asked again.
// That waits for a second look, since the answer may be on its way.
// Each look passes a barrier of the teller's chain, so they grow rare, or the wallets that wait for a late teller would make it later.
func (p *tellerRequest) chase(ctx context.Context) {
	began, missed := time.Now(), format.NoteID{}
	for more := true; more; more = pause.For(ctx, max(wire.AwaitFor, time.Since(began)/2)) {
		p.mu.Lock()
		saved := p.saved
		p.mu.Unlock()
		if saved == (format.NoteID{}) {
			continue
		}
		if consumed, _ := p.client.Consumed(ctx, p.Teller, saved); !consumed { // an outage is for the wait to report
			continue
		}
		known := MishapsOf(ctx, p.client, p.Teller, p.Key.Address())
		_, err := Skim(ctx, p.client, p.Key, SkimBytes, func(page *wire.Page) { p.take(page, known.Recovered) })
		if err == nil {
			p.full.Store(known.HeldBack)
		}
		if err == nil && ctx.Err() == nil && missed == saved {
			p.try()
		}
		missed = saved
	}
}

// take ends the request if its answer is on a page, and reports whether it is. A verdict from before a recovery is none.
func (p *tellerRequest) take(page *wire.Page, recovered slip.Time) bool {
	ticket := seal.Ticket(p.client.Net, p.Key.Address(), p.Ref)
	notes := NotesOf(page, func(n *format.Note) bool { return n.Bears(ticket) && n.Stamp.Partition == p.Teller })
	var unheeded slip.Reason
	for _, note := range api.OpenAll(p.opener, notes) {
		mayBeLost := p.Kind == api.KindOrder && money.MayBeLost(slip.At(note.ID.Time()), recovered)
		if note.Ref == p.Ref && !mayBeLost && p.IsDone(&note) {
			p.conclude(&note)
			return true
		}
		if note.Ref == p.Ref && IsNotHeeded(&note, p.Kind) {
			unheeded = note.Reason
		}
	}
	if unheeded != slip.None {
		p.mu.Lock()
		p.unheeded, p.Left = unheeded, true
		p.mu.Unlock()
		p.end()
	}
	return unheeded != slip.None
}

// IsNotHeeded reports a teller's word that this key does not act for its wallet. One that lacks the wallet's words may
// take them later, and every try of an order has one Ref, so there that word may be an old one.
func IsNotHeeded(n *api.Incoming, asked api.Kind) bool {
	lasts := n.Reason == slip.ReplacedKey || n.Reason == slip.OtherWords
	return n.Kind == api.KindDenial && (lasts || n.Reason == slip.NoWords && asked != api.KindOrder)
}

func (p *tellerRequest) conclude(answer *api.Incoming) {
	p.mu.Lock()
	p.Answer, p.Acked, p.Left = answer, cmp.Or(p.Acked, time.Now()), true
	p.mu.Unlock()
	p.end()
}

// NotesOf returns the wanted notes of a page.
func NotesOf(page *wire.Page, wanted func(*format.Note) bool) (notes []*format.Note) {
	for i := range page.Runs {
		for j := range page.Runs[i].Notes {
			if note := &page.Runs[i].Notes[j]; wanted(note) {
				notes = append(notes, note)
			}
		}
	}
	return notes
}
