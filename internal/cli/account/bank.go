package account

import (
	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/holder"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/cli/statement"
)

func BankCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bank",
		Short:   "Run a bank: deposit, settle or return payouts, and match the day's file",
		Example: "  noterelay bank run --key net/bank.key --listen 127.0.0.1:7700 --secret bank.secret",
	}
	cmd.AddCommand(bankRunCommand())
	cmd.AddCommand(bankService.commands()...)
	cmd.AddCommand(holder.DepositCommand(), holder.SettleCommand(), holder.ReturnCommand(), statement.MatchCommand())
	return cmd
}

func bankRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --key FILE",
		Short: "Be the bank's writer: take payouts as they arrive, and serve the API",
		Long: `Be the bank's writer until interrupted: take payouts as they arrive, and serve an HTTP API
on loopback, which GET /openapi.json describes. While it runs, this user's other commands
with the key go through it.

Starting it takes over from any earlier writer, here or on another machine. The operators
keep each payout, with its memo, until the bookmark has passed it.

--max-payment and --max-daily bound the bank's deposits.`,
		Example: "  noterelay bank run --key net/bank.key --listen 127.0.0.1:7700 --secret bank.secret",
	}
	configure := bankService.addRunFlags(cmd)
	return session.AsKeyHolder(cmd, "the bank", func(s *session.Session) error {
		cfg, err := configure(s)
		if err != nil {
			return err
		}
		cfg.Writer.Bank = true
		return runDesk(s, cfg)
	})
}
