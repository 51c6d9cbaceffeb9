package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/store"
)

type versionInfo struct {
	Version string `json:"version"`
	Format  int    `json:"format"`
	Clients int    `json:"client_protocol"`
	Peers   int    `json:"peer_protocol"`
	Store   int    `json:"store_format"`
	Go      string `json:"go"`
}

// buildVersion reads the tag or commit that the Go tool stamped into the program.
func buildVersion() versionInfo {
	info := versionInfo{"(devel)", format.Version, wire.ClientVersion, wire.PeerVersion, store.FormatVersion, runtime.Version()}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		info.Version = build.Main.Version
	}
	return info
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the program's version, and those of its protocols and formats",
		Example: "  noterelay version",
		RunE: func(cmd *cobra.Command, _ []string) error {
			info := buildVersion()
			return emit(cmd, info, fmt.Sprintf("noterelay %s (format %d, client protocol %d, peer protocol %d, store format %d, %s)",
				info.Version, info.Format, info.Clients, info.Peers, info.Store, info.Go))
		},
	}
}
