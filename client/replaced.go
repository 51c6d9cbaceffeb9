package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A direct note is signed by its sender's first key, whichever key sends it, and operators cannot see who that is.
// So once a desk has replaced its key, no recipient can tell its direct notes from a thief's, and none credits them.
// Its payments are credited as before, since only the present key can commit one.

const (
	reasonReplacedKey = "the sender has replaced its key, so a direct note in its name may be a thief's"

	keyQuestionsAtOnce = 32
)

// silences holds an error for each shard that has given no answer in one pass over the mailbox.
// So a shard that is down costs the notes behind its senders' one timeout, and not one for each page.
type silences struct{ sync.Map }

// ask puts a question to a shard, unless that has been silent.
func (s *silences) ask(shard format.Shard, question func() error) error {
	if earlier, found := s.Load(shard); found {
		return earlier.(error)
	}
	err := question()
	if passing(err) {
		s.Store(shard, err)
	}
	return err
}

// shunReplacedKeys discards the direct amounts of the listed senders that have replaced their keys.
// It runs outside the loop, and after Accept, which may list a sender too.
func (w *Writer) shunReplacedKeys(ctx context.Context, notes []Incoming, silent *silences) error {
	deposits := map[Address][]*Incoming{}
	for i := range notes {
		note := &notes[i]
		if sent := cmp.Or(note.asSent, note); note.Direct() && sent.Amount > 0 && note.Discarded == "" {
			deposits[sent.From] = append(deposits[sent.From], note)
		}
	}
	if len(deposits) == 0 {
		return nil
	}
	listed := w.listedSenders()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keyQuestionsAtOnce)
	for sender, sent := range deposits {
		_, found := slices.BinarySearchFunc(listed, sender, Address.Compare)
		if !found && !slices.ContainsFunc(sent, func(note *Incoming) bool { return note.listed }) {
			continue
		}
		group.Go(func() error {
			var replaced bool
			err := silent.ask(w.client.net.ShardOf(sender), func() (err error) {
				replaced, err = w.client.Consumed(ctx, sender, wire.KeyInUse)
				return err
			})
			if err != nil && !passing(err) {
				return err
			}
			for _, note := range sent {
				note.postponeOn(err) // only the sender's shard may be down
				if replaced {
					note.Discarded = reasonReplacedKey
				}
			}
			return nil
		})
	}
	return group.Wait()
}
