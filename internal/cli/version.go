package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

type versionInfo struct {
	Version string `json:"version"`
	Build   string `json:"build"`
	Format  int    `json:"format"`
	Clients int    `json:"client_protocol"`
	Peers   int    `json:"peer_protocol"`
	Store   int    `json:"store_format"`
	Loops   int    `json:"max_loops"`
	Go      string `json:"go"`
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the program's version, and those of its protocols and formats",
		Example: "  noterelay version",
		RunE: func(cmd *cobra.Command, _ []string) error {
			info := versionInfo{command.Version, command.Build(), format.Version, wire.ClientVersion, wire.PeerVersion,
				storeFormat, wire.MaxLoops, runtime.Version()}
			return command.Emit(cmd, info, fmt.Sprintf("noterelay %s (build %s, format %d, client protocol %d, peer protocol %d, store format %d, %s)",
				info.Version, info.Build, info.Format, info.Clients, info.Peers, info.Store, info.Go))
		},
	}
}
