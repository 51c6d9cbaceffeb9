package partition

import (
	"cmp"
	"crypto/cipher"
	"iter"
	"time"

	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// KeysOf yields the committed keys of some of the register's tables.
func (w *Writer) KeysOf(tables ...string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, table := range tables {
			for key, err := range w.Book.Register.Keys(table, layout.TableEnd(table)) {
				if !yield(key, err) {
					return
				}
			}
		}
	}
}

// FirstKeys returns up to so many of the keys that KeysOf yields.
func (w *Writer) FirstKeys(most int, tables ...string) (keys []string, _ error) {
	for key, err := range w.KeysOf(tables...) {
		if err != nil || len(keys) == most {
			return keys, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// Last returns the number and the hash of the last transition that the writer knows to be committed, for Client.Lacks.
func (w *Writer) Last() format.Leaf { return (&folder.Records{Book: w.Book}).Last() }

// Account returns the latest known version of a member's account. It is nil for a lone key, and before the first claim.
func (w *Writer) Account() *format.Account { return w.account.Load() }

// LearnAccount takes on a version of the account, unless a newer one is known. It runs in the loop.
func (w *Writer) LearnAccount(version *format.Account) {
	w.account.Store(version.Newer(w.account.Load()))
}

// IsOpaque returns WriterOptions.Opaque.
func (w *Writer) IsOpaque() bool { return w.options.Opaque }

// IsFollowing reports whether Follow is running.
func (w *Writer) IsFollowing() bool { return w.turns.following.Load() }

// Refs returns the cipher that turns the digest of an id into its payment's Ref.
func (w *Writer) Refs() cipher.Block { return w.refs() }

// PolicyInForce returns whom the writer credits, which is nobody if no policy was ever stated. It runs in the loop.
func (w *Writer) PolicyInForce() *ledger.Policy { return cmp.Or(w.duties.policy, &ledger.Policy{}) }

// LimitsInForce returns what bounds a desk's payments. It runs in the loop.
func (w *Writer) LimitsInForce() []slip.Limit { return w.duties.limits }

// StatedLeaving returns what the chain or the pipeline says of the desk's leaving, or nil if it stays. It runs in the loop.
func (w *Writer) StatedLeaving() *format.Leaving { return w.Leaving.stated }

// StandsStill is IsFinal for the loop.
func (w *Writer) StandsStill() bool { return w.Leaving.final }

// HasEmptiedMailbox reports whether the writer has read to the mailbox's end, and has offered all that it found to a draft.
func (w *Writer) HasEmptiedMailbox() bool { return w.intake.IsEmptied() }

// LowDisksUntil returns how long transitions stay small, since operators are short of space. It runs in the loop.
func (w *Writer) LowDisksUntil() time.Time { return w.duties.lowDisksUntil }
