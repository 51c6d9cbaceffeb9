package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

func recallCommand() *cobra.Command {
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
	require(cmd, "id")
	addTakeOverFlag(cmd)
	return asKeyHolder(cmd, "the payer", func(s *session) error {
		if *id == "" {
			return flagError("id", errors.New("it is empty"))
		}
		result, err := s.recall(*id)
		if errors.Is(err, client.ErrUnknownKey) {
			return flagError("id", fmt.Errorf("this key has no saved payment under %.80q", *id))
		} else if hasNoOutcome(err) {
			return err
		}
		emitOutcome(cmd, *id, result)
		switch {
		case result.Outcome == client.Saved:
			return nil
		case result.Outcome == client.InDoubt:
			return exitWith(statusInDoubt, fmt.Errorf("%w\nIt may take effect. To settle it, repeat the command", err))
		case errors.Is(err, client.ErrTooSoon):
			err = fmt.Errorf("%w\nRepeat the command once it has", err)
		}
		return exitWith(statusRefused, err)
	})
}

func (s *session) recall(id string) (client.Result, error) {
	desk, err := s.findDesk()
	if desk != nil && err == nil {
		return desk.Recall(s.cmd.Context(), id)
	} else if err == nil {
		err = s.spareRunningDesk()
	}
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	writer, err := s.openWriter("")
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	defer func() { _ = writer.Close() }() // what matters was synced before Recall returned
	return writer.Recall(s.cmd.Context(), id)
}
