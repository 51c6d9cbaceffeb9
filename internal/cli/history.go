package cli

import (
	"errors"
	"iter"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

// withRecords reads what the key's writer has stored, whether or not it runs.
func (s *session) withRecords(read func(*client.Records) error) error {
	state, err := s.flags.stateDir()
	if err != nil {
		return err
	}
	return s.withRecordsIn(state, read)
}

// withLatestRecords reads the folder that historyTo does, with all that is committed.
func (s *session) withLatestRecords(read func(*client.Records) error) (err error) {
	state, err := s.flags.stateDir()
	if desk, _ := s.findDesk(); desk != nil && s.mayRead(desk) {
		state, err = desk.State, nil
	}
	if err != nil {
		return err
	}
	for range 5 {
		err = s.withRecordsIn(state, func(records *client.Records) error {
			if err := records.Refresh(s.cmd.Context()); err != nil {
				return err
			}
			return read(records)
		})
		if !errors.Is(err, client.ErrChanged) {
			break
		}
	}
	return err
}

func (s *session) withRecordsIn(state string, read func(*client.Records) error) error {
	records, err := s.OpenRecords(s.cmd.Context(), s.key, state)
	if err != nil {
		return err
	}
	defer func() { _ = records.Close() }() // they only read
	return read(records)
}

func (s *session) writerKnows(id string) (known bool, err error) {
	err = s.withRecords(func(records *client.Records) error {
		known, err = records.Knows(id)
		return err
	})
	return known, err
}

// historyTo yields the key's committed events, from its running desk or else from its state folder.
// It first tells ends which transition is the last so far.
func (s *session) historyTo(after uint64, ends func(client.Leaf)) iter.Seq2[*deskd.Event, error] {
	return func(yield func(*deskd.Event, error) bool) {
		desk, err := s.findDesk()
		if desk != nil && err == nil && s.mayRead(desk) {
			s.deskHistory(desk, after, ends)(yield)
			return
		}
		err = s.withRecords(func(records *client.Records) error {
			if err := records.Refresh(s.cmd.Context()); err != nil {
				progress(s.cmd, "The last notes may be missing: %s", printable(err.Error()))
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

func (s *session) deskHistory(desk *deskd.Remote, after uint64, ends func(client.Leaf)) iter.Seq2[*deskd.Event, error] {
	ctx := s.cmd.Context()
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

// mayRead reports whether the desk's record is the one wanted. Naming another folder with --state asks for that one's.
func (s *session) mayRead(desk *deskd.Remote) bool {
	options, err := s.writerOptions()
	return s.flags.state == "" || err == nil && options.State == desk.State
}

// owedAt asks the chain alone if the folder cannot be read.
func (s *session) owedAt(root *client.Root) (owed client.Balances, err error) {
	if s.withLatestRecords(func(records *client.Records) error {
		owed, err = records.OwedAt(s.cmd.Context(), root)
		return nil
	}) != nil {
		return s.OwedAt(s.cmd.Context(), s.key, root)
	}
	return owed, err
}
