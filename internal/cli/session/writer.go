package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
)

// WriterOptions returns what every writer of the command line has in common.
func (s *Session) WriterOptions() (options client.WriterOptions, err error) {
	options.State, err = s.Flags.StateDir()
	if err == nil {
		options.State, err = filepath.Abs(options.State)
	}
	options.EarlierStates, _ = s.Cmd.Flags().GetStringArray(earlierStateFlag) // not every command has it
	// A command prints what it consumes, and would print it again from each new folder.
	options.KeepNothing = true
	options.Progress = command.NewMeter(s.Cmd, "Rebuilding from the chain")
	options.Draining = command.NewMeter(s.Cmd, "Draining the mailbox")
	return options, err
}

// OpenPartition opens the partition of the session's key. The account file may be "".
func (s *Session) OpenPartition(accountFile string, adjust ...func(*client.WriterOptions) error) (*client.Writer, error) {
	options, err := s.WriterOptions()
	if err != nil {
		return nil, err
	}
	if accountFile != "" {
		options.Account, err = command.AccountInput.Read(accountFile)
		if err != nil {
			return nil, command.FlagError("account", err)
		}
		if err := s.ProtectNewDesk(&options); err != nil {
			return nil, err
		}
	} else if err := s.keepDeskUnbegun(s.Cmd.Context()); err != nil {
		return nil, err
	}
	for _, change := range adjust {
		if err := change(&options); err != nil {
			return nil, err
		}
	}
	s.writer, err = s.OpenWriter(s.Cmd.Context(), s.Key, options)
	return s.writer, err
}

// OpenToConsume is OpenToTrade for a command that consumes notes, and has the flag --take-over.
func (s *Session) OpenToConsume(accountFile string, stated *StatedPolicy) (*client.Writer, error) {
	if err := s.SpareRunningDesk(); err != nil {
		return nil, err
	}
	writer, err := s.OpenToTrade(accountFile, func(options *client.WriterOptions) error {
		options.ChoosePolicy, options.KeepPayouts = stated.Choose, true
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = s.keepEarlyPolicy(stated)
	if err == nil {
		err = s.checkWhomToCredit(writer, stated, accountFile != "")
	}
	if err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	return writer, nil
}

const earlierStateFlag = "earlier-state"

func AddEarlierStateFlag(cmd *cobra.Command) {
	cmd.Flags().StringArray(earlierStateFlag, nil, "at the first write after an upgrade, also read this state `folder` of the earlier release; may be repeated")
}

func AddBindingFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("account", "", "the account `file` to bind a new desk's chain to; only its first write needs it")
}

const HowToJoin = "Run 'noterelay account join --account FILE --key FILE' first"

// keepDeskUnbegun stops a desk's key from beginning its chain outside its account, which cannot be undone.
func (s *Session) keepDeskUnbegun(ctx context.Context) error {
	if marked, err := files.IsDeskKey(s.Cmd.Flag("key").Value.String()); err != nil || !marked {
		return err
	}
	head, err := s.Head(ctx, s.Key, s.Key.Address())
	if err == nil && head.Number == 0 {
		return command.BadInput(errors.New("this is a desk's key that has not joined its account, and a write now would keep it out for good.\n" + HowToJoin))
	}
	return err
}

// PublishRefusals follows a write that succeeded. It begins no chain, and the next command goes on where it failed.
func (s *Session) PublishRefusals(writer *client.Writer) {
	if writer.State().Number == 0 {
		return
	}
	if err := writer.PublishRefusals(s.Cmd.Context()); err != nil {
		command.Progress(s.Cmd, "Keep this --state: the operators have not yet recorded all the ids that it refused (%s)", command.Printable(err.Error()))
	}
}

// AnswerCloses fails no command, since the auditor names a member that has not answered.
func (s *Session) AnswerCloses(writer *client.Writer) {
	answered, err := writer.AnswerCloses(s.Cmd.Context())
	if answered {
		command.Progress(s.Cmd, "Answered the auditor, who is closing the books.")
	}
	if err != nil {
		command.Progress(s.Cmd, "If an auditor is closing the books, it has no answer yet: %s", command.Printable(err.Error()))
	}
}

const RecoveryFlag = "recovery"

// RecoveryIn returns the desk's recovery key from a file, which it makes if that is missing.
func (s *Session) RecoveryIn(path string) (client.RecoveryKey, error) {
	if _, err := command.RecoveryInput.Read(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // this says what else the file is
		return client.RecoveryKey{}, command.FlagError(RecoveryFlag, err)
	}
	recovery, err := client.EnsureRecoveryKey(path, s.Key)
	return recovery, command.FlagError(RecoveryFlag, err)
}

// ProtectNewDesk has the transition that binds a chain to its account name a recovery key too.
// So there is no moment at which a thief of the desk's key could name one.
func (s *Session) ProtectNewDesk(options *client.WriterOptions) error {
	head, err := s.Head(s.Cmd.Context(), s.Key, s.Key.Address())
	if err != nil || head.Number > 0 {
		return err
	}
	options.Recovery, err = files.NamedRecovery(s.Cmd.Flag("key").Value.String())
	if err != nil || options.Recovery != (client.Address{}) { // a teller's was made with its card
		return err
	}
	path, _ := s.Cmd.Flags().GetString(RecoveryFlag) // "" for a command without the flag
	path = cmp.Or(path, files.RecoveryBeside(s.Cmd.Flag("key").Value.String()))
	recovery, err := s.RecoveryIn(path)
	if err != nil {
		return fmt.Errorf("%w\nThe desk has not joined. To keep its recovery key elsewhere, run 'noterelay account join --recovery FILE'", err)
	}
	options.Recovery = recovery.Secret.Address()
	command.Progress(s.Cmd, "The desk's recovery key is in %s. Once it has joined, move that file offline: whoever holds it controls the desk.", command.Printable(path))
	return nil
}
