package holder

import (
	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
)

func emitAddress(cmd *cobra.Command, key client.Key) error {
	return command.Emit(cmd, map[string]client.Address{"address": key.Wallet()}, key.Wallet().String())
}

// A keySaver creates a key's file.
type keySaver func(path string, key client.Key) error

// addLockFlag adds --lock. The function that it returns asks for the passphrase, if one is wanted.
func addLockFlag(cmd *cobra.Command) func() (keySaver, error) {
	lock := cmd.Flags().Bool("lock", false, "give the file a passphrase, as 'noterelay lock' does")
	return func() (keySaver, error) {
		if !*lock {
			return client.SaveKey, nil
		}
		passphrase, err := command.NewPassphrase("")
		save := func(path string, key client.Key) error { return client.SaveLockedKey(path, key, passphrase) }
		return save, command.FlagError("lock", err)
	}
}

func KeygenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "keygen --out FILE",
		Short:   "Make a new key, and print its address",
		Long:    "Make a new key, and print its address. Only its owner can read the file. An existing file is never overwritten.",
		Example: "  noterelay keygen --out wallet.key",
	}
	newFile := command.AddNewFileFlag(cmd, "key")
	saver := addLockFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		out, err := newFile()
		if err != nil {
			return err
		}
		key := client.GenerateKey()
		save, err := saver()
		if err != nil {
			return err
		}
		if err := save(out, key); err != nil {
			return command.FlagError("out", err)
		}
		return emitAddress(cmd, key)
	}
	return session.Offline(cmd)
}

func AddressCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "address --key FILE",
		Short:   "Print the address of a key",
		Example: "  noterelay address --key net/desks/0.key",
	}
	loadKey := command.AddKeyFlag(cmd, "a wallet, a desk or an auditor")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := loadKey()
		if err != nil {
			return err
		}
		return emitAddress(cmd, key)
	}
	return session.Offline(cmd)
}
