package command

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

// AddKeyFlag adds a required --key, and returns the function that reads its file.
func AddKeyFlag(cmd *cobra.Command, whose string) func() (client.Key, error) {
	path := cmd.Flags().String("key", "", "the key `file` of "+whose+" (required)")
	Require(cmd, "key")
	return func() (client.Key, error) {
		key, err := KeyInput.Read(*path)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w ('noterelay keygen' makes a new key)", err)
		}
		if err == nil {
			MakePrivate(cmd, *path)
		}
		return key, FlagError("key", err)
	}
}

// MakePrivate closes a key file that every user of the machine may read, as a copy or a checkout leaves it.
// Access for its group stays, since somebody may have chosen that.
func MakePrivate(cmd *cobra.Command, path string) {
	const others = 0o007
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || info.Mode().Perm()&others == 0 || runtime.GOOS == "windows" {
		return
	}
	if err := os.Chmod(path, 0o600); err != nil {
		Progress(cmd, "Every user of this machine can use the key in %q, and its mode could not be changed: %s", path, Printable(err.Error()))
		return
	}
	Progress(cmd, "Every user of this machine could use the key in %q. Now only its owner can.", path)
}
