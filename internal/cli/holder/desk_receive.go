package holder

import (
	"cmp"
	"context"
	"errors"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

var (
	errDeskStopped = errors.New("the desk has stopped: run this again to go on from here")
	errDeskStalled = errors.New("the desk has not consumed the waiting notes yet: see its log, and 'noterelay status'")
)

// receiveAtDesk is receive while a desk does the consuming: it prints what the desk has consumed.
func receiveAtDesk(s *session.Session, desk *deskd.Remote, stated *session.StatedPolicy, follow bool) error {
	info, err := desk.Info(s.Cmd.Context())
	if err != nil {
		return err
	}
	if err := stated.CheckAtDesk(info); err != nil {
		return err
	}
	after := firstPlace(s, info.Bookmark, info.Cursor)
	if follow {
		ctx := s.Cmd.Context()
		err := printDeskEvents(ctx, s, desk, after, info.Number, func(*deskd.Event) bool { return false })
		if ctx.Err() == nil {
			return err
		}
		return nil // an interrupt is how following ends
	}
	waiting, number, err := backlog(s)
	if err != nil {
		return err
	}
	if info.AwaitsBookmark && !handles(s) && len(waiting) > 0 {
		defer mentionUnhandled(s)
		clear(waiting)
	}
	if len(waiting) == 0 && number <= after {
		return nil
	}
	ctx, cancel := context.WithCancelCause(s.Cmd.Context())
	defer cancel(nil)
	stall := time.AfterFunc(s.Flags.Timeout, func() { cancel(errDeskStalled) })
	defer stall.Stop()
	err = printDeskEvents(ctx, s, desk, after, info.Number, func(event *deskd.Event) bool {
		stall.Reset(s.Flags.Timeout)
		for _, note := range event.Received {
			delete(waiting, note.NoteID)
		}
		return len(waiting) == 0 && event.Number >= number
	})
	if errors.Is(err, errDeskStalled) {
		if info, _ := desk.Info(s.Cmd.Context()); info.AwaitsBookmark {
			mentionUnhandled(s)
			return nil // all that the desk has consumed is printed
		}
	}
	return err
}

func mentionUnhandled(s *session.Session) {
	command.Progress(s.Cmd, "The desk has stopped consuming: %v. %s", client.ErrUnhandled, command.UnhandledAdvice)
}

// backlog returns the notes that wait for the desk to consume them, and a number by which all others were consumed.
func backlog(s *session.Session) (map[client.NoteID]bool, uint64, error) {
	leaving, err := s.IsLeaving(s.Cmd.Context(), s.Key.Address())
	if err != nil {
		return nil, 0, err
	}
	waiting := map[client.NoteID]bool{}
	for note, err := range s.Inbox(s.Cmd.Context(), s.Key) {
		if err != nil {
			return nil, 0, err
		}
		if isDue(&note, s.Key.Address(), leaving) {
			waiting[note.ID] = true
		}
	}
	head, err := s.Head(s.Cmd.Context(), s.Key, s.Key.Address())
	return waiting, head.Number, err
}

// isDue reports whether a desk is sure to show a note in an event soon. One that is leaving takes only direct
// notes, and the return of an earlier desk's payment may have to wait until a colleague has left.
func isDue(note *client.Incoming, desk client.Address, leaving bool) bool {
	inherited := note.Returns != nil && note.Returns.Partition != desk
	return !note.Silent() && (note.Direct() || !leaving && !inherited)
}

// printDeskEvents moves the reader's place at each event that shows a note, and at the head that it began with.
// The events before that may hold only silent notes, which an earlier release had kept.
func printDeskEvents(
	ctx context.Context, s *session.Session, desk *deskd.Remote, after, head uint64, last func(*deskd.Event) bool,
) error {
	setPlace := desk.SetCursor
	if handles(s) {
		setPlace = desk.SetBookmark
	}
	for event, err := range desk.Events(ctx, after, true) {
		for i := 0; err == nil && i < len(event.Received); i++ {
			err = emitNote(s.Cmd, event.Received[i], false)
		}
		if err == nil && (len(event.Received) > 0 || event.Number == head) {
			err = setPlace(s.Cmd.Context(), event.Number)
		}
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		} else if last(event) {
			return nil
		}
	}
	return errDeskStopped
}
