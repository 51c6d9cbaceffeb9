package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
)

const recoveryFlag = "recovery"

var recoveryInput = input[client.RecoveryKey]{"a recovery key", "'noterelay account join' or 'noterelay desk protect' makes one", client.LoadRecoveryKey}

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
	if named != (client.Address{}) {
		return s.moveRecovery(named, path)
	}
	recovery, err := s.recoveryIn(path)
	if err != nil {
		return err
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

// moveRecovery sees that path holds the recovery key that the chain names, and that no copy stays beside the desk's key.
func (s *session) moveRecovery(named client.Address, path string) error {
	beside := files.RecoveryBeside(s.cmd.Flag("key").Value.String())
	original, originalErr := client.LoadRecoveryKey(beside)
	isBeside := originalErr == nil && original.Secret.Address() == named
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if !isBeside {
			return errOtherRecovery
		}
		if err := client.SaveRecoveryKey(path, original); err != nil {
			return flagError(recoveryFlag, err)
		}
	}
	recovery, err := s.recoveryIn(path)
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

var errOtherRecovery = exitWith(statusRefused, errors.New("the desk's chain names another recovery key, and that cannot be changed"))

// isSameFile errs on the side of yes, since one of the two is then deleted.
func isSameFile(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr != nil || secondErr != nil || os.SameFile(first, second)
}

// recoveryIn returns the desk's recovery key from a file, which it makes if that is missing.
func (s *session) recoveryIn(path string) (client.RecoveryKey, error) {
	if _, err := recoveryInput.read(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // this says what else the file is
		return client.RecoveryKey{}, flagError(recoveryFlag, err)
	}
	recovery, err := client.EnsureRecoveryKey(path, s.key)
	return recovery, flagError(recoveryFlag, err)
}

// protectNewDesk has the transition that binds a chain to its account name a recovery key too.
// So there is no moment at which a thief of the desk's key could name one.
func (s *session) protectNewDesk(options *client.WriterOptions) error {
	head, err := s.Head(s.cmd.Context(), s.key, s.key.Address())
	if err != nil || head.Number > 0 {
		return err
	}
	options.Recovery, err = files.NamedRecovery(s.cmd.Flag("key").Value.String())
	if err != nil || options.Recovery != (client.Address{}) { // a teller's was made with its card
		return err
	}
	path, _ := s.cmd.Flags().GetString(recoveryFlag) // "" for a command without the flag
	path = cmp.Or(path, files.RecoveryBeside(s.cmd.Flag("key").Value.String()))
	recovery, err := s.recoveryIn(path)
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
	return asRecovery(&cobra.Command{
		Short: "Replace a desk's stolen or lost key",
		Long: `Stop every earlier key of a desk for good, and write a new one with the same address.
What the earlier keys have paid stands. The chain forgets whom it credits, since a
thief may have changed that, so give --credit-from at the desk's next start.
If the desk has signed the treasury's directory, sign that again with the new key.

If the command fails, repeat it.`,
		Example: "  noterelay desk recover --recovery fx.recovery --out fx-2.key",
	}, "Give --credit-from at the desk's next start. If it has signed the directory, sign that again.")
}

// asRecovery makes cmd replace a member's key, and then say what to do next.
func asRecovery(cmd *cobra.Command, next string) *cobra.Command {
	cmd.Use = "recover --recovery FILE --out FILE"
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
			fmt.Sprintf("Earlier keys of %v are stopped. Its key is now in %s.\n%s", key.Address(), printable(out), next))
	})
}
