package account

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/holder"
	"noterelay.example/noterelay/internal/cli/session"
)

func accountHandOverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hand-over --key FILE --to ADDRESS",
		Short: "Give a desk's balance and its debts to wallets to another desk, so that it can leave",
		Long: `Consume the notes that wait, and then give this desk's balance, and all that it owes to
wallets, to another desk of its account. Stop the desk first. Repeating this is safe.

This cannot be undone: the desk takes no payments afterwards. Remove it from the account
as soon as the other desk has received, since payments to it wait until then.`,
		Example: "  noterelay account hand-over --key fx.key --to \"$(noterelay address --key rates.key)\"",
	}
	to := cmd.Flags().String("to", "", "the `address` of the desk that takes over (required)")
	command.Require(cmd, "to")
	session.AddTakeOverFlag(cmd)
	session.AddCreditFlag(cmd)
	session.AddEarlierStateFlag(cmd)
	return session.AsKeyHolder(cmd, "the desk that leaves", func(s *session.Session) error {
		heir, err := client.ParseAddress(*to)
		if err != nil {
			return command.FlagError("to", err)
		}
		if desk, err := s.FindDesk(); err != nil {
			return err
		} else if desk != nil {
			return command.BadInput(errors.New("this key's desk is running: stop it first"))
		}
		stated, err := s.ReadStatedPolicy()
		if err != nil {
			return err
		}
		writer, err := s.OpenToConsume("", stated)
		if err != nil {
			return err
		}
		defer func() { _ = writer.Close() }() // commits are synced as they happen
		if err := holder.PrintConsumed(s, writer, func(ctx context.Context) error { return writer.HandOver(ctx, heir) }); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]any{"heir": heir},
			fmt.Sprintf("All has gone to %v, but for any money in offers or takes, which follows after the removal.\n"+
				"Once that desk has received it, remove this one with 'account propose', 'sign' and 'apply'.", heir))
	})
}
