package cli

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
)

// writerOptions returns what every writer of the command line has in common.
func (s *session) writerOptions() (options client.WriterOptions, err error) {
	options.State, err = s.flags.stateDir()
	if err == nil {
		options.State, err = filepath.Abs(options.State)
	}
	options.EarlierStates, _ = s.cmd.Flags().GetStringArray(earlierStateFlag) // not every command has it
	options.Progress = newMeter(s.cmd, "Rebuilding from the chain")
	options.Draining = newMeter(s.cmd, "Draining the mailbox")
	return options, err
}

// openWriter opens the partition of the session's key. The account file may be "".
func (s *session) openWriter(accountFile string, adjust ...func(*client.WriterOptions) error) (*client.Writer, error) {
	options, err := s.writerOptions()
	if err != nil {
		return nil, err
	}
	if accountFile != "" {
		options.Account, err = accountInput.read(accountFile)
		if err != nil {
			return nil, flagError("account", err)
		}
		if err := s.protectNewDesk(&options); err != nil {
			return nil, err
		}
	} else if err := s.keepDeskUnbegun(s.cmd.Context()); err != nil {
		return nil, err
	}
	for _, change := range adjust {
		if err := change(&options); err != nil {
			return nil, err
		}
	}
	s.writer, err = s.OpenWriter(s.cmd.Context(), s.key, options)
	return s.writer, err
}

// openToConsume is openWriter for a command that consumes notes, and has the flag --take-over.
func (s *session) openToConsume(accountFile string, stated *statedPolicy) (*client.Writer, error) {
	if err := s.spareRunningDesk(); err != nil {
		return nil, err
	}
	writer, err := s.openWriter(accountFile, func(options *client.WriterOptions) error {
		options.ChoosePolicy = stated.choose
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

func addEarlierStateFlag(cmd *cobra.Command) {
	cmd.Flags().StringArray(earlierStateFlag, nil, "at the first write after an upgrade, also read this state `folder` of the earlier release; may be repeated")
}

func addBindingFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("account", "", "the account `file` to bind a new desk's chain to; only its first write needs it")
}

const howToJoin = "Run 'noterelay account join --account FILE --key FILE' first"

// keepDeskUnbegun stops a desk's key from beginning its chain outside its account, which cannot be undone.
func (s *session) keepDeskUnbegun(ctx context.Context) error {
	if marked, err := files.IsDeskKey(s.cmd.Flag("key").Value.String()); err != nil || !marked {
		return err
	}
	head, err := s.Head(ctx, s.key, s.key.Address())
	if err == nil && head.Number == 0 {
		return badInput(errors.New("this is a desk's key that has not joined its account, and a write now would keep it out for good.\n" + howToJoin))
	}
	return err
}

// publishRefusals follows a write that succeeded. It begins no chain, and the next command goes on where it failed.
func (s *session) publishRefusals(writer *client.Writer) {
	if writer.State().Number == 0 {
		return
	}
	if err := writer.PublishRefusals(s.cmd.Context()); err != nil {
		progress(s.cmd, "Keep this --state: the operators have not yet recorded all the ids that it refused (%s)", printable(err.Error()))
	}
}
