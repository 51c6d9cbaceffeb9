package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

func accountHandOverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hand-over --key FILE --to ADDRESS",
		Short: "Give a desk's balance and its debts to wallets to another desk, so that it can leave",
		Long: `Consume the notes that wait, and then give this desk's balance, and all that it owes to
wallets, to another desk of its account. Stop the desk first. Repeating this is safe.

This cannot be undone: the desk takes no payments afterwards. Remove it from the account
as soon as the other desk has received, since wallets cannot spend that money until then.`,
		Example: "  noterelay account hand-over --key fx.key --to \"$(noterelay address --key rates.key)\"",
	}
	to := cmd.Flags().String("to", "", "the `address` of the desk that takes over (required)")
	require(cmd, "to")
	addTakeOverFlag(cmd)
	addCreditFlag(cmd)
	addEarlierStateFlag(cmd)
	return asKeyHolder(cmd, "the desk that leaves", func(s *session) error {
		heir, err := client.ParseAddress(*to)
		if err != nil {
			return flagError("to", err)
		}
		if desk, err := s.findDesk(); err != nil {
			return err
		} else if desk != nil {
			return badInput(errors.New("this key's desk is running: stop it first"))
		}
		stated, err := s.statedPolicy()
		if err != nil {
			return err
		}
		writer, err := s.openToConsume("", stated)
		if err != nil {
			return err
		}
		defer func() { _ = writer.Close() }() // commits are synced as they happen
		if err := s.printConsumed(writer, func(ctx context.Context) error { return writer.HandOver(ctx, heir) }); err != nil {
			return err
		}
		return emit(cmd, map[string]any{"heir": heir},
			fmt.Sprintf("All has gone to %v. Once that desk has received it, remove this one with 'account propose', 'sign' and 'apply'.", heir))
	})
}
