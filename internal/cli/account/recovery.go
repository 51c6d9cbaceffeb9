package account

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
)

func deskProtectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "protect --key FILE --recovery FILE",
		Short: "Give a desk a recovery key, which can replace its key",
		Long: `Put a desk's recovery key in a file. Then move that file offline: whoever holds it controls the desk.

A desk gets one when it joins, and this moves it from beside the key's file. A desk that joined
under an earlier release may have none. This then makes one, and has the chain name it for good.
That writes one transition, so stop the desk first. Repeating it is safe.`,
		Example: "  noterelay desk protect --key fx.key --recovery fx.recovery",
	}
	path := cmd.Flags().String(session.RecoveryFlag, "", "the recovery key's `file`, which is made if it is missing (required)")
	command.Require(cmd, session.RecoveryFlag)
	session.AddTakeOverFlag(cmd)
	return session.AsKeyHolder(cmd, "the desk", func(s *session.Session) error {
		if err := protect(s, *path); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]any{"address": s.Key.Address()},
			fmt.Sprintf("The desk's chain names the recovery key in %s. Move that file offline.", command.Printable(*path)))
	})
}

func protect(s *session.Session, path string) error {
	head, headErr := s.Head(s.Cmd.Context(), s.Key, s.Key.Address())
	named, err := s.RecoveryOf(s.Cmd.Context(), s.Key)
	if err := errors.Join(headErr, err); err != nil {
		return err
	}
	if head.Account == (client.Hash{}) {
		return command.FlagError("key", errors.New("only a desk that has joined an account can have a recovery key.\n"+session.HowToJoin))
	}
	if named != (client.Address{}) {
		return moveRecovery(s, named, path)
	}
	recovery, err := s.RecoveryIn(path)
	if err != nil {
		return err
	}
	if err := s.SpareRunningDesk(); err != nil {
		return err
	}
	writer, err := s.OpenPartition("", func(options *client.WriterOptions) error {
		options.Recovery = recovery.Secret.Address()
		return nil
	})
	if err != nil {
		return err
	}
	if err := errors.Join(writer.Claim(s.Cmd.Context()), writer.Close()); err != nil {
		return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w\nKeep %s, and repeat this command to settle it", err, path))
	}
	return nil
}

// moveRecovery sees that path holds the recovery key that the chain names, and that no copy stays beside the desk's key.
func moveRecovery(s *session.Session, named client.Address, path string) error {
	beside := files.RecoveryBeside(s.Cmd.Flag("key").Value.String())
	original, originalErr := client.LoadRecoveryKey(beside)
	isBeside := originalErr == nil && original.Secret.Address() == named
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if !isBeside {
			return errOtherRecovery
		}
		if err := client.SaveRecoveryKey(path, original); err != nil {
			return command.FlagError(session.RecoveryFlag, err)
		}
	}
	recovery, err := s.RecoveryIn(path)
	switch {
	case err != nil:
		return err
	case recovery.Secret.Address() != named:
		return errOtherRecovery
	case !isBeside || isSameFile(beside, path):
		return nil
	}
	return os.Remove(beside)
}

var errOtherRecovery = command.ExitWith(command.StatusRefused, errors.New("the desk's chain names another recovery key, and that cannot be changed"))

// isSameFile errs on the side of yes, since one of the two is then deleted.
func isSameFile(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr != nil || secondErr != nil || os.SameFile(first, second)
}

// warnIfUnprotected is for a desk that joined without a recovery key.
func warnIfUnprotected(s *session.Session, log *slog.Logger) {
	if named, err := s.RecoveryOf(s.Cmd.Context(), s.Key); err == nil && named == (client.Address{}) {
		log.Warn("this desk has no recovery key, so a thief of its key could keep it for good: stop it, and run 'noterelay desk protect'")
	}
}

func deskRecoverCommand() *cobra.Command {
	return asRecovery(&cobra.Command{
		Short: "Replace a desk's stolen or lost key",
		Long: `Stop every earlier key of a desk for good, and write a new one with the same address.
What the earlier keys have paid stands. The chain forgets whom it credits, since a
thief may have changed that, so give --credit-from at the desk's next start.
If the desk has signed the treasury's directory, sign that again with the new key.

It exits with 0 once no later take can get an earlier key's offer. If it writes the
key and exits with 4, run the desk, which ends those offers as soon as there is room.
If it fails in any other way, repeat it.`,
		Example: "  noterelay desk recover --recovery fx.recovery --out fx-2.key",
	}, "Give --credit-from at the desk's next start. If it has signed the directory, sign that again.")
}

// asRecovery makes cmd replace a member's key, and then say what to do next.
func asRecovery(cmd *cobra.Command, next string) *cobra.Command {
	cmd.Use = "recover --recovery FILE --out FILE"
	path := cmd.Flags().String(session.RecoveryFlag, "", "the recovery key's `file` (required)")
	command.Require(cmd, session.RecoveryFlag)
	newFile := command.AddNewFileFlag(cmd, "key")
	return session.AsClient(cmd, func(s *session.Session) error {
		recovery, readErr := command.RecoveryInput.Read(*path)
		out, outErr := newFile()
		_, folderErr := os.Stat(filepath.Dir(out))
		if err := errors.Join(command.FlagError(session.RecoveryFlag, readErr), outErr, command.FlagError("out", folderErr)); err != nil {
			return err
		}
		s.WritesFor = recovery.Desk.Address()
		key, err := s.Recover(cmd.Context(), recovery)
		if err != nil && !errors.Is(err, client.ErrOffersMayStand) {
			return err
		}
		if err := client.SaveKey(out, key); err != nil {
			return fmt.Errorf("%w\nThe old key is stopped. Repeat this command with another --out", err)
		}
		if err != nil {
			return fmt.Errorf("%w\nThe new key is in %s. Run the desk with it, which ends those offers once it can.\n%s",
				err, command.Printable(out), next)
		}
		return command.Emit(cmd, map[string]any{"address": key.Address(), "generation": key.Custody().Generation},
			fmt.Sprintf("Earlier keys of %v are stopped. Its key is now in %s.\n%s", key.Address(), command.Printable(out), next))
	})
}
