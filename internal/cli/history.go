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
			info, err := desk.Info(s.cmd.Context())
			if err == nil {
				err = s.tellLast(desk, max(info.Number, info.Trimmed+1)-1, ends)
			}
			if err != nil {
				yield(nil, err)
			} else if yieldDeleted(after, info.Trimmed, yield) {
				desk.Events(s.cmd.Context(), max(after, info.Trimmed), false)(yield)
			}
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

// tellLast tells ends of a running desk's first event after a number, since only that has the hash.
func (s *session) tellLast(desk *deskd.Remote, after uint64, ends func(client.Leaf)) error {
	var last client.Leaf
	for event, err := range desk.Events(s.cmd.Context(), after, false) {
		if err != nil {
			return err
		}
		last = client.Leaf{Number: event.Number, Hash: event.Hash}
		break
	}
	ends(last)
	return nil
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
