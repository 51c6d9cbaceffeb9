package account

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
)

func tellerAllowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "allow --key FILE --bank ADDRESS",
		Short: "Let a bank deposit to wallets, within limits",
		Long: `Change what a bank may deposit to the wallets of each teller whose key is given, and print that.
With no change it only prints. A teller with no limits for a bank declines all its deposits.
The tellers must be running, on any machine. A staff key will not do.

Each teller counts a day by itself, so the treasury's limit is the sum of theirs.
If the command exits with 4, the change may yet take effect: repeat it.`,
		Example: `  noterelay teller allow --key net/tellers --bank "$BANK" \
      --max-payment USD=500000 --max-daily USD=20000000`,
	}
	keyPath := cmd.Flags().String("key", "", "the `folder` of the tellers' keys, or one teller's file (required)")
	address := cmd.Flags().String("bank", "", "the bank's `address` (required)")
	none := cmd.Flags().Bool("none", false, "drop the limits that it had, so that it may deposit nothing else")
	addLimitFlags(cmd)
	command.Require(cmd, "key", "bank")
	return session.AsClient(cmd, func(s *session.Session) error {
		bank, bankErr := client.ParseAddress(*address)
		given, limitErr := withLimitFlags(cmd, nil)
		if err := errors.Join(command.FlagError("bank", bankErr), limitErr); err != nil {
			return err
		}
		if files.IsStaffKey(*keyPath) {
			return command.FlagError("key", errors.New("a staff key cannot let money in: give the tellers' own keys"))
		}
		keys, err := readTellerKeys(cmd, *keyPath)
		if err != nil {
			return err
		}
		if is, err := s.IsBank(cmd.Context(), bank); err != nil {
			return err
		} else if !is && len(given) > 0 {
			return command.FlagError("bank", errors.New("the treasury does not name that address as a bank"))
		}
		for _, teller := range keys {
			allowed, err := allowAt(s, teller.Key, bank, *none, *none || len(given) > 0)
			if errors.Is(err, client.ErrInDoubt) {
				err = command.ExitWith(command.StatusInDoubt, err)
			}
			if err != nil {
				return fmt.Errorf("teller %v: %w", teller.Address(), err)
			}
			if err := emitAllowance(cmd, teller.Address(), allowed.Limits); err != nil {
				return err
			}
		}
		return nil
	})
}

// allowAt returns a bank's allowance at one teller, as the command's flags have changed it.
func allowAt(s *session.Session, teller client.Key, bank client.Address, drop, set bool) (client.Controls, error) {
	allowed, err := s.Allowance(s.Cmd.Context(), teller, bank)
	if err != nil || !set {
		return allowed, err
	}
	if drop {
		allowed.Limits = nil
	}
	allowed.Limits, err = withLimitFlags(s.Cmd, allowed.Limits)
	if err != nil {
		return allowed, err
	}
	return allowed, s.SetAllowance(s.Cmd.Context(), teller, bank, allowed)
}

func emitAllowance(cmd *cobra.Command, teller client.Address, limits []client.Limit) error {
	listed, lines := listLimits(limits)
	text := fmt.Sprintf("Teller %v takes no deposits from this bank.", teller)
	if len(limits) > 0 {
		text = fmt.Sprintf("Teller %v takes from this bank%s", teller, lines)
	}
	return command.Emit(cmd, struct {
		Teller client.Address `json:"teller"`
		limitList
	}{teller, listed}, text)
}
