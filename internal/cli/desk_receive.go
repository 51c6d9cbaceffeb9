package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

var (
	errDeskStopped = errors.New("the desk has stopped: run this again to go on from here")
	errDeskStalled = errors.New("the desk has not consumed the waiting notes yet: see its log, and 'noterelay status'")
)

// receiveAtDesk is receive while a desk does the consuming: it prints what the desk has consumed.
func (s *session) receiveAtDesk(desk *deskd.Remote, stated *statedPolicy, follow bool) error {
	info, err := desk.Info(s.cmd.Context())
	if err != nil {
		return err
	}
	if err := stated.checkAtDesk(info); err != nil {
		return err
	}
	after := s.firstPlace(info.Bookmark, info.Cursor)
	if follow {
		if err := s.printDeskEvents(s.cmd.Context(), desk, after, func(*deskd.Event) bool { return false }); s.cmd.Context().Err() == nil {
			return err
		}
		return nil // an interrupt is how following ends
	}
	waiting, number, err := s.backlog()
	if err != nil {
		return err
	}
	if info.AwaitsBookmark && !s.handles() && len(waiting) > 0 {
		defer s.mentionUnhandled()
		clear(waiting)
	}
	if len(waiting) == 0 && number <= after {
		return nil
	}
	ctx, cancel := context.WithCancelCause(s.cmd.Context())
	defer cancel(nil)
	stall := time.AfterFunc(s.flags.timeout, func() { cancel(errDeskStalled) })
	defer stall.Stop()
	err = s.printDeskEvents(ctx, desk, after, func(event *deskd.Event) bool {
		stall.Reset(s.flags.timeout)
		for _, note := range event.Received {
			delete(waiting, note.NoteID)
		}
		return len(waiting) == 0 && event.Number >= number
	})
	if errors.Is(err, errDeskStalled) {
		if info, _ := desk.Info(s.cmd.Context()); info.AwaitsBookmark {
			s.mentionUnhandled()
			return nil // all that the desk has consumed is printed
		}
	}
	return err
}

func (s *session) mentionUnhandled() {
	progress(s.cmd, "The desk has stopped consuming: %v. %s", client.ErrUnhandled, unhandledAdvice)
}

// backlog returns the notes that wait for the desk to consume them, and a number by which all others were consumed.
func (s *session) backlog() (map[client.NoteID]bool, uint64, error) {
	leaving, err := s.IsLeaving(s.cmd.Context(), s.key.Address())
	if err != nil {
		return nil, 0, err
	}
	waiting := map[client.NoteID]bool{}
	for note, err := range s.Inbox(s.cmd.Context(), s.key) {
		if err != nil {
			return nil, 0, err
		}
		if isDue(&note, s.key.Address(), leaving) {
			waiting[note.ID] = true
		}
	}
	head, err := s.Head(s.cmd.Context(), s.key, s.key.Address())
	return waiting, head.Number, err
}

// isDue reports whether a desk is sure to consume a note soon. One that is leaving takes only direct
// notes, and the return of an earlier desk's payment may have to wait until a colleague has left.
func isDue(note *client.Incoming, desk client.Address, leaving bool) bool {
	inherited := note.Returns != nil && note.Returns.Partition != desk
	return note.Direct() || !leaving && !inherited
}

func (s *session) printDeskEvents(ctx context.Context, desk *deskd.Remote, after uint64, last func(*deskd.Event) bool) error {
	setPlace := desk.SetCursor
	if s.handles() {
		setPlace = desk.SetBookmark
	}
	for event, err := range desk.Events(ctx, after, true) {
		for i := 0; err == nil && i < len(event.Received); i++ {
			err = emitNote(s.cmd, event.Received[i], false)
		}
		if err == nil && len(event.Received) > 0 {
			err = setPlace(s.cmd.Context(), event.Number)
		}
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		} else if last(event) {
			return nil
		}
	}
	return errDeskStopped
}
