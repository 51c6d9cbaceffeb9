package main

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

// A keyedNote is a note under an idempotency key, as a sender or the recipient saw it.
type keyedNote struct {
	ID, Amount uint64
	Note       tag
	Outcome    string `json:",omitempty"`
}

// An idRecord is what two state folders of one key sent, and what arrived.
type idRecord struct{ Sent, Arrived []keyedNote }

// A payFunc sends or pays one note under an id.
type payFunc func(ctx context.Context, id string, p client.Payment) (client.Result, error)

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
			both.Go(func() { r.tryID(ctx, &r.IDs, outbox.Send, recipient.Address(), note) })
		}
		both.Wait()
	})
	return r.readArrivals(ctx, &r.IDs, recipient)
}

// crossIDs gives each id to both send and pay, with the same terms. They take turns at going first, and at going together.
func (r *run) crossIDs(ctx, load context.Context, ids *idRecord, pace time.Duration, recipient client.Key, send, pay payFunc) error {
	var id uint64
	every(load, pace, func() {
		id++
		order := []payFunc{send, pay}
		if id%3 == 2 {
			order = []payFunc{pay, send}
		}
		var both sync.WaitGroup
		for _, write := range order {
			both.Go(func() { r.tryID(ctx, ids, write, recipient.Address(), keyedNote{ID: id, Amount: 1}) })
			if id%3 != 0 {
				both.Wait()
			}
		}
		both.Wait()
	})
	return r.readArrivals(ctx, ids, recipient)
}

// crossWalletIDs has a wallet send from one folder, and pay from another.
func (r *run) crossWalletIDs(ctx, load context.Context) error {
	c, key := r.dial(), client.GenerateKey()
	defer c.Close()
	outbox := must(c.OpenOutbox(ctx, key, r.newFolder()))
	defer func() { _ = outbox.Close() }() // the record has its outcomes
	w := must(c.OpenWriter(ctx, key, client.WriterOptions{State: r.newFolder(), Credit: &client.Policy{Anyone: true}}))
	defer w.Crash()
	err := persist(ctx, func() error {
		_, err := outbox.Send(ctx, client.NewID(), client.Payment{To: key.Address(), Asset: asset, Amount: plenty})
		return err
	})
	err = errors.Join(err, persist(ctx, func() error { return w.Receive(ctx) }))
	return errors.Join(err, r.crossIDs(ctx, load, &r.Crossed[aWallet], 300*time.Millisecond, client.GenerateKey(), outbox.Send, w.Pay))
}

// tryID repeats a write until it has an answer, and records that.
func (r *run) tryID(ctx context.Context, ids *idRecord, write payFunc, to client.Address, note keyedNote) {
	id := strconv.FormatUint(note.ID, 10)
	result := decide(ctx, func() (client.Result, error) {
		result, err := write(ctx, id, client.Payment{To: to, Asset: asset, Amount: note.Amount, Memo: []byte(id)})
		if errors.Is(err, client.ErrKeyReused) {
			result.Outcome = client.Refused
		}
		return result, err
	})
	note.Note, note.Outcome = tagOf(result.NoteID), result.Outcome.String()
	add(r.record, &ids.Sent, note)
}

// readArrivals records the recipient's inbox. A saved payment gets time to arrive, but a direct note must be there.
func (r *run) readArrivals(ctx context.Context, ids *idRecord, recipient client.Key) error {
	return persist(ctx, func() (err error) {
		var arrived []keyedNote
		for n, err := range r.parties[0].client.Inbox(ctx, recipient) {
			if err != nil {
				return err
			}
			arrived = append(arrived, keyedNote{ID: serialOf(n.Memo), Amount: n.Amount, Note: tagOf(n.ID)})
		}
		ids.Arrived = arrived
		if ids != &r.IDs {
			ids.judge(func(string, ...any) { err = errors.New("the inbox does not match the answers") })
		}
		return err
	})
}
