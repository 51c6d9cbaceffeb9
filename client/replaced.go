package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format/wire"
)

// A direct note is signed by its sender's first key, whichever key sends it, and operators cannot see who that is.
// So once a desk has replaced its key, no recipient can tell its direct notes from a thief's, and none credits them.
// Its payments are credited as before, since only the present key can commit one.

const (
	reasonReplacedKey = "the sender has replaced its key, so a direct note in its name may be a thief's"

	keyQuestionsAtOnce = 32
)

// shunReplacedKeys discards the direct amounts of the listed senders that have replaced their keys. It runs outside the loop.
func (w *Writer) shunReplacedKeys(ctx context.Context, notes []Incoming) error {
	deposits := map[Address][]*Incoming{}
	for i := range notes {
		if note := &notes[i]; note.Direct() && note.Amount > 0 && note.Discarded == "" {
			deposits[note.From] = append(deposits[note.From], note)
		}
	}
	if len(deposits) == 0 {
		return nil
	}
	w.inLoop(func() {
		maps.DeleteFunc(deposits, func(_ Address, sent []*Incoming) bool { return !w.lists(*sent[0]) })
	})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keyQuestionsAtOnce)
	for sender, sent := range deposits {
		group.Go(func() error {
			replaced, err := w.client.Consumed(ctx, sender, wire.KeyInUse)
			if err != nil && !passing(err) {
				return err
			}
			for _, note := range sent {
				note.postponed = err != nil // only the sender's shard may be down
				if replaced {
					note.Discarded = reasonReplacedKey
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// lists reports whether a note's sender is named by the policy, or by AcceptFrom. Only the loop calls it.
func (w *Writer) lists(note Incoming) bool {
	if w.options.Accept != nil {
		note.Memo = slices.Clone(note.Memo) // which it may change
		w.options.Accept(&note)
	}
	_, found := slices.BinarySearchFunc(cmp.Or(w.duties.policy, &Policy{}).Senders, note.From, Address.Compare)
	return found || note.listed
}
