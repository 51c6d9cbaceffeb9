package dev

import (
	"errors"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/demo"
)

func DemoCommand() *cobra.Command {
	var keep bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Show the whole job on a throwaway network, then check it",
		Long: `Start five operators, trade with 60 desks, shop while the payroll desk is stopped, kill an
operator, and audit the treasury. It takes under a minute and cleans up, on Ctrl-C too.`,
		Example: "  noterelay demo --keep",
		RunE: func(cmd *cobra.Command, _ []string) error {
			narration := cmd.OutOrStdout()
			if command.WantsJSON(cmd) {
				narration = cmd.ErrOrStderr()
			}
			// A closed terminal or pipe must not leave the folder behind either.
			signal.Ignore(syscall.SIGPIPE)
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
			defer stop()
			summary, err := demo.Run(ctx, narration, keep)
			if err != nil && ctx.Err() != nil {
				return errors.New("interrupted; the demo's network is stopped and removed")
			} else if err != nil {
				return err
			}
			return command.Emit(cmd, struct {
				OK bool `json:"ok"`
				demo.Summary
			}{true, summary}, "\nAll checks passed, and the network is removed. For one that stays: noterelay dev up --dir net")
		},
	}
	cmd.Flags().BoolVar(&keep, "keep", false, "keep trading after the checks, for the live page, until Ctrl-C")
	return cmd
}
