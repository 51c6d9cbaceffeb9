package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
)

// An outbox's store has a letter for each idempotency key, and a list of those in doubt.
const (
	letterPrefix = "n"
	doubtPrefix  = "d"
	doubtEnd     = "e"
)

// An Outbox sends one key's direct notes, and stores each before its first try.
// It is safe for concurrent use.
type Outbox struct {
	client *Client
	key    Key
	state  statestore.Store
	busy   sync.Map // idempotency key to a channel that closes when its call ends
}

// A letter is a stored note, and what is known of it.
type letter struct {
	fingerprint Hash
	note        Note
	outcome     Outcome
	receipt     Receipt
	reason      string
}

func (l *letter) code(c *codec.Coder) {
	l.fingerprint.Code(c)
	l.note.Code(c)
	codec.Uint(c, &l.outcome)
	l.receipt.Code(c)
	c.Text(&l.reason, anyLength)
}

func (l *letter) result() Result {
	switch l.outcome {
	case Saved:
		return Result{Outcome: Saved, NoteID: l.note.ID, Receipt: l.receipt}
	case Refused:
		return refusedBefore(l.note.ID, l.reason)
	}
	return inDoubt(l.note.ID, errors.New("no receipt has come for it"))
}

// OpenOutbox opens key's outbox under the folder state, which keys, networks
// and writers may share. With "" it is in memory. While another process has
// it open, OpenOutbox waits up to the timeout, and then returns ErrLocked.
func (c *Client) OpenOutbox(ctx context.Context, key Key, state string) (*Outbox, error) {
	s, err := c.openStore(ctx, state, key, "outbox")
	if err != nil {
		return nil, err
	}
	return &Outbox{client: c, key: key, state: s}, nil
}

// Send sends a direct note. The same id, the idempotency key, always means the
// same note; "" draws a new id. The error is the Result's. Bad input is
// ErrInvalid or ErrKeyReused.
func (o *Outbox) Send(ctx context.Context, id string, p Payment) (Result, error) {
	if err := errors.Join(p.Check(), checkID(id)); err != nil {
		return refused(NoteID{}, err).pair()
	}
	if id == "" {
		id = rand.Text()
	}
	return o.alone(ctx, id, func(l *letter, err error) Result {
		fingerprint := p.fingerprint(o.client.net)
		switch {
		case errors.Is(err, ErrUnknownKey):
			return o.sendFirst(ctx, id, p, fingerprint)
		case err != nil:
			return inDoubt(NoteID{}, err)
		case l.fingerprint != fingerprint:
			return keyReused(id)
		}
		return o.sendAgain(ctx, id, l)
	}).pair()
}

// Retry repeats Send for a stored note.
func (o *Outbox) Retry(ctx context.Context, id string) (Result, error) {
	return o.alone(ctx, id, func(l *letter, err error) Result {
		if err != nil {
			return Result{Err: err}
		}
		return o.sendAgain(ctx, id, l)
	}).pair()
}

// alone runs do on id's letter while no other call can.
func (o *Outbox) alone(ctx context.Context, id string, do func(*letter, error) Result) Result {
	mine := make(chan struct{})
	for {
		theirs, taken := o.busy.LoadOrStore(id, mine)
		if !taken {
			break
		}
		select {
		case <-theirs.(chan struct{}):
		case <-ctx.Done():
			return inDoubt(NoteID{}, context.Cause(ctx))
		}
	}
	defer close(mine)
	defer o.busy.Delete(id)
	return do(o.load(id))
}

// sendFirst stores the note as in doubt, which records every attempt before it is made.
func (o *Outbox) sendFirst(ctx context.Context, id string, p Payment, fingerprint Hash) Result {
	note, err := p.seal(o.client.net, o.key, nil)
	l := &letter{fingerprint: fingerprint, note: note, outcome: InDoubt}
	if err == nil {
		err = o.store(id, l)
	}
	if err != nil {
		return inDoubt(note.ID, err)
	}
	return o.conclude(id, l, o.client.sendNotes(ctx, []Note{note}, false)[0])
}

func (o *Outbox) sendAgain(ctx context.Context, id string, l *letter) Result {
	if l.outcome == Refused || l.outcome == Saved && !o.client.via {
		return l.result()
	}
	result := o.client.sendNotes(ctx, []Note{l.note}, true)[0]
	if l.outcome == Saved && result.Outcome != Saved {
		return l.result()
	}
	return o.conclude(id, l, result)
}

func (o *Outbox) conclude(id string, l *letter, result Result) Result {
	if result.Outcome == l.outcome {
		return result
	}
	l.outcome, l.receipt, l.reason = result.Outcome, result.Receipt, result.reason()
	if err := o.store(id, l); err != nil && result.Outcome == Refused {
		return inDoubt(l.note.ID, err) // the key is still open, so a retry could send it
	}
	return result
}

func (o *Outbox) store(id string, l *letter) error {
	listing := statestore.Edit{Key: doubtPrefix + id}
	if l.outcome == InDoubt {
		listing.Value = []byte{1}
	}
	return o.state.Apply([]statestore.Edit{put(letterPrefix+id, l.code), listing})
}

func (o *Outbox) load(id string) (*letter, error) {
	l := new(letter)
	found, err := get(o.state, letterPrefix+id, l.code)
	if err == nil && !found {
		err = fmt.Errorf("%w: %.80q", ErrUnknownKey, id)
	}
	return l, err
}

// A Sent is a note in an Outbox.
type Sent struct {
	ID string // the idempotency key
	To Address
	Result
}

// Get returns what is known of the note sent under id, or ErrUnknownKey.
func (o *Outbox) Get(id string) (Sent, error) {
	l, err := o.load(id)
	if err != nil {
		return Sent{}, err
	}
	return Sent{id, l.note.To, l.result()}, nil
}

// InDoubt lists the notes that are in doubt.
func (o *Outbox) InDoubt() (list []Sent, err error) {
	for from := doubtPrefix; ; {
		key, listed, err := o.state.Next(from, doubtEnd)
		if err != nil || listed == nil {
			return list, err
		}
		sent, err := o.Get(key[len(doubtPrefix):])
		if err != nil {
			return list, err
		}
		list, from = append(list, sent), key+"\x00"
	}
}

// Close releases the outbox. Its calls must have returned.
func (o *Outbox) Close() error { return o.state.Close() }
