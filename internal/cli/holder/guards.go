package holder

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/keyed"
)

// What 'send' and 'pay' check before they write, whether or not a desk runs:
// that a run with no --id does not repeat a payment in doubt, and that the two share no id.

const lockPoll = 5 * time.Millisecond

// mayBeARepeatOf stops a command with no --id, if the same payment is in doubt under an earlier drawn one.
func mayBeARepeatOf(earlier string) error {
	if earlier == "" {
		return nil
	}
	return command.BadInput(fmt.Errorf("the same payment is in doubt from an earlier run, so this one made none.\n"+
		"To settle that one, add --id %s. To make a second, give an --id of your own", earlier))
}

// guardRepeats runs pay. A drawn id is kept in a file until some run has its outcome, since a desk may settle it with nobody told.
func guardRepeats(s *session.Session, o *order, pay func() (client.Result, error)) (client.Result, error) {
	if !keyed.IsForPayment(o.id) {
		return pay()
	}
	file, lock, err := lockPayment(s, o.Payment)
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	defer func() { _ = lock.Close() }() // the lock ends with the process in any case
	filed, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	open, terms, _ := strings.Cut(string(filed), "\n")
	if err == nil && o.drawn {
		err = checkNotOpen(s, o.Payment, open)
	}
	if err != nil && terms != "" {
		err = fmt.Errorf("%w\nThat one's repeat needs its own terms: %s", err, terms)
	}
	if err == nil && o.drawn {
		o.file = file
		err = o.draw(o.id)
	}
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	result, err := pay()
	if unsent, is := errors.AsType[client.NotOrderedError](err); is && o.drawn {
		result, err = refusedUntried(unsent.Cause) // the id's only try has ended, and nobody will be given the id
	}
	result.Err = err
	if result.Settled() && (o.drawn || open == o.id) || o.drawn && hasNoOutcome(err) {
		_ = os.Remove(file) // if it stays, the next run asks for a repeat that does no harm
	}
	return result, err
}

// draw gives a payment its drawn id. Nothing may have been sent under the one that it had.
func (o *order) draw(id string) error {
	o.id = id
	return files.Replace(o.file, []byte(strings.TrimSpace(id+"\n"+o.exactly)), 0o600)
}

// checkNotOpen is mayBeARepeatOf for the id in a payment's file, or else for one that another program left in the writer's folder.
func checkNotOpen(s *session.Session, p client.Payment, filed string) error {
	// A running desk's folder lags behind its commits, and would show a saved payment as open.
	if desk, err := s.FindDesk(); filed != "" || desk != nil || err != nil {
		return errors.Join(err, mayBeARepeatOf(filed))
	}
	return s.WithRecords(func(records *client.Records) error { return mayBeARepeatOf(records.InDoubtAs(p)) })
}

// lockPayment waits until no other run makes the same payment, and returns the name of the file for its drawn id.
func lockPayment(s *session.Session, p client.Payment) (file string, lock *flock.Flock, err error) {
	state, err := s.Flags.StateDir()
	if err != nil {
		return "", nil, err
	}
	dir := filepath.Join(state, "paying")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", nil, err
	}
	name := sha256.Sum256(fmt.Appendf(nil, "%v %v %v %d %q %q", s.Network().ID, s.Key.Wallet(), p.To, p.Amount, p.Asset,
		p.Memo))
	lock = flock.New(filepath.Join(dir, fmt.Sprintf("%x.lock", name[:1]))) // payments share locks, since those are never deleted
	_, err = lock.TryLockContext(s.Cmd.Context(), lockPoll)
	return filepath.Join(dir, fmt.Sprintf("%x", name[:16])), lock, err
}

// keepFromSend fails if a direct note has the id of a payment, and otherwise sees to it that none gets it. The desk may be nil.
func keepFromSend(s *session.Session, o *order, desk *deskd.Remote) error {
	if err := checkNotSent(s, o.id); err != nil {
		return err
	}
	ctx := s.Cmd.Context()
	if desk != nil && desk.Knows(ctx, o.id) {
		return nil // so that a repeat has its answer in an outage
	}
	if desk == nil {
		if known, err := writerKnows(s, o.id); known || err != nil {
			return err
		}
		if head, err := s.Head(ctx, s.Key, s.Key.Address()); err != nil || head.Account == (client.Hash{}) {
			return idUnchecked(err)
		}
	}
	return idUnchecked(s.ReserveID(ctx, s.Key, o.id, o.Payment))
}

// idUnchecked marks a failure to ask the operators about an id, which an earlier run may have paid.
func idUnchecked(err error) error {
	if err == nil || hasNoOutcome(err) {
		return err
	}
	return fmt.Errorf("%w: %w", client.ErrInDoubt, err)
}

// checkNotSent looks for a direct note that an earlier release sent under id, of which the operators have no record yet.
func checkNotSent(s *session.Session, id string) error {
	outbox, err := s.AwaitOutbox()
	if err != nil {
		return err
	}
	defer func() { _ = outbox.Close() }() // each change was synced as it was made
	switch sent, err := outbox.Get(id); {
	case err == nil && sent.Outcome != client.Refused:
		return fmt.Errorf("%w: %q was given to 'send'", client.ErrKeyReused, id)
	case err != nil && !errors.Is(err, client.ErrUnknownKey):
		return err
	}
	recordEarlierIDs(s, outbox)
	return nil
}

// checkSend finds the repeats that the outbox and the operators would not.
func checkSend(s *session.Session, outbox *client.Outbox, o *order) error {
	if o.drawn {
		earlier, err := outbox.InDoubtAs(o.Payment)
		return errors.Join(err, mayBeARepeatOf(earlier))
	}
	if _, err := outbox.Get(o.id); !errors.Is(err, client.ErrUnknownKey) {
		return err
	}
	knows := payerKnows
	if o.Amount > 0 { // the outbox turns a desk's down under any id
		knows = writerKnows
	}
	paid, err := knows(s, o.id)
	if paid {
		return fmt.Errorf("%w: %q was given to 'pay'", client.ErrKeyReused, o.id)
	}
	return err
}

// payerKnows reports whether the key's running desk, or its state folder, has paid under id or tried to.
func payerKnows(s *session.Session, id string) (bool, error) {
	if desk, err := s.FindDesk(); desk != nil && err == nil && desk.Knows(s.Cmd.Context(), id) {
		return true, nil
	}
	return writerKnows(s, id)
}
