package session

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
)

// WithRecords reads what the key's writer has stored, whether or not it runs.
func (s *Session) WithRecords(read func(*client.Records) error) error {
	state, err := s.Flags.StateDir()
	if err != nil {
		return err
	}
	return s.withRecordsIn(state, read)
}

// LatestStateDir returns the folder of the key's desk if that runs here, and otherwise --state.
func (s *Session) LatestStateDir() (string, error) {
	if desk, _ := s.FindDesk(); desk != nil && s.MayRead(desk) {
		return desk.State, nil
	}
	return s.Flags.StateDir()
}

// WithLatestRecords reads the folder that historyTo does, with all that is committed. That may include what the chain has lost.
func (s *Session) WithLatestRecords(read func(*client.Records) error) (err error) {
	state, err := s.LatestStateDir()
	if err != nil {
		return err
	}
	for range 5 {
		err = s.withRecordsIn(state, func(records *client.Records) error {
			if err := records.Refresh(s.Cmd.Context()); err != nil && !errors.Is(err, client.ErrAstray) {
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

func (s *Session) withRecordsIn(state string, read func(*client.Records) error) error {
	records, err := s.OpenRecords(s.Cmd.Context(), s.Key, state)
	if err != nil {
		return err
	}
	defer func() { _ = records.Close() }() // they only read
	return read(records)
}

// WithOutbox is AsWalletOrDesk for a command that works on the sender's outbox.
func WithOutbox(cmd *cobra.Command, run func(*Session, *client.Outbox) error) *cobra.Command {
	return AsWalletOrDesk(cmd, "the sender", func(s *Session) error {
		outbox, err := s.AwaitOutbox()
		if err != nil {
			return err
		}
		defer func() { _ = outbox.Close() }() // each change was synced as it was made
		err = run(s, outbox)
		if errors.Is(err, client.ErrUnknownKey) {
			return command.BadInput(fmt.Errorf("%w\nGive the --id and --key that it was used with. If 'send' drew the id, give its --state too, or repeat that command", err))
		}
		return err
	})
}

// AwaitOutbox waits its turn for as long as it takes, since each send holds the outbox for a bounded time.
func (s *Session) AwaitOutbox() (*client.Outbox, error) {
	state, err := s.Flags.StateDir()
	if err != nil {
		return nil, err
	}
	for {
		outbox, err := s.OpenOutbox(s.Cmd.Context(), s.Key, state)
		if !errors.Is(err, client.ErrLocked) || s.Cmd.Context().Err() != nil {
			return outbox, err
		}
		command.Progress(s.Cmd, "Waiting for other commands that use this key's outbox")
	}
}
