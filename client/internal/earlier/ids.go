package earlier

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/sending"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
)

// earlierBatch is how many earlier idempotency keys are recorded at once.
const earlierBatch = 64

// earlierProgress is how far RecordIDs has come.
type earlierProgress struct {
	letter string // the next idempotency key of the outbox
	number uint64 // the last event
	done   bool
}

func (p *earlierProgress) code(c *codec.Coder) {
	c.Text(&p.letter, api.MaxID+1)
	codec.Uint(c, &p.number)
	c.Bool(&p.done)
}

// RecordIDs records at the operators the idempotency keys that only this folder knows,
// since an earlier release used them: those of this outbox, and of a lone chain's payments.
// After that they outlive the folder. It goes on where it was stopped, and once done costs nothing.
func RecordIDs(ctx context.Context, o *sending.Outbox) error {
	var progress earlierProgress
	if _, err := layout.Get(o.State, layout.EarlierKey, progress.code); err != nil || progress.done {
		return err
	}
	records, err := folder.OpenRecords(ctx, o.Client, o.Key, o.Folder)
	if err != nil {
		return err
	}
	defer func() { _ = records.Close() }() // they only read
	if err := records.Refresh(ctx); err != nil {
		return err
	}
	for !progress.done {
		batch := map[string]*keyed.Record{}
		err := errors.Join(earlierLetters(o, &progress, batch), earlierPayments(records, &progress, batch))
		if err != nil {
			return err
		}
		progress.done = len(batch) < earlierBatch
		var group errgroup.Group
		group.SetLimit(earlierBatch)
		for id, record := range batch {
			group.Go(func() error {
				_, err := o.Client.AppendSide(ctx, o.RecordKey(id), &format.Header{}, record)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if err := o.Apply(layout.Put(layout.EarlierKey, progress.code)); err != nil {
			return err
		}
	}
	return nil
}

// earlierLetters fills batch from the outbox, and moves progress past what it took.
func earlierLetters(o *sending.Outbox, progress *earlierProgress, batch map[string]*keyed.Record) error {
	for len(batch) < earlierBatch {
		key, value, err := o.State.Next(layout.LetterPrefix+progress.letter, layout.LetterEnd)
		if err != nil || value == nil {
			return err
		}
		id := key[len(layout.LetterPrefix):]
		l, err := o.Load(id)
		if err != nil {
			return err
		}
		if l.Outcome != api.Refused && l.Unrecorded == nil && !remote.IsSendID(id) {
			batch[id] = sending.Record(l)
		}
		progress.letter = id + "\x00"
	}
	return nil
}

// earlierPayments does the same from the events. A bound chain has always carried its keys.
func earlierPayments(r *folder.Records, progress *earlierProgress, batch map[string]*keyed.Record) error {
	for e, err := range r.Events(progress.number) {
		if err != nil || len(batch) >= earlierBatch || e.Account != (format.Hash{}) {
			return err
		}
		for _, paid := range e.Paid {
			if paid.ID != "" && !keyed.IsPayID(paid.ID) && len(paid.Parts) == 0 { // a chain that pays in parts carries its keys
				batch[paid.ID] = &keyed.Record{Paid: true, Terms: api.Fingerprint(&paid.Payment, r.Client.Net), To: paid.To, Note: paid.NoteID, Saved: true}
			}
		}
		progress.number = e.Number
	}
	return nil
}
