package command

import (
	"runtime"
	"runtime/debug"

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
	Loops   int    `json:"max_loops"`
	Go      string `json:"go"`
}

// BuildVersion reads the tag or commit that the Go tool stamped into the program.
func BuildVersion() versionInfo {
	info := versionInfo{"(devel)", format.Version, wire.ClientVersion, wire.PeerVersion, store.FormatVersion, wire.MaxLoops, runtime.Version()}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		info.Version = build.Main.Version
	}
	return info
}
