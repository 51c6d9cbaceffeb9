package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

// addKeyFlag adds a required --key, and returns the function that reads its file.
func addKeyFlag(cmd *cobra.Command, whose string) func() (client.Key, error) {
	path := cmd.Flags().String("key", "", "the key `file` of "+whose+" (required)")
	require(cmd, "key")
	return func() (client.Key, error) {
		key, err := keyInput.read(*path)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w ('noterelay keygen' makes a new key)", err)
		}
		if err == nil {
			makePrivate(cmd, *path)
		}
		return key, flagError("key", err)
	}
}

// makePrivate closes a key file that every user of the machine may read, as a copy or a checkout leaves it.
// Access for its group stays, since somebody may have chosen that.
func makePrivate(cmd *cobra.Command, path string) {
	const others = 0o007
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || info.Mode().Perm()&others == 0 || runtime.GOOS == "windows" {
		return
	}
	if err := os.Chmod(path, 0o600); err != nil {
		progress(cmd, "Every user of this machine can use the key in %q, and its mode could not be changed: %s", path, printable(err.Error()))
		return
	}
	progress(cmd, "Every user of this machine could use the key in %q. Now only its owner can.", path)
}

func emitAddress(cmd *cobra.Command, key client.Key) error {
	return emit(cmd, map[string]client.Address{"address": key.Address()}, key.Address().String())
}

func keygenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "keygen --out FILE",
		Short:   "Make a new key, and print its address",
		Long:    "Make a new key, and print its address. Only its owner can read the file. An existing file is never overwritten.",
		Example: "  noterelay keygen --out wallet.key",
	}
	newFile := addNewFileFlag(cmd, "key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		out, err := newFile()
		if err != nil {
			return err
		}
		key := client.GenerateKey()
		if err := client.SaveKey(out, key); err != nil {
			return flagError("out", err)
		}
		return emitAddress(cmd, key)
	}
	return offline(cmd)
}

func addressCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "address --key FILE",
		Short:   "Print the address of a key",
		Example: "  noterelay address --key net/desks/0.key",
	}
	loadKey := addKeyFlag(cmd, "a wallet, a desk or an auditor")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := loadKey()
		if err != nil {
			return err
		}
		return emitAddress(cmd, key)
	}
	return offline(cmd)
}
