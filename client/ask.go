package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// Whoever asks a teller sends it a direct note, and waits for the output that answers it. That is two calls, which leave together.

// A Posted is a direct note that the library has sent to a teller by itself, and how that write ended.
type Posted struct {
	From, To Address
	Kind     Kind
	Began    time.Time
	Result
}

// A request is what a key sends to a teller.
type request struct {
	key    Key
	teller Address
	kind   Kind
	ref    Ref
	slip   func() slip.Slip     // for each try
	isDone func(*Incoming) bool // reports the answer, among the teller's notes with this ref
	seals  *noteOpener          // the key's writer's, if it has one
	spare  *Key                 // that gets the answer in its place
}

func (c *Client) sealsOf(r *request) *noteOpener {
	if r.seals == nil {
		return lazyOpener(c.net, r.key)
	}
	return r.seals
}

// postRequest sends one try, and calls done once.
func (c *Client) postRequest(r *request, done func(NoteID, pool.Verdict)) (abort func(error)) {
	began, notes := time.Now(), []Note{format.NewNote(r.teller, c.now(), nil)}
	if err := c.sealsOf(r).sealer.Direct(&notes[0], r.slip()); err != nil {
		done(NoteID{}, pool.Verdict{Err: err})
		return func(error) {}
	}
	return c.pool.Post(notes, false, func(_ int, v pool.Verdict) {
		if c.onPosted != nil {
			result := resultOfPost(notes[0].ID, v)
			result.Ref = r.ref
			c.onPosted(Posted{r.key.Address(), r.teller, r.kind, began, result})
		}
		done(notes[0].ID, v)
	})
}

// A reply is how a request ended.
type reply struct {
	answer *Incoming // or else err says why there is none
	err    error
	acked  time.Time // when a try was first known to be saved
	left   bool      // some try may have been
}

// A petition is a request under way.
type petition struct {
	*request
	client  *Client
	mailbox Key // that gets the answer
	opener  *noteOpener
	end     context.CancelFunc
	trying  sync.WaitGroup

	mu sync.Mutex
	reply
	saved  NoteID // the last try that was
	aborts []func(error)
}

// ask sends a request, and waits for its answer until the timeout.
func (c *Client) ask(ctx context.Context, r *request) reply {
	waiting, end := context.WithTimeout(ctx, c.pool.Timeout)
	defer end()
	p := &petition{request: r, client: c, opener: c.sealsOf(r), end: end}
	p.mailbox = *cmp.Or(r.spare, &r.key)
	if r.spare != nil {
		p.opener = lazyOpener(c.net, *r.spare)
	}
	p.try()
	err := p.await(waiting)
	if p.result().answer == nil { // so it matters whether any try has left
		defer context.AfterFunc(ctx, func() {
			for _, abort := range p.aborts {
				abort(context.Cause(ctx))
			}
		})()
		p.trying.Wait()
	}
	result := p.result()
	if result.answer != nil {
		if r.kind != KindOrder || result.answer.Advice != nil { // or it is in no mailbox of the key's
			c.answers.Add(r.key.Address(), result.answer.ID)
		}
		result.err = nil
	} else {
		result.err = cmp.Or(result.err, context.Cause(ctx), err, errTellerSilent(r.teller))
	}
	return result
}

func errTellerSilent(teller Address) error {
	return fmt.Errorf("%w: %w (%v)", link.ErrTimeout, ErrTellerSilent, teller)
}

func (p *petition) result() reply {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.reply
}

func (p *petition) try() {
	p.trying.Add(1)
	p.aborts = append(p.aborts, p.client.postRequest(p.request, func(id NoteID, v pool.Verdict) {
		defer p.trying.Done()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.err, p.left = v.Err, p.left || v.Err == nil || v.Doubt
		if v.Err == nil {
			p.saved, p.acked = id, cmp.Or(p.acked, time.Now())
		} else if !p.left {
			p.end()
		}
	}))
}

// await returns once there is an answer, the time is up, or no operator will wait for it. No try begins after that.
func (p *petition) await(ctx context.Context) error {
	call := link.Call{Body: &wire.Await{Mailbox: p.mailbox.Address(), Ticket: seal.Ticket(p.client.net, p.mailbox.Address(), p.ref)}}
	var chasing sync.WaitGroup
	defer chasing.Wait()
	defer p.end()
	for first := true; ; first = false {
		page, _, err := link.Do[*wire.Page](ctx, p.client.pool, call, nil)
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
func (p *petition) chase(ctx context.Context) {
	for more := true; more; more = pause.For(ctx, wire.AwaitFor) {
		p.mu.Lock()
		saved := p.saved
		p.mu.Unlock()
		if saved == (NoteID{}) {
			continue
		}
		if consumed, _ := p.client.Consumed(ctx, p.teller, saved); !consumed { // an outage is for the wait to report
			continue
		}
		read, known := 0, p.client.mishapsOf(ctx, p.teller, p.key.Address())
		_, err := p.client.skim(ctx, p.mailbox, skimBytes, func(page *wire.Page) {
			read += mailbox.SizeOf(page)
			p.take(page, known.recovered)
		})
		if len(p.aborts) > 1 && p.spare == nil && (read >= crowdedBytes || known.heldBack) && ctx.Err() == nil {
			p.askAtSpare(ctx)
		}
		if err == nil && ctx.Err() == nil {
			p.try()
		}
	}
}

// take ends the request if its answer is on a page, and reports whether it is. A verdict from before a recovery is none.
func (p *petition) take(page *wire.Page, recovered slip.Time) bool {
	ticket := seal.Ticket(p.client.net, p.mailbox.Address(), p.ref)
	notes := notesOf(page, func(n *Note) bool { return n.Bears(ticket) && n.Stamp.Partition == p.teller })
	for _, note := range openAll(p.opener, notes) {
		mayBeLost := p.kind == KindOrder && p.spare == nil && money.MayBeLost(slip.At(note.ID.Time()), recovered)
		if note.Ref == p.ref && !mayBeLost && p.isDone(&note) {
			p.conclude(&note)
			return true
		}
	}
	return false
}

func (p *petition) conclude(answer *Incoming) {
	p.mu.Lock()
	p.answer, p.acked, p.left = answer, cmp.Or(p.acked, time.Now()), true
	p.mu.Unlock()
	p.end()
}

// notesOf returns the wanted notes of a page.
func notesOf(page *wire.Page, wanted func(*Note) bool) (notes []*Note) {
	for i := range page.Runs {
		for j := range page.Runs[i].Notes {
			if note := &page.Runs[i].Notes[j]; wanted(note) {
				notes = append(notes, note)
			}
		}
	}
	return notes
}

// awaitOwnAnswers returns once a fetch will find the answers that this client has just had for a key, so that it reads its own writes.
func (c *Client) awaitOwnAnswers(ctx context.Context, to Address) {
	list := c.answers.Of(to)
	for _, a := range list {
		for wait := time.Millisecond; time.Since(a.At) < wire.DoubtAfter; wait *= 2 {
			if fate, err := c.search(ctx, to, a.ID, payer{}); fate != Unknown || err != nil || !pause.For(ctx, wait) {
				break // the fetch will meet an error too
			}
		}
	}
	c.answers.Forget(list...)
}
