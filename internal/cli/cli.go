// Package cli is the noterelay command line. Each file holds one group of
// commands, and newRoot lists the groups. What they share is in connection.go
// (the client flags), writer.go, inputs.go, newfile.go, output.go and exit.go.
//
// A command returns its error, which Main prints. It wraps it with badInput or
// exitWith for a status other than 1, and prints its results with emit.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// Main runs the command that args name, until it ends or ctx does, and returns the exit status.
func Main(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	stdout, stderr = interruptibleBy(ctx, stdout), interruptibleBy(ctx, stderr)
	root := newRoot(stdout, stderr)
	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(ctx)
	if log, ok := cmd.ErrOrStderr().(*serviceLog); ok {
		stderr = log
		defer log.flush()
	}
	if err == nil {
		return statusDone
	}
	_, _ = fmt.Fprintln(stderr, "noterelay:", printableLines(err.Error()))
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.status
	}
	// No command ran, so the arguments were at fault.
	_, _ = fmt.Fprintf(stderr, "Run '%s --help' for its usage and an example.\n", cmd.CommandPath())
	return statusBadInput
}

func newRoot(stdout, stderr io.Writer) *cobra.Command {
	root := &cobra.Command{
		Use:   "noterelay",
		Short: "A store-and-forward relay for encrypted notes, run by independent operators",
		Long: `A store-and-forward relay for encrypted notes, run by independent operators.

Exit status: 0 done or saved, 1 failed, 2 bad usage or input,
3 refused (it will never take effect), 4 in doubt (repeat it with the same --id).`,
		Example:       "  noterelay demo",
		Version:       buildVersion().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.PersistentFlags().Bool("json", false, "print JSON, one object a line")
	addGroup(root, "Try it on this machine:", demoCommand(), devCommand())
	addGroup(root, "Send and receive:", keygenCommand(), addressCommand(),
		sendCommand(), payCommand(), inboxCommand(), receiveCommand(), balanceCommand(),
		statementCommand(), fateCommand(), recallCommand(), outboxCommand())
	addGroup(root, "Run a till:", requestCommand(), saleCommand(), refundCommand())
	addGroup(root, "Run a treasury:", accountCommand(), deskCommand(), tellerCommand(), directoryCommand(), proveCommand(), discloseCommand())
	addGroup(root, "Watch and verify:", statusCommand(), checkupCommand(), liveCommand(), rootCommand(), auditCommand(), closeCommand(), saveCommand(), verifyCommand())
	addGroup(root, "Operate:", operatorCommand(), networkCommand(), seatCommand(), nodeCommand(), gatewayCommand(), tokenCommand())
	addGroup(root, "Measure:", benchCommands()...)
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
		cmd.RunE = func(cmd *cobra.Command, args []string) error { return exitWith(statusFailed, run(cmd, args)) }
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

// require marks flags as required.
func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}
