package main

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

// A keyedNote is a direct note under an idempotency key, as a sender or the recipient saw it.
type keyedNote struct {
	ID, Amount uint64
	Note       tag
	Outcome    string `json:",omitempty"`
}

// An idRecord is what two state folders of one key sent, and what arrived.
type idRecord struct{ Sent, Arrived []keyedNote }

// shareIDs sends each id from two folders at once. For every third, they disagree on the amount.
func (r *run) shareIDs(ctx, load context.Context) error {
	sender, recipient := client.GenerateKey(), client.GenerateKey()
	var outboxes []*client.Outbox
	for range 2 {
		c := r.dial()
		defer c.Close()
		outbox := must(c.OpenOutbox(ctx, sender, r.newFolder()))
		defer func() { _ = outbox.Close() }() // the record has its outcomes
		outboxes = append(outboxes, outbox)
	}
	var id uint64
	every(load, 100*time.Millisecond, func() {
		id++
		var both sync.WaitGroup
		for folder, outbox := range outboxes {
			note := keyedNote{ID: id, Amount: 1}
			if folder == 1 && id%3 == 0 {
				note.Amount = 2
			}
			both.Go(func() { r.sendKeyed(ctx, outbox, recipient.Address(), note) })
		}
		both.Wait()
	})
	return persist(ctx, func() error {
		r.IDs.Arrived = nil
		for n, err := range r.parties[0].client.Inbox(ctx, recipient) {
			if err != nil {
				return err
			}
			r.IDs.Arrived = append(r.IDs.Arrived, keyedNote{ID: serialOf(n.Memo), Amount: n.Amount, Note: tagOf(n.ID)})
		}
		return nil
	})
}

func (r *run) sendKeyed(ctx context.Context, outbox *client.Outbox, to client.Address, note keyedNote) {
	id := strconv.FormatUint(note.ID, 10)
	result := decide(ctx, func() (client.Result, error) {
		result, err := outbox.Send(ctx, id, client.Payment{To: to, Asset: asset, Amount: note.Amount, Memo: []byte(id)})
		if errors.Is(err, client.ErrKeyReused) {
			result.Outcome = client.Refused
		}
		return result, err
	})
	note.Note, note.Outcome = tagOf(result.NoteID), result.Outcome.String()
	add(r.record, &r.IDs.Sent, note)
}
