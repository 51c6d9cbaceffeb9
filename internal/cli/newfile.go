package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

// addNewFileFlag adds a required --out. The function that it returns refuses a name that is taken.
func addNewFileFlag(cmd *cobra.Command, what string) func() (string, error) {
	out := cmd.Flags().String("out", "", "the "+what+" `file` to create (required)")
	require(cmd, "out")
	return func() (string, error) {
		if _, err := os.Lstat(*out); err == nil {
			return "", flagError("out", fmt.Errorf("%s exists, and is left as it is: choose another name", *out))
		}
		return *out, nil
	}
}

// makeRoomFor creates a private folder, unless one of the files is there already.
func makeRoomFor(dir string, paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return badInput(fmt.Errorf("%s exists, and is left as it is: choose another place", path))
		}
	}
	return badInput(os.MkdirAll(dir, 0o700))
}
