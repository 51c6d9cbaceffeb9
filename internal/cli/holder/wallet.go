package holder

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/words"
)

func WalletCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wallet",
		Short: "Give a wallet recovery words, or recover it from them",
		Example: `  noterelay wallet protect --key wallet.key
  noterelay wallet recover --out new.key`,
	}
	cmd.AddCommand(protectCommand(), recoverCommand(), wordsCommand())
	return cmd
}

func wordsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "words",
		Short:   "Print twelve new words, for a script to give to 'wallet protect'",
		Long:    "Print twelve new words. They protect nothing until 'wallet protect' has read them.",
		Example: "  noterelay wallet words",
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		list := client.NewWords().List()
		return command.Emit(cmd, map[string][]string{"words": list}, strings.Join(list, " "))
	}
	return session.Offline(cmd)
}

func protectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "protect --key FILE",
		Short: "Give a wallet twelve words, which recover it if its key is lost or stolen",
		Long: `Show twelve new words, ask for them back, and have the wallet's tellers record them.
Write them on paper. Whoever has them can take the wallet over, and they cannot be changed.

If the wallet has words already, this only asks for those, and says whether they are right.
If standard input is not a terminal, it reads the words from there: 'wallet words' makes some.
If it exits with 4, repeat it with the same words.`,
		Example: "  noterelay wallet protect --key wallet.key",
	}
	return session.AsWalletOrDesk(cmd, "the wallet", func(s *session.Session) error {
		w, err := wordsFor(s)
		if err != nil {
			return err
		}
		key, err := s.Protect(cmd.Context(), s.Key, w)
		// The file names its words to every later teller. So those that it has give way only to words that are saved.
		recovery, named := key.WalletCustody().Recovery, s.Key.WalletCustody().Recovery
		if recovery != named && (err == nil || named == client.Address{} && !errors.Is(err, client.ErrRefused)) {
			if err := files.MarkProtected(cmd.Flag("key").Value.String(), recovery); err != nil {
				command.Progress(cmd,
					"The key's file could not be changed, so repeat this if the network file gets another treasury: %s",
					command.Printable(err.Error()))
			}
		}
		switch {
		case errors.Is(err, client.ErrInDoubt):
			return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w\nKeep the words, and repeat this with them", err))
		case errors.Is(err, client.ErrRefused):
			return command.ExitWith(command.StatusRefused, err)
		case err != nil:
			return err
		}
		return command.Emit(cmd, map[string]any{"address": key.Wallet()},
			fmt.Sprintf("These words protect %v. Keep them on paper, away from the key.", key.Wallet()))
	})
}

// wordsFor returns the words that the user gives. A person gets new ones first, unless the wallet has some.
func wordsFor(s *session.Session) (client.Words, error) {
	cmd := s.Cmd
	if !command.IsTerminal(cmd.InOrStdin()) {
		return readWords(cmd)
	}
	protected := s.Key.WalletCustody().Recovery != client.Address{}
	if !protected {
		var err error
		protected, err = s.IsProtected(cmd.Context(), s.Key)
		if err != nil {
			return client.Words{}, err
		}
	}
	if protected {
		command.Progress(cmd, "This wallet has words already. Type them to check them:")
		return readWords(cmd)
	}
	shown := client.NewWords()
	command.Progress(cmd, "Write these words on paper, in this order:\n")
	for i, word := range shown.List() {
		command.Progress(cmd, "%4d. %s", i+1, word)
	}
	command.Progress(cmd, "\nNow type them from the paper:")
	for input := bufio.NewReader(cmd.InOrStdin()); ; {
		text, more, err := readTyped(cmd.Context(), input)
		if err != nil {
			return shown, err
		}
		err = shown.Confirm(text)
		if err == nil {
			return shown, nil
		} else if !more {
			return shown, command.BadInput(fmt.Errorf("%w, so the wallet is not protected", err))
		}
		command.Progress(cmd, "%s. Check the paper, and type them all again:", command.Printable(err.Error()))
	}
}

func readWords(cmd *cobra.Command) (client.Words, error) {
	input := bufio.NewReader(cmd.InOrStdin())
	text, _, err := readTyped(cmd.Context(), input)
	if err != nil {
		return client.Words{}, err
	}
	w, err := words.Parse(text)
	return w, command.BadInput(err)
}

// readTyped reads lines until they have enough words, or an empty one follows some. more says that the input goes on.
func readTyped(ctx context.Context, input *bufio.Reader) (text string, more bool, _ error) {
	type result struct {
		text string
		more bool
	}
	typed := make(chan result, 1)
	go func() {
		var r result
		for count := 0; ; {
			line, err := input.ReadString('\n') // at the end of input, what came counts
			r.text, r.more = r.text+line, err == nil
			before := count
			count = len(words.Split(r.text))
			if !r.more || count >= words.Count || before > 0 && strings.TrimSpace(line) == "" {
				typed <- r
				return
			}
		}
	}()
	select {
	case <-ctx.Done():
		return "", false, context.Cause(ctx)
	case r := <-typed:
		return r.text, r.more, nil
	}
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover --out FILE",
		Short: "Make a new key from a wallet's words, and shut out its earlier keys",
		Long: `Read a wallet's twelve words from standard input, and write a new key for it.
The address, the balance, the history and the ids stay. No earlier key can spend any more,
so copy the new one to the wallet's other devices. Open offers are cancelled.
A freeze stays until the treasury ends it.

The access token must be bound to no address, or else to the one that this command names.
If it exits with 4, a teller has not answered yet: 'balance' with the new key asks it again.`,
		Example: "  noterelay wallet recover --out new.key",
	}
	newFile, saver, flags := command.AddNewFileFlag(cmd, "key"), addLockFlag(cmd), session.AddFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		out, outErr := newFile()
		_, folderErr := os.Stat(filepath.Dir(out))
		network, err := session.LoadFrom(command.NetworkInput, flags.Network, "network", session.NetworkVariable)
		if err := errors.Join(outErr, command.FlagError("out", folderErr), err); err != nil {
			return err
		}
		save, err := saver()
		if err != nil {
			return err
		}
		if command.IsTerminal(cmd.InOrStdin()) {
			command.Progress(cmd, "Type the wallet's twelve words:")
		}
		w, err := readWords(cmd)
		if err != nil {
			return err
		}
		flags.Holder = new(w.Key(network))
		c, err := flags.Connect(cmd)
		if err != nil {
			return err
		}
		defer c.Close()
		return command.Explain(recoverInto(cmd, c, w, save, out))
	}
	return cmd
}

func recoverInto(cmd *cobra.Command, c *client.Client, w client.Words, save keySaver, out string) error {
	done, err := c.RecoverWallet(cmd.Context(), w)
	if errors.Is(err, client.ErrUnknownWords) {
		return command.BadInput(client.ErrUnknownWords)
	} else if done == nil {
		return err
	}
	if err := save(out, done.Key); err != nil {
		return fmt.Errorf("%w\nEarlier keys may be shut out already. Repeat this command with another --out", err)
	}
	name := command.Printable(out)
	if errors.Is(err, client.ErrRefused) {
		const advice = "Ask that treasury to freeze the wallet. The key in %s works in any other that has the words"
		return command.ExitWith(command.StatusRefused, fmt.Errorf("%w\n"+advice, err, name))
	} else if err != nil {
		const advice = "The new one is in %s: run 'noterelay balance' with it until that warns of nothing"
		return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w\nEarlier keys may still work. "+advice, err, name))
	}
	text := fmt.Sprintf("Same address: %v\nIts key is now in %s. Earlier keys are shut out.", done.Key.Wallet(), name)
	if done.Cancelled == 1 {
		text += " 1 offer was cancelled."
	} else if done.Cancelled > 1 {
		text += fmt.Sprintf(" %d offers were cancelled.", done.Cancelled)
	}
	return command.Emit(cmd, map[string]any{
		"address": done.Key.Wallet(), "generation": done.Key.WalletCustody().Generation, "offers_cancelled": done.Cancelled,
	}, text)
}
