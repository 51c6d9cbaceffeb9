package holder

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
)

func RecallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recall --key FILE --id KEY",
		Short: "Take back a payment that its payee has never claimed",
		Long: `Take back a payment to a wallet whose key was never used, such as a mistyped or lost one.
'fate' calls that unclaimed. It can be recalled once the treasury's period has passed,
which is seven days unless the treasury chose another.

It ends as saved (exit status 0: the money is coming back), refused (3: nothing has
moved) or in doubt (4). Repeating it is always safe. A desk that is not running
has the money after its next 'receive'. For such a desk, this command becomes its writer.
The key of a desk that has left can still recall, and the money goes to its heir.`,
		Example: "  noterelay recall --key net/desks/0.key --id wages-17",
	}
	id := cmd.Flags().String("id", "", "the idempotency `key` that it was paid under (required)")
	command.Require(cmd, "id")
	session.AddTakeOverFlag(cmd)
	return session.AsKeyHolder(cmd, "the payer", func(s *session.Session) error {
		if *id == "" {
			return command.FlagError("id", errors.New("it is empty"))
		}
		result, err := recall(s, *id)
		if errors.Is(err, client.ErrUnknownKey) {
			return command.FlagError("id", fmt.Errorf("this key has no saved payment under %.80q", *id))
		} else if hasNoOutcome(err) && command.HidesOutcome(err) { // that tells nothing of an earlier try
			result = client.Result{Outcome: client.InDoubt, Err: err}
		} else if hasNoOutcome(err) {
			return err
		}
		emitOutcome(cmd, *id, result)
		switch {
		case result.Outcome == client.Saved:
			return nil
		case errors.Is(err, client.ErrKeyReplaced): // no repeat with this key would settle it
			return command.ExitWith(command.StatusInDoubt, err)
		case result.Outcome == client.InDoubt:
			return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w\nIt may take effect. To settle it, repeat the command", err))
		case errors.Is(err, client.ErrTooSoon):
			err = fmt.Errorf("%w\nRepeat the command once it has", err)
		}
		return command.ExitWith(command.StatusRefused, err)
	})
}

func recall(s *session.Session, id string) (client.Result, error) {
	desk, err := s.FindDesk()
	if desk != nil && err == nil {
		return desk.Recall(s.Cmd.Context(), id)
	} else if err == nil {
		err = s.SpareRunningDesk()
	}
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	writer, err := s.OpenToTrade("")
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	defer func() { _ = writer.Close() }() // what matters was synced before Recall returned
	return writer.Recall(s.Cmd.Context(), id)
}
