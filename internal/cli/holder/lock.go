package holder

import (
	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
)

func LockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lock --key FILE",
		Short: "Give a key's file a passphrase, or change it",
		Long: `Give a key's file a passphrase, or change it. Commands then ask for it at the terminal,
or read it from the file that ` + command.PassphraseVariable + ` names.

Copies and backups from before stay readable. A forgotten passphrase loses the key.`,
		Example: "  noterelay lock --key wallet.key",
	}
	loadKey := command.AddKeyFlag(cmd, "anyone")
	file := cmd.Flags().String("new", "", "the `file` whose first line is the new passphrase (default: ask)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := loadKey()
		if err != nil {
			return err
		}
		passphrase, err := command.NewPassphrase(*file)
		if err != nil {
			return command.FlagError("new", err)
		}
		path := cmd.Flag("key").Value.String()
		if err := command.Keyring.LockKey(path, passphrase); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]any{"address": key.Wallet(), "locked": true},
			command.Printable(path)+" is locked. Delete any copy from before.")
	}
	return session.Offline(cmd)
}

func UnlockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "unlock --key FILE",
		Short:   "Take the passphrase off a key's file",
		Example: "  noterelay unlock --key wallet.key",
	}
	loadKey := command.AddKeyFlag(cmd, "anyone")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := loadKey()
		if err != nil {
			return err
		}
		path := cmd.Flag("key").Value.String()
		if err := command.Keyring.UnlockKey(path); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]any{"address": key.Wallet(), "locked": false},
			command.Printable(path)+" has no passphrase.")
	}
	return session.Offline(cmd)
}
