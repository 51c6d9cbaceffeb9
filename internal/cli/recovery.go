package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

const recoveryFlag = "recovery"

var recoveryInput = input[client.RecoveryKey]{"a recovery key", "'noterelay account join' or 'noterelay desk protect' makes one", client.LoadRecoveryKey}

func deskProtectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "protect --key FILE --recovery FILE",
		Short: "Give a desk a recovery key, which can replace its key",
		Long: `Make a recovery key if its file is missing, and have the desk's chain name it for good.
Then move that file offline: whoever holds it controls the desk. 'account join' does this
by itself, so this is for a desk that joined in another way.

This writes one transition, so stop the desk first. Repeating it is safe.`,
		Example: "  noterelay desk protect --key fx.key --recovery fx.recovery",
	}
	path := cmd.Flags().String(recoveryFlag, "", "the recovery key's `file`, which is made if it is missing (required)")
	require(cmd, recoveryFlag)
	addTakeOverFlag(cmd)
	return asKeyHolder(cmd, "the desk", func(s *session) error {
		if err := s.protect(*path); err != nil {
			return err
		}
		return emit(cmd, map[string]any{"address": s.key.Address()},
			fmt.Sprintf("The desk's chain names the recovery key in %s. Move that file offline.", printable(*path)))
	})
}

func (s *session) protect(path string) error {
	head, headErr := s.Head(s.cmd.Context(), s.key, s.key.Address())
	named, err := s.RecoveryOf(s.cmd.Context(), s.key)
	if err := errors.Join(headErr, err); err != nil {
		return err
	}
	if head.Account == (client.Hash{}) {
		return flagError("key", errors.New("only a desk that has joined an account can have a recovery key.\n"+howToJoin))
	}
	recovery, err := s.recoveryIn(path, named == client.Address{})
	switch {
	case err != nil:
		return err
	case named == recovery.Secret.Address():
		return nil
	case named != client.Address{}:
		return exitWith(statusRefused, errors.New("the desk's chain names another recovery key, and that cannot be changed"))
	}
	if err := s.spareRunningDesk(); err != nil {
		return err
	}
	writer, err := s.openWriter("", func(options *client.WriterOptions) error {
		options.Recovery = recovery.Secret.Address()
		return nil
	})
	if err != nil {
		return err
	}
	if err := errors.Join(writer.Claim(s.cmd.Context()), writer.Close()); err != nil {
		return exitWith(statusInDoubt, fmt.Errorf("%w\nKeep %s, and repeat this command to settle it", err, path))
	}
	return nil
}

// recoveryIn returns the desk's recovery key from a file. If that is missing it returns a new key, which it may save there.
func (s *session) recoveryIn(path string, save bool) (client.RecoveryKey, error) {
	recovery, err := recoveryInput.read(path)
	if errors.Is(err, fs.ErrNotExist) {
		recovery, err = client.NewRecoveryKey(s.key), nil
		if save {
			err = client.SaveRecoveryKey(path, recovery)
		}
	}
	if err == nil && recovery.Desk.Address() != s.key.Address() {
		err = fmt.Errorf("%s is the recovery key of another desk", path)
	}
	return recovery, flagError(recoveryFlag, err)
}

// protectNewDesk has the transition that binds a chain to its account name a recovery key too.
// So there is no moment at which a thief of the desk's key could name one.
func (s *session) protectNewDesk(options *client.WriterOptions) error {
	head, err := s.Head(s.cmd.Context(), s.key, s.key.Address())
	if err != nil || head.Number > 0 {
		return err
	}
	path, _ := s.cmd.Flags().GetString(recoveryFlag) // "" for a command without the flag
	path = cmp.Or(path, strings.TrimSuffix(s.cmd.Flag("key").Value.String(), ".key")+".recovery")
	recovery, err := s.recoveryIn(path, true)
	if err != nil {
		return fmt.Errorf("%w\nThe desk has not joined. To keep its recovery key elsewhere, run 'noterelay account join --recovery FILE'", err)
	}
	options.Recovery = recovery.Secret.Address()
	progress(s.cmd, "The desk's recovery key is in %s. Once it has joined, move that file offline: whoever holds it controls the desk.", printable(path))
	return nil
}

// warnIfUnprotected is for a desk that joined without a recovery key.
func (s *session) warnIfUnprotected(log *slog.Logger) {
	if named, err := s.RecoveryOf(s.cmd.Context(), s.key); err == nil && named == (client.Address{}) {
		log.Warn("this desk has no recovery key, so a thief of its key could keep it for good: stop it, and run 'noterelay desk protect'")
	}
}

func deskRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover --recovery FILE --out FILE",
		Short: "Replace a desk's stolen or lost key",
		Long: `Stop every earlier key of a desk for good, and write a new one with the same address.
What the earlier keys have paid stands. The chain forgets whom it credits, since a
thief may have changed that, so give --credit-from at the desk's next start.

If the command fails, repeat it.`,
		Example: "  noterelay desk recover --recovery fx.recovery --out fx-2.key",
	}
	path := cmd.Flags().String(recoveryFlag, "", "the recovery key's `file` (required)")
	require(cmd, recoveryFlag)
	newFile := addNewFileFlag(cmd, "key")
	return asClient(cmd, func(s *session) error {
		recovery, readErr := recoveryInput.read(*path)
		out, outErr := newFile()
		_, folderErr := os.Stat(filepath.Dir(out))
		if err := errors.Join(flagError(recoveryFlag, readErr), outErr, flagError("out", folderErr)); err != nil {
			return err
		}
		s.writesFor = recovery.Desk.Address()
		key, err := s.Recover(cmd.Context(), recovery)
		if err != nil {
			return err
		}
		if err := client.SaveKey(out, key); err != nil {
			return fmt.Errorf("%w\nThe old key is stopped. Repeat this command with another --out", err)
		}
		return emit(cmd, map[string]any{"address": key.Address(), "generation": key.Custody().Generation},
			fmt.Sprintf("Earlier keys of %v are stopped. Its key is now in %s.\nGive --credit-from at the desk's next start.", key.Address(), printable(out)))
	})
}
