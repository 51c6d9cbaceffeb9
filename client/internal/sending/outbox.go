package sending

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
)

// An Outbox sends one key's direct notes, and stores each before its first try.
// It is safe for concurrent use.
type Outbox struct {
	Client *remote.Conn
	opener partition.Opener // of the writers that read the key's chain
	Key    format.Key
	payer  format.Key // which is Key, unless the wallet was recovered
	Folder string
	State  statestore.Store
	busy   sync.Map // idempotency key to a channel that closes when its call ends

	spellings folder.Spellings
}

func result(l *folder.Letter) api.Result {
	switch l.Outcome {
	case api.Saved:
		return api.Result{Outcome: api.Saved, NoteID: l.Note.ID, Receipt: l.Receipt}
	case api.Refused:
		return api.RefusedBefore(l.Note.ID, l.Reason)
	}
	return api.DoubtError(l.Note.ID, errors.New("no receipt has come for it"))
}

// OpenOutbox opens key's outbox under the folder state, which keys, networks
// and writers may share. With "" it is in memory. While another process has
// it open, OpenOutbox waits up to the timeout, and then returns ErrLocked.
func OpenOutbox(ctx context.Context, c partition.Opener, key format.Key, state string) (*Outbox, error) {
	first := key.First() // a recovered wallet's notes are from its address
	s, err := c.OpenStore(ctx, state, first, "outbox")
	if err != nil {
		return nil, err
	}
	spelt, err := folder.LoadSpellings(s, layout.LetterPrefix, folder.IsSentLetter)
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return &Outbox{Client: c.Conn, opener: c, Key: first, payer: key, Folder: state, State: s, spellings: spelt}, nil
}

// Send sends a direct note. The same id, the idempotency key, means the same note in any state folder.
// A note is Refused only if no folder can ever send it: the operators hold the refusal of its id, or id is "".
// Otherwise a failure is InDoubt. The error is the Result's. Bad input is ErrInvalid or ErrKeyReused, as for an id that Writer.Pay has used.
// A desk's key sends an amount only under an id from NewID, since all others are kept for its payments.
func (o *Outbox) Send(ctx context.Context, id string, p api.Payment) (api.Result, error) {
	if id == "" {
		sent, err := o.SendNew(ctx, p)
		return sent.Result, err
	}
	return o.send(ctx, cmp.Or(o.spellings[id], id), p, false)
}

// SendNew is Send under an id that it draws. Nobody else has that yet, so the note can be Refused in an outage.
// It then returns another id, which every state folder refuses.
func (o *Outbox) SendNew(ctx context.Context, p api.Payment) (sent api.Sent, err error) {
	sent = api.Sent{ID: o.NewID(p), To: p.To}
	sent.Result, err = o.send(ctx, sent.ID, p, true)
	if sent.Outcome == api.Refused {
		sent.ID = keyed.DrawVoidID()
	}
	return sent, err
}

// send is Send. With fresh, the caller has just drawn the id.
func (o *Outbox) send(ctx context.Context, id string, p api.Payment, fresh bool) (api.Result, error) {
	if err := errors.Join(p.Check(), api.CheckID(id)); err != nil {
		return api.Pair(api.RefusalError(format.NoteID{}, err))
	}
	if keyed.IsVoid(id) {
		return api.Pair(remote.RefusedVoid())
	}
	if keyed.IsForPayment(id) {
		return api.Pair(api.RefusalError(format.NoteID{}, remote.UsedOtherwise(id, true)))
	}
	result := o.alone(ctx, id, func(l *folder.Letter, err error) api.Result {
		fingerprint := api.Fingerprint(&p, o.Client.Net)
		switch {
		case keyed.IsBound(id) && !o.isBoundBy(o.Key, id, &p) && !o.isBoundBy(api.KeyFromSeed(o.Key.Seed()), id, &p):
			return api.KeyReused(id)
		case errors.Is(err, api.ErrUnknownKey):
			return o.sendFirst(ctx, id, p, fresh)
		case err != nil:
			return api.DoubtError(format.NoteID{}, err)
		case l.Fingerprint != fingerprint:
			return api.KeyReused(id)
		}
		l.Repeated = &p
		return o.sendAgain(ctx, id, l)
	})
	return o.afterUse(ctx, result)
}

func (o *Outbox) afterUse(ctx context.Context, result api.Result) (api.Result, error) {
	if result.Outcome == api.Saved {
		_ = o.Client.ClaimPayments(ctx, o.Key) // after a failure the next use tries again
	}
	return api.Pair(result)
}

// Retry repeats Send for a stored note.
func (o *Outbox) Retry(ctx context.Context, id string) (api.Result, error) {
	return o.afterUse(ctx, o.alone(ctx, id, func(l *folder.Letter, err error) api.Result {
		if err != nil {
			return api.Result{Err: err}
		}
		return o.sendAgain(ctx, id, l)
	}))
}

// alone runs do on id's letter while no other call can.
func (o *Outbox) alone(ctx context.Context, id string, do func(*folder.Letter, error) api.Result) api.Result {
	mine := make(chan struct{})
	for {
		theirs, taken := o.busy.LoadOrStore(id, mine)
		if !taken {
			break
		}
		select {
		case <-theirs.(chan struct{}):
		case <-ctx.Done():
			return api.DoubtError(format.NoteID{}, context.Cause(ctx))
		}
	}
	defer close(mine)
	defer o.busy.Delete(id)
	return do(o.Load(id))
}

// sendFirst stores the note as in doubt, which records every attempt before it is made.
func (o *Outbox) sendFirst(ctx context.Context, id string, p api.Payment, fresh bool) api.Result {
	if api.IsMisspelt(id) {
		if record, err := o.Client.FindRecord(ctx, o.Key, id); record == nil {
			return partition.RejectMisspelt(id, err)
		}
	}
	l := &folder.Letter{Fingerprint: api.Fingerprint(&p, o.Client.Net), Outcome: api.InDoubt}
	created, drawn := keyed.TimeOf(id)
	if !drawn {
		created = time.Now()
	}
	if !keyed.IsBound(id) {
		l.Unrecorded = &p
	}
	sealer, err := o.sealerOf(ctx, id, &p)
	if err == nil {
		l.Note, err = o.Seal(sealer, id, &p, created)
	}
	if err == nil {
		err = o.Store(id, l)
	}
	switch {
	case err != nil:
		return api.DoubtError(l.Note.ID, err)
	case l.Unrecorded != nil:
		return o.RecordAndSend(ctx, id, l)
	}
	return o.conclude(id, l, o.post(ctx, l, !fresh))
}

func (o *Outbox) Seal(key format.Key, id string, p *api.Payment, created time.Time) (format.Note, error) {
	note := format.NewNote(p.To, created, nil)
	err := seal.Keyed(o.Client.Net, key, &note, seal.Content{Asset: p.Asset, Amount: p.Amount, Memo: p.Memo}, id)
	return note, err
}

func Record(l *folder.Letter) *keyed.Record {
	return &keyed.Record{Terms: l.Fingerprint, To: l.Note.To, Note: l.Note.ID, Saved: l.Outcome == api.Saved}
}

func (o *Outbox) sendAgain(ctx context.Context, id string, l *folder.Letter) api.Result {
	switch {
	case l.Outcome == api.Saved:
		return o.sendSaved(ctx, id, l)
	case l.Outcome == api.Refused && keyed.IsBound(id): // the id was never given out
		return result(l)
	case l.Outcome == api.Refused && remote.IsSendID(id): // only this folder knows that, and it has no way to tell the others
		return o.checkBarred(ctx, id, l)
	case l.Unrecorded == nil && remote.IsSendID(id):
		return o.conclude(id, l, o.post(ctx, l, true))
	}
	return o.RecordAndSend(ctx, id, l)
}

// sendSaved repeats a note that this folder calls saved. If the operators have lost it, it is sent again.
func (o *Outbox) sendSaved(ctx context.Context, id string, l *folder.Letter) api.Result {
	if o.Client.Via { // the caller wants a receipt through that operator
		if result := o.post(ctx, l, true); result.Outcome == api.Saved {
			return result
		}
	}
	switch err := tracing.Confirm(ctx, o.Client, l.Note.To, l.Note.ID); {
	case err == nil:
		return result(l)
	case !errors.Is(err, tracing.ErrNotHeld) || len(l.Note.Sealed) == 0:
		return api.DoubtError(l.Note.ID, err)
	}
	l.Outcome, l.Receipt = api.InDoubt, format.Receipt{}
	if err := o.Store(id, l); err != nil {
		return api.DoubtError(l.Note.ID, err)
	}
	return o.sendAgain(ctx, id, l)
}

// forget refuses a letter that has not left, and deletes it, so that the key's first use can still be repeated here.
func (o *Outbox) forget(id string, cause error) api.Result {
	err := o.Apply(statestore.Edit{Key: layout.LetterPrefix + id}, statestore.Edit{Key: layout.DoubtPrefix + id}, statestore.Edit{Key: layout.UnrecordedPrefix + id})
	if err != nil {
		return api.DoubtError(format.NoteID{}, err)
	}
	return api.RefusalError(format.NoteID{}, cause)
}

// post sends a letter's note. Again says that it may have been sent before, from anywhere.
func (o *Outbox) post(ctx context.Context, l *folder.Letter, again bool) api.Result {
	result := o.Client.SendOrResend(ctx, []format.Note{l.Note}, again)[0]
	if result.Outcome == api.InDoubt && !api.Passing(result.Err) {
		return settleAtLeaver(ctx, o.Client, &l.Note, result)
	}
	return result
}

func (o *Outbox) conclude(id string, l *folder.Letter, result api.Result) api.Result {
	l.Outcome, l.Receipt, l.Reason = result.Outcome, result.Receipt, api.Reason(result)
	if err := o.Store(id, l); err != nil && result.Outcome == api.Refused {
		return api.DoubtError(l.Note.ID, err) // the key is still open, so a retry could send it
	}
	return result
}

func (o *Outbox) Store(id string, l *folder.Letter) error {
	listing, unrecorded := statestore.Edit{Key: layout.DoubtPrefix + id}, statestore.Edit{Key: layout.UnrecordedPrefix + id}
	if l.Outcome == api.InDoubt {
		listing.Value = []byte{1}
	}
	if l.Unrecorded != nil {
		unrecorded = layout.Put(unrecorded.Key, func(c *codec.Coder) { api.CodePayment(l.Unrecorded, c) })
	}
	return o.Apply(layout.Put(layout.LetterPrefix+id, l.Code), listing, unrecorded)
}

func (o *Outbox) Apply(edits ...statestore.Edit) error { return o.State.Apply(edits) }

func (o *Outbox) Load(id string) (*folder.Letter, error) {
	l, payment := new(folder.Letter), new(api.Payment)
	found, err := layout.Get(o.State, layout.LetterPrefix+id, l.Code)
	if err != nil {
		return l, err
	} else if !found {
		return l, fmt.Errorf("%w: %.80q", api.ErrUnknownKey, id)
	}
	found, err = layout.Get(o.State, layout.UnrecordedPrefix+id, func(c *codec.Coder) { api.CodePayment(payment, c) })
	if found {
		l.Unrecorded = payment
	}
	return l, err
}

// Get returns what this folder last heard of the note sent under id, or ErrUnknownKey. Find asks the operators.
func (o *Outbox) Get(id string) (api.Sent, error) {
	l, err := o.Load(id)
	if err != nil {
		return api.Sent{}, err
	}
	return api.Sent{ID: id, To: l.Note.To, Result: result(l)}, nil
}

// InDoubt lists the notes that are in doubt.
func (o *Outbox) InDoubt() (list []api.Sent, err error) {
	for from := layout.DoubtPrefix; ; {
		key, listed, err := o.State.Next(from, layout.DoubtEnd)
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
func (o *Outbox) InDoubtAs(p api.Payment) (string, error) {
	list, err := o.InDoubt()
	for _, sent := range list {
		if l, err := o.Load(sent.ID); err != nil || remote.IsSendID(sent.ID) && l.Fingerprint == api.Fingerprint(&p, o.Client.Net) {
			return sent.ID, err
		}
	}
	return "", err
}

// Close releases the outbox. Its calls must have returned.
func (o *Outbox) Close() error { return o.State.Close() }
