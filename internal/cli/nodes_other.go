//go:build !linux

package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
)

// storeFormat is none, since nodes run only on Linux.
const storeFormat = 0

func addTrialCommands(root *cobra.Command) {
	root.Example = "  noterelay keygen --out wallet.key"
	addLinuxOnly(root, "demo", "dev")
}

func addNodeCommands(root *cobra.Command) {
	addLinuxOnly(root, "operator", "network", "seat", "node", "gateway", "token", "bench", "check")
}

// addLinuxOnly makes commands of the manual say why they are missing.
func addLinuxOnly(root *cobra.Command, names ...string) {
	for _, name := range names {
		root.AddCommand(&cobra.Command{
			Use: name, Hidden: true, DisableFlagParsing: true, Args: cobra.ArbitraryArgs,
			RunE: func(*cobra.Command, []string) error {
				return command.ExitWith(command.StatusBadInput, errors.New(name+" runs only on Linux, as nodes do"))
			},
		})
	}
}
