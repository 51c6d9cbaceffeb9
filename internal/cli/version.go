package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the program's version, and those of its protocols and formats",
		Example: "  noterelay version",
		RunE: func(cmd *cobra.Command, _ []string) error {
			info := command.BuildVersion()
			return command.Emit(cmd, info, fmt.Sprintf("noterelay %s (format %d, client protocol %d, peer protocol %d, store format %d, %s)",
				info.Version, info.Format, info.Clients, info.Peers, info.Store, info.Go))
		},
	}
}
