package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
)

// An Outbox sends one key's direct notes, and stores each before its first try.
// It is safe for concurrent use.
type Outbox struct {
	client *Client
	key    Key
	folder string
	state  statestore.Store
	busy   sync.Map // idempotency key to a channel that closes when its call ends

	spellings spellings
}

// A letter is a stored note, and what is known of it.
type letter struct {
	fingerprint Hash
	note        Note
	outcome     Outcome
	receipt     Receipt
	reason      string
	unrecorded  *Payment // while it is set, the note has not left, and another folder's may take its place
	repeated    *Payment // as the caller gave it again, which Retry does not; it is not stored
}

func (l *letter) code(c *codec.Coder) {
	l.fingerprint.Code(c)
	l.note.Code(c)
	codec.Uint(c, &l.outcome)
	l.receipt.Code(c)
	c.Text(&l.reason, layout.AnyLength)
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
	spelt, err := loadSpellings(s, layout.LetterPrefix, isSentLetter)
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return &Outbox{client: c, key: key, folder: state, state: s, spellings: spelt}, nil
}

// Send sends a direct note. The same id, the idempotency key, means the same note in any state folder.
// A note is Refused only if no folder can ever send it: the operators hold the refusal of its id, or id is "".
// Otherwise a failure is InDoubt. The error is the Result's. Bad input is ErrInvalid or ErrKeyReused, as for an id that Writer.Pay has used.
// A desk's key sends an amount only under an id from NewID, since all others are kept for its payments.
func (o *Outbox) Send(ctx context.Context, id string, p Payment) (Result, error) {
	if id == "" {
		sent, err := o.SendNew(ctx, p)
		return sent.Result, err
	}
	return o.send(ctx, cmp.Or(o.spellings[id], id), p, false)
}

// SendNew is Send under an id that it draws. Nobody else has that yet, so the note can be Refused in an outage.
// It then returns another id, which every state folder refuses.
func (o *Outbox) SendNew(ctx context.Context, p Payment) (sent Sent, err error) {
	sent = Sent{ID: o.NewID(p), To: p.To}
	sent.Result, err = o.send(ctx, sent.ID, p, true)
	if sent.Outcome == Refused {
		sent.ID = keyed.DrawVoidID()
	}
	return sent, err
}

// send is Send. With fresh, the caller has just drawn the id.
func (o *Outbox) send(ctx context.Context, id string, p Payment, fresh bool) (Result, error) {
	if err := errors.Join(p.Check(), checkID(id)); err != nil {
		return refused(NoteID{}, err).pair()
	}
	if keyed.IsVoid(id) {
		return refusedVoid().pair()
	}
	if keyed.IsForPayment(id) {
		return refused(NoteID{}, usedOtherwise(id, true)).pair()
	}
	result := o.alone(ctx, id, func(l *letter, err error) Result {
		fingerprint := p.fingerprint(o.client.net)
		switch {
		case keyed.IsBound(id) && !o.isBoundBy(o.key, id, &p) && !o.isBoundBy(KeyFromSeed(o.key.Seed()), id, &p):
			return keyReused(id)
		case errors.Is(err, ErrUnknownKey):
			return o.sendFirst(ctx, id, p, fresh)
		case err != nil:
			return inDoubt(NoteID{}, err)
		case l.fingerprint != fingerprint:
			return keyReused(id)
		}
		l.repeated = &p
		return o.sendAgain(ctx, id, l)
	})
	return o.afterUse(ctx, result)
}

func (o *Outbox) afterUse(ctx context.Context, result Result) (Result, error) {
	if result.Outcome == Saved {
		_ = o.client.ClaimPayments(ctx, o.key) // after a failure the next use tries again
	}
	return result.pair()
}

// Retry repeats Send for a stored note.
func (o *Outbox) Retry(ctx context.Context, id string) (Result, error) {
	return o.afterUse(ctx, o.alone(ctx, id, func(l *letter, err error) Result {
		if err != nil {
			return Result{Err: err}
		}
		return o.sendAgain(ctx, id, l)
	}))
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
func (o *Outbox) sendFirst(ctx context.Context, id string, p Payment, fresh bool) Result {
	if isMisspelt(id) {
		if record, err := o.client.findRecord(ctx, o.key, id); record == nil {
			return rejectMisspelt(id, err)
		}
	}
	l := &letter{fingerprint: p.fingerprint(o.client.net), outcome: InDoubt}
	created, drawn := keyed.TimeOf(id)
	if !drawn {
		created = time.Now()
	}
	if !keyed.IsBound(id) {
		l.unrecorded = &p
	}
	sealer, err := o.sealerOf(ctx, id, &p)
	if err == nil {
		l.note, err = o.seal(sealer, id, &p, created)
	}
	if err == nil {
		err = o.store(id, l)
	}
	switch {
	case err != nil:
		return inDoubt(l.note.ID, err)
	case l.unrecorded != nil:
		return o.recordAndSend(ctx, id, l)
	}
	return o.conclude(id, l, o.post(ctx, l, !fresh))
}

func (o *Outbox) seal(key Key, id string, p *Payment, created time.Time) (Note, error) {
	note := format.NewNote(p.To, created, nil)
	err := seal.Keyed(o.client.net, key, &note, seal.Content{Asset: p.Asset, Amount: p.Amount, Memo: p.Memo}, id)
	return note, err
}

func (l *letter) record() *keyed.Record {
	return &keyed.Record{Terms: l.fingerprint, To: l.note.To, Note: l.note.ID, Saved: l.outcome == Saved}
}

func (o *Outbox) sendAgain(ctx context.Context, id string, l *letter) Result {
	switch {
	case l.outcome == Saved:
		return o.sendSaved(ctx, id, l)
	case l.outcome == Refused && keyed.IsBound(id): // the id was never given out
		return l.result()
	case l.outcome == Refused && isSendID(id): // only this folder knows that, and it has no way to tell the others
		return o.checkBarred(ctx, id, l)
	case l.unrecorded == nil && isSendID(id):
		return o.conclude(id, l, o.post(ctx, l, true))
	}
	return o.recordAndSend(ctx, id, l)
}

// sendSaved repeats a note that this folder calls saved. If the operators have lost it, it is sent again.
func (o *Outbox) sendSaved(ctx context.Context, id string, l *letter) Result {
	if o.client.via { // the caller wants a receipt through that operator
		if result := o.post(ctx, l, true); result.Outcome == Saved {
			return result
		}
	}
	switch err := o.client.confirm(ctx, l.note.To, l.note.ID); {
	case err == nil:
		return l.result()
	case !errors.Is(err, errNotHeld) || len(l.note.Sealed) == 0:
		return inDoubt(l.note.ID, err)
	}
	l.outcome, l.receipt = InDoubt, Receipt{}
	if err := o.store(id, l); err != nil {
		return inDoubt(l.note.ID, err)
	}
	return o.sendAgain(ctx, id, l)
}

// forget refuses a letter that has not left, and deletes it, so that the key's first use can still be repeated here.
func (o *Outbox) forget(id string, cause error) Result {
	err := o.apply(statestore.Edit{Key: layout.LetterPrefix + id}, statestore.Edit{Key: layout.DoubtPrefix + id}, statestore.Edit{Key: layout.UnrecordedPrefix + id})
	if err != nil {
		return inDoubt(NoteID{}, err)
	}
	return refused(NoteID{}, cause)
}

// post sends a letter's note. Again says that it may have been sent before, from anywhere.
func (o *Outbox) post(ctx context.Context, l *letter, again bool) Result {
	result := o.client.sendNotes(ctx, []Note{l.note}, again)[0]
	if result.Outcome == InDoubt && !passing(result.Err) {
		return o.client.settleAtLeaver(ctx, &l.note, result)
	}
	return result
}

func (o *Outbox) conclude(id string, l *letter, result Result) Result {
	l.outcome, l.receipt, l.reason = result.Outcome, result.Receipt, result.reason()
	if err := o.store(id, l); err != nil && result.Outcome == Refused {
		return inDoubt(l.note.ID, err) // the key is still open, so a retry could send it
	}
	return result
}

func (o *Outbox) store(id string, l *letter) error {
	listing, unrecorded := statestore.Edit{Key: layout.DoubtPrefix + id}, statestore.Edit{Key: layout.UnrecordedPrefix + id}
	if l.outcome == InDoubt {
		listing.Value = []byte{1}
	}
	if l.unrecorded != nil {
		unrecorded = layout.Put(unrecorded.Key, l.unrecorded.code)
	}
	return o.apply(layout.Put(layout.LetterPrefix+id, l.code), listing, unrecorded)
}

func (o *Outbox) apply(edits ...statestore.Edit) error { return o.state.Apply(edits) }

func (o *Outbox) load(id string) (*letter, error) {
	l, payment := new(letter), new(Payment)
	found, err := layout.Get(o.state, layout.LetterPrefix+id, l.code)
	if err != nil {
		return l, err
	} else if !found {
		return l, fmt.Errorf("%w: %.80q", ErrUnknownKey, id)
	}
	found, err = layout.Get(o.state, layout.UnrecordedPrefix+id, payment.code)
	if found {
		l.unrecorded = payment
	}
	return l, err
}

// A Sent is a note in an Outbox.
type Sent struct {
	ID string // the idempotency key
	To Address
	Result

	place place // of a payment, as far as Find could tell it
}

// Get returns what this folder last heard of the note sent under id, or ErrUnknownKey. Find asks the operators.
func (o *Outbox) Get(id string) (Sent, error) {
	l, err := o.load(id)
	if err != nil {
		return Sent{}, err
	}
	return Sent{ID: id, To: l.note.To, Result: l.result()}, nil
}

// InDoubt lists the notes that are in doubt.
func (o *Outbox) InDoubt() (list []Sent, err error) {
	for from := layout.DoubtPrefix; ; {
		key, listed, err := o.state.Next(from, layout.DoubtEnd)
		if err != nil || listed == nil {
			return list, err
		}
		sent, err := o.Get(key[len(layout.DoubtPrefix):])
		if err != nil {
			return list, err
		}
		list, from = append(list, sent), key+"\x00"
	}
}

// InDoubtAs returns the key from NewID under which p is in doubt, or "".
func (o *Outbox) InDoubtAs(p Payment) (string, error) {
	list, err := o.InDoubt()
	for _, sent := range list {
		if l, err := o.load(sent.ID); err != nil || isSendID(sent.ID) && l.fingerprint == p.fingerprint(o.client.net) {
			return sent.ID, err
		}
	}
	return "", err
}

// Close releases the outbox. Its calls must have returned.
func (o *Outbox) Close() error { return o.state.Close() }
