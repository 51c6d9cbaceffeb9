package command

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/text/unicode/norm"
)

// FoundingName gives a name that is part of an id in one Unicode form, so that founders who type the same letters get the same id.
func FoundingName(typed string) string { return norm.NFC.String(typed) }

// Require marks flags as required.
func Require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

func CheckIndex(flag string, index, count int) error {
	if index < 0 || index >= count {
		return BadInput(fmt.Errorf("%s takes 0 to %d in this network, not %d", flag, count-1, index))
	}
	return nil
}

// AddNewFileFlag adds a required --out. The function that it returns refuses a name that is taken.
func AddNewFileFlag(cmd *cobra.Command, what string) func() (string, error) {
	out := cmd.Flags().String("out", "", "the "+what+" `file` to create (required)")
	Require(cmd, "out")
	return func() (string, error) {
		if _, err := os.Lstat(*out); err == nil {
			return "", FlagError("out", fmt.Errorf("%s exists, and is left as it is: choose another name", *out))
		}
		return *out, nil
	}
}

// MakeRoomFor creates a private folder, unless one of the files is there already.
func MakeRoomFor(dir string, paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return BadInput(fmt.Errorf("%s exists, and is left as it is: choose another place", path))
		}
	}
	return BadInput(os.MkdirAll(dir, 0o700))
}
