package command

import "runtime/debug"

// Version is the number of this release. CHANGELOG.md has a section for each.
const Version = "0.8.0"

// Build reads the tag or commit that the Go tool stamped into the program.
func Build() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
