package client

import (
	"context"
	"fmt"
	"sync"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Post sends direct notes that were never sent before, and returns at once. It
// calls done once for each, with its index, from any goroutine; done must not
// block. The slice must not change until then, and the sealed bytes never.
func (c *Client) Post(notes []Note, done func(i int, r Result)) { c.post(notes, false, done) }

// Repost is Post for notes that may have been sent before, so it reports
// Refused only for malformed ones. It starts with another operator than Post would.
func (c *Client) Repost(notes []Note, done func(i int, r Result)) { c.post(notes, true, done) }

// SendNotes is Post that waits for all the results.
func (c *Client) SendNotes(ctx context.Context, notes ...Note) []Result {
	return c.sendNotes(ctx, notes, false)
}

func (c *Client) sendNotes(ctx context.Context, notes []Note, again bool) []Result {
	results := make([]Result, len(notes))
	var open sync.WaitGroup
	open.Add(len(notes))
	abort := c.post(notes, again, func(i int, r Result) {
		results[i] = r
		open.Done()
	})
	defer context.AfterFunc(ctx, func() { abort(context.Cause(ctx)) })()
	open.Wait()
	return results
}

func (c *Client) post(notes []Note, again bool, done func(int, Result)) (abort func(error)) {
	if len(notes) > 0 && c.checkNotes(notes) != nil {
		return c.postGood(notes, again, done)
	}
	return c.pool.Post(notes, again, func(i int, v pool.Verdict) { done(i, resultOfPost(notes[i].ID, v)) })
}

func resultOfPost(id NoteID, v pool.Verdict) Result {
	switch {
	case v.Err == nil:
		return Result{Outcome: Saved, NoteID: id, Receipt: v.Receipt}
	case v.Doubt:
		return inDoubt(id, v.Err)
	}
	return refused(id, v.Err)
}

// postGood refuses the malformed notes, for which a node would drop the whole connection, and posts the rest.
func (c *Client) postGood(notes []Note, again bool, done func(int, Result)) (abort func(error)) {
	var good []Note
	var index []int
	for i, note := range notes {
		if err := c.checkNotes(notes[i : i+1]); err != nil {
			done(i, refused(note.ID, invalid(err)))
		} else {
			good, index = append(good, note), append(index, i)
		}
	}
	return c.post(good, again, func(i int, r Result) { done(index[i], r) })
}

func (c *Client) checkNotes(notes []Note) error {
	for i := range notes {
		if size := len(notes[i].Sealed); size > format.MaxSealed {
			return fmt.Errorf("the note has %d bytes, over the limit of %d", size, format.MaxSealed)
		}
	}
	return (&wire.Send{Notes: notes}).Check(c.net)
}
