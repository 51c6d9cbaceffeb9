package holder

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
)

// retriesAtOnce keeps a long outbox from taking a timeout for each note.
const retriesAtOnce = 256

func OutboxCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "outbox",
		Short:   "List and retry the notes that 'send' left in doubt",
		Example: "  noterelay outbox retry --key wallet.key",
	}
	cmd.AddCommand(outboxListCommand(), outboxRetryCommand())
	return cmd
}

func emitSent(cmd *cobra.Command, sent client.Sent) error {
	return command.Emit(cmd, map[string]any{"id": sent.ID, "outcome": sent.Outcome, "note_id": sent.NoteID, "to": sent.To, "time": sent.NoteID.Time().UTC()},
		fmt.Sprintf("%v  id %q  of %s  to %v  note %v", sent.Outcome, sent.ID, sent.NoteID.Time().UTC().Format(command.TimeLayout), sent.To, sent.NoteID))
}

func outboxListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list --key FILE",
		Short:   "List the notes that are in doubt, and send nothing",
		Example: "  noterelay outbox list --key wallet.key",
	}
	return session.WithOutbox(cmd, func(_ *session.Session, outbox *client.Outbox) error {
		list, err := inDoubt(cmd, outbox)
		for _, sent := range list {
			err = errors.Join(err, emitSent(cmd, sent))
		}
		return err
	})
}

func inDoubt(cmd *cobra.Command, outbox *client.Outbox) ([]client.Sent, error) {
	list, err := outbox.InDoubt()
	if err == nil && len(list) == 0 && !command.WantsJSON(cmd) {
		command.Progress(cmd, "No notes are in doubt.")
	}
	return list, err
}

func outboxRetryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retry --key FILE [--id KEY]",
		Short: "Send the notes that are in doubt again",
		Long: `Send the notes that are in doubt again. They are the same bytes, so none is delivered
as a second note. It exits with 4 if some are still in doubt.`,
		Example: "  noterelay outbox retry --key wallet.key",
	}
	id := cmd.Flags().String("id", "", "retry only the note with this idempotency `key`")
	return session.WithOutbox(cmd, func(_ *session.Session, outbox *client.Outbox) (err error) {
		list := make([]client.Sent, 1)
		if cmd.Flags().Changed("id") {
			list[0], err = outbox.Get(*id)
		} else {
			list, err = inDoubt(cmd, outbox)
		}
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(retriesAtOnce)
		for i := range list {
			group.Go(func() error {
				result, err := outbox.Retry(cmd.Context(), list[i].ID)
				// The note may be another folder's by now.
				list[i].Outcome, list[i].NoteID = result.Outcome, cmp.Or(result.NoteID, list[i].NoteID)
				return err
			})
		}
		err = group.Wait()
		if errors.Is(err, client.ErrRefused) {
			err = command.ExitWith(statusOfRetries(list), err)
		}
		for _, sent := range list {
			err = errors.Join(err, emitSent(cmd, sent))
		}
		return err
	})
}

// statusOfRetries returns the exit status when a note was refused. That is the command's outcome only if all were.
func statusOfRetries(list []client.Sent) int {
	status := command.StatusRefused
	for _, sent := range list {
		switch sent.Outcome {
		case client.InDoubt:
			return command.StatusInDoubt
		case client.Saved:
			status = command.StatusFailed
		}
	}
	return status
}
