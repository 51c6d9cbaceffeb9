package statement

import (
	"iter"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

// historyTo yields the key's committed events, from its running desk or else from its state folder.
// It first tells ends which transition is the last so far.
func historyTo(s *session.Session, after uint64, ends func(client.Leaf)) iter.Seq2[*deskd.Event, error] {
	return func(yield func(*deskd.Event, error) bool) {
		desk, err := s.FindDesk()
		if desk != nil && err == nil && s.MayRead(desk) {
			deskHistory(s, desk, after, ends)(yield)
			return
		}
		err = s.WithRecords(func(records *client.Records) error {
			if err := records.Refresh(s.Cmd.Context()); err != nil {
				command.Progress(s.Cmd, "The last notes may be missing: %s", command.Printable(err.Error()))
			}
			ends(records.Last())
			if !yieldDeleted(after, records.Trimmed(), yield) {
				return nil
			}
			for event, err := range records.Events(after) {
				if err != nil || !yield(deskd.EventOf(event, s.Network().Trusted...), nil) {
					return err
				}
			}
			return nil
		})
		if err != nil {
			yield(nil, err)
		}
	}
}

func deskHistory(s *session.Session, desk *deskd.Remote, after uint64, ends func(client.Leaf)) iter.Seq2[*deskd.Event, error] {
	ctx := s.Cmd.Context()
	log := liveLog{
		events: func(after uint64) iter.Seq2[*deskd.Event, error] { return desk.Events(ctx, after, false) },
		trimmed: func() uint64 {
			info, _ := desk.Info(ctx) // the events' own error then stands
			return info.Trimmed
		},
	}
	return func(yield func(*deskd.Event, error) bool) {
		var last client.Leaf
		info, err := desk.Info(ctx)
		if err == nil {
			last, err = log.firstAfter(max(info.Number, 1) - 1) // only an event has the hash
		}
		if err != nil {
			yield(nil, err)
			return
		}
		ends(last)
		log.after(after)(yield)
	}
}

// A liveLog is the events of a running desk, which may delete the oldest at any moment.
type liveLog struct {
	events  func(after uint64) iter.Seq2[*deskd.Event, error]
	trimmed func() uint64
}

// after yields a stand-in for those that it finds deleted, and goes on.
func (l liveLog) after(number uint64) iter.Seq2[*deskd.Event, error] {
	return func(yield func(*deskd.Event, error) bool) {
		for again := true; again; {
			again = false
			for event, err := range l.events(number) {
				if err != nil {
					event, again = &deskd.Event{State: deskd.State{Number: l.trimmed()}, Deleted: true}, true
				}
				if err != nil && event.Number <= number {
					yield(nil, err)
					return
				}
				number = event.Number
				if !yield(event, nil) {
					return
				}
			}
		}
	}
}

func (l liveLog) firstAfter(number uint64) (client.Leaf, error) {
	for event, err := range l.after(number) {
		if err != nil {
			return client.Leaf{}, err
		} else if !event.Deleted {
			return client.Leaf{Number: event.Number, Hash: event.Hash}, nil
		}
	}
	return client.Leaf{}, nil
}

// yieldDeleted yields a stand-in if some of the events that were asked for are gone, and reports whether to go on.
func yieldDeleted(after, trimmed uint64, yield func(*deskd.Event, error) bool) bool {
	return after >= trimmed || yield(&deskd.Event{State: deskd.State{Number: trimmed}, Deleted: true}, nil)
}
