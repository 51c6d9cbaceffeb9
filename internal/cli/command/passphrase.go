package command

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"

	"golang.org/x/term"

	"noterelay.example/noterelay/internal/files"
)

// PassphraseVariable names the file that holds a locked key's passphrase, for programs with no terminal.
const PassphraseVariable = "NOTERELAY_PASSPHRASE_FILE"

// Keyring reads the keys of all commands, and asks for each passphrase once.
var Keyring = &files.Keyring{Ask: func(path string) (string, error) {
	if file := os.Getenv(PassphraseVariable); file != "" {
		return readPassphrase(file)
	}
	passphrase, err := prompt("Passphrase of " + Printable(path) + ": ")
	if err != nil {
		return "", fmt.Errorf("%w: %w", files.ErrKeyLocked, err)
	}
	return passphrase, nil
}}

// NewPassphrase returns the one in the given file, or else in the variable's, or else one that is typed twice.
func NewPassphrase(file string) (string, error) {
	if file == "" {
		file = os.Getenv(PassphraseVariable)
	}
	if file != "" {
		return readPassphrase(file)
	}
	passphrase, err := prompt("New passphrase: ")
	if err != nil {
		return "", err
	}
	again, err := prompt("The same again: ")
	if err == nil && again != passphrase {
		err = errors.New("the two passphrases differ")
	}
	return passphrase, err
}

// readPassphrase returns a file's first line, with its spaces.
func readPassphrase(file string) (string, error) {
	text, err := files.ReadText(file)
	if pathErr, ok := errors.AsType[*os.PathError](err); ok { // its name may be the passphrase itself, by mistake
		return "", fmt.Errorf("read the file of the passphrase: %v", pathErr.Err)
	} else if err != nil {
		return "", err
	}
	passphrase, _, _ := strings.Cut(string(text), "\n")
	if passphrase == "" {
		return "", fmt.Errorf("the first line of %s is empty, and should be the passphrase", file)
	}
	return passphrase, nil
}

// prompt reads a line from the terminal without showing it.
func prompt(question string) (string, error) {
	input := int(os.Stdin.Fd())
	before, err := term.GetState(input)
	if err != nil {
		return "", fmt.Errorf("run this at a terminal, or set %s to a file that holds the passphrase", PassphraseVariable)
	}
	// The program catches Ctrl-C, so the read would go on, and the terminal would stay silent if it were killed then.
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, StopSignals...)
	defer signal.Stop(interrupted)
	fmt.Fprint(os.Stderr, question)
	defer fmt.Fprintln(os.Stderr)
	typed := make(chan []byte, 1)
	go func() {
		line, _ := term.ReadPassword(input) // the end of the input is an empty line
		typed <- line
	}()
	select {
	case line := <-typed:
		if len(line) > 0 {
			return string(line), nil
		}
	case <-interrupted:
		_ = term.Restore(input, before)
	}
	return "", errors.New("no passphrase was given")
}
