// Package cli is the noterelay command line. newRoot lists the commands, which live in a package
// for each kind of user: holder, account, auditor, watch, operator and dev.
// All of them build on package command, and those that call the network on package session.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/account"
	"noterelay.example/noterelay/internal/cli/auditor"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/holder"
	"noterelay.example/noterelay/internal/cli/statement"
	"noterelay.example/noterelay/internal/cli/watch"
)

// Main runs the command that args name, until it ends or ctx does, and returns the exit status.
func Main(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	stdout, stderr = command.InterruptibleBy(ctx, stdout), command.InterruptibleBy(ctx, stderr)
	root := newRoot(stdout, stderr)
	cmd, err := run(ctx, root, args)
	if log, ok := cmd.ErrOrStderr().(*command.ServiceLog); ok {
		stderr = log
		defer log.Flush()
	}
	if err == nil {
		return command.StatusDone
	}
	_, _ = fmt.Fprintln(stderr, "noterelay:", command.PrintableLines(err.Error()))
	if exit, ok := errors.AsType[*command.ExitError](err); ok {
		return exit.Status
	}
	// No command ran, so the arguments were at fault.
	_, _ = fmt.Fprintf(stderr, "Run '%s --help' for its usage and an example.\n", cmd.CommandPath())
	return command.StatusBadInput
}

// run returns the command that args name, and its error.
func run(ctx context.Context, root *cobra.Command, args []string) (*cobra.Command, error) {
	if cmd, flags, err := root.Find(args); err == nil {
		if err := command.CheckRepeats(cmd, flags); err != nil {
			return cmd, err
		}
	}
	root.SetArgs(args)
	return root.ExecuteContextC(ctx)
}

func newRoot(stdout, stderr io.Writer) *cobra.Command {
	root := &cobra.Command{
		Use:   "noterelay",
		Short: "A store-and-forward relay for encrypted notes, run by independent operators",
		Long: `A store-and-forward relay for encrypted notes, run by independent operators.

Exit status: 0 done or saved, 1 failed, 2 bad usage or input,
3 refused (it will never take effect), 4 in doubt (repeat it with the same --id).`,
		Example:       "  noterelay demo",
		Version:       command.Version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.PersistentFlags().Bool("json", false, "print JSON, one object a line")
	command.MarkSettings(root.PersistentFlags(), "json")
	addTrialCommands(root)
	addGroup(root, "Send and receive:", holder.KeygenCommand(), holder.AddressCommand(),
		holder.LockCommand(), holder.UnlockCommand(), holder.WalletCommand(),
		holder.SendCommand(), holder.PayCommand(), holder.InboxCommand(), holder.ReceiveCommand(), holder.BalanceCommand(),
		statement.Command(), holder.FateCommand(), holder.RecallCommand(), holder.ReconcileCommand(), holder.OutboxCommand())
	addGroup(root, "Trade:", holder.OfferCommand(), holder.RepriceCommand(), holder.OffersCommand(), holder.TakeCommand(), holder.CancelCommand())
	addGroup(root, "Run a till:", holder.RequestCommand(), holder.SaleCommand(), holder.RefundCommand())
	addGroup(root, "Run a treasury:", account.Command(), account.DeskCommand(), account.TellerCommand(), account.DirectoryCommand(), auditor.ProveCommand(), auditor.DiscloseCommand())
	addGroup(root, "Run a bank:", account.BankCommand())
	addGroup(root, "Watch and verify:", watch.StatusCommand(), account.CheckupCommand(), watch.LiveCommand(), auditor.RootCommand(), auditor.AuditCommand(), auditor.CloseCommand(), auditor.SaveCommand(), auditor.VerifyCommand())
	addNodeCommands(root)
	root.AddCommand(versionCommand())
	setUpHelp(root)
	markFailures(root)
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// markFailures tells the errors of commands from cobra's own, which are all about
// usage. It also makes a missing or unknown subcommand an error, as cobra does not.
func markFailures(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			return command.ExitWith(command.StatusFailed, run(cmd, args))
		}
	} else if cmd.HasSubCommands() && cmd.HasParent() {
		cmd.RunE = func(cmd *cobra.Command, _ []string) error {
			return fmt.Errorf("%s needs a subcommand", cmd.Name())
		}
	}
	if cmd.Args == nil && cmd.HasParent() {
		cmd.Args = cobra.NoArgs
	}
	for _, child := range cmd.Commands() {
		markFailures(child)
	}
}
