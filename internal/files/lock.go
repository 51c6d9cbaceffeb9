package files

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"filippo.io/age"

	"noterelay.example/noterelay/internal/format"
)

// lockedPrefix begins a key's line that is an age file in hexadecimal. Only that line is locked, so the comments,
// which are settings, can still be read and edited.
const lockedPrefix = "nrlocked1."

var (
	ErrKeyLocked       = errors.New("the key is locked with a passphrase")
	ErrWrongPassphrase = errors.New("the passphrase does not open this key")
)

// A Keyring reads key files, also locked ones. It opens each once, since that is slow on purpose.
type Keyring struct {
	// Ask returns the passphrase of a file. Without it, a locked key is ErrKeyLocked.
	Ask func(path string) (string, error)

	mu     sync.Mutex
	opened map[string]string // by their digits
}

// unlock returns the line that a locked one hides, and any other as it is.
func (k *Keyring) unlock(path, line string) (string, error) {
	digits, locked := strings.CutPrefix(line, lockedPrefix)
	if !locked {
		return line, nil
	} else if k.Ask == nil {
		return "", ErrKeyLocked
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if plain, known := k.opened[digits]; known {
		return plain, nil
	}
	passphrase, err := k.Ask(path)
	if err != nil {
		return "", err
	}
	plain, err := decrypt(digits, passphrase)
	if err != nil {
		return "", err
	}
	if k.opened == nil {
		k.opened = map[string]string{}
	}
	k.opened[digits] = plain
	return plain, nil
}

func decrypt(digits, passphrase string) (string, error) {
	damaged := errors.New("the locked key is damaged")
	data, err := hex.DecodeString(digits)
	if err != nil {
		return "", damaged
	}
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return "", ErrWrongPassphrase // it is empty
	}
	reader, err := age.Decrypt(bytes.NewReader(data), identity)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return "", ErrWrongPassphrase
	} else if err != nil {
		return "", damaged
	}
	plain, err := io.ReadAll(reader)
	if err != nil {
		return "", damaged
	}
	return string(plain), nil
}

func lockedLine(key format.Key, passphrase string) (string, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return "", err
	}
	var line strings.Builder
	writer, err := age.Encrypt(hex.NewEncoder(&line), recipient)
	if err != nil {
		return "", err
	}
	_, err = io.WriteString(writer, keyLine(key))
	err = errors.Join(err, writer.Close())
	return lockedPrefix + line.String(), err
}

// WriteLockedKey is WriteKey with a passphrase. The key never reaches the disk without it.
func WriteLockedKey(path string, key format.Key, passphrase string) error {
	line, err := lockedLine(key, passphrase)
	if err != nil {
		return err
	}
	return createKeyFile(path, key, line)
}

// LockKey gives a key's file a passphrase, or another one.
func (k *Keyring) LockKey(path, passphrase string) error {
	return k.respell(path, func(key format.Key) (string, error) { return lockedLine(key, passphrase) })
}

// UnlockKey takes the passphrase off a key's file.
func (k *Keyring) UnlockKey(path string) error {
	return k.respell(path, func(key format.Key) (string, error) { return keyLine(key), nil })
}

// respell replaces the secret in a key's file, and keeps its marks and comments.
func (k *Keyring) respell(path string, spell func(format.Key) (string, error)) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	key, err := k.parseKey(path, text)
	if err != nil {
		return err
	}
	line, err := spell(key)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return Replace(path, secretLine.ReplaceAllLiteral(text, []byte(line)), 0o600)
}
