package remote

import (
	"context"
	"fmt"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Post sends direct notes that were never sent before, and returns at once. It
// calls done once for each, with its index, from any goroutine; done must not
// block. The slice must not change until then, and the sealed bytes never.
func (c *Conn) Post(notes []format.Note, done func(i int, r api.Result)) { c.post(notes, false, done) }

// Repost is Post for notes that may have been sent before, so it reports
// Refused only for malformed ones. It starts with another operator than Post would.
func (c *Conn) Repost(notes []format.Note, done func(i int, r api.Result)) { c.post(notes, true, done) }

// SendNotes is Post that waits for all the results.
func (c *Conn) SendNotes(ctx context.Context, notes ...format.Note) []api.Result {
	return c.SendOrResend(ctx, notes, false)
}

func (c *Conn) SendOrResend(ctx context.Context, notes []format.Note, again bool) []api.Result {
	results := make([]api.Result, len(notes))
	var open sync.WaitGroup
	open.Add(len(notes))
	abort := c.post(notes, again, func(i int, r api.Result) {
		results[i] = r
		open.Done()
	})
	defer context.AfterFunc(ctx, func() { abort(context.Cause(ctx)) })()
	open.Wait()
	return results
}

func (c *Conn) post(notes []format.Note, again bool, done func(int, api.Result)) (abort func(error)) {
	if len(notes) > 0 && c.checkNotes(notes) != nil {
		return c.postGood(notes, again, done)
	}
	return c.Pool.Post(notes, again, func(i int, v pool.Verdict) { done(i, ResultOfPost(notes[i].ID, v)) })
}

func ResultOfPost(id format.NoteID, v pool.Verdict) api.Result {
	switch {
	case v.Err == nil:
		return api.Result{Outcome: api.Saved, NoteID: id, Receipt: v.Receipt}
	case v.Doubt:
		return api.DoubtError(id, v.Err)
	}
	return api.RefusalError(id, v.Err)
}

// postGood refuses the malformed notes, for which a node would drop the whole connection, and posts the rest.
func (c *Conn) postGood(notes []format.Note, again bool, done func(int, api.Result)) (abort func(error)) {
	var good []format.Note
	var index []int
	for i, note := range notes {
		if err := c.checkNotes(notes[i : i+1]); err != nil {
			done(i, api.RefusalError(note.ID, api.Invalid(err)))
		} else {
			good, index = append(good, note), append(index, i)
		}
	}
	return c.post(good, again, func(i int, r api.Result) { done(index[i], r) })
}

func (c *Conn) checkNotes(notes []format.Note) error {
	for i := range notes {
		if size := len(notes[i].Sealed); size > format.MaxSealed {
			return fmt.Errorf("the note has %d bytes, over the limit of %d", size, format.MaxSealed)
		}
	}
	return (&wire.Send{Notes: notes}).Check(c.Net)
}
