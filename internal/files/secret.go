package files

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"noterelay.example/noterelay/internal/format"
)

const keyPrefix = "nrsecret1."

// deskSuffix ends the line of a desk's key, so that a copy of that line alone is still a desk's.
const deskSuffix = ".desk"

// readLine parses the one line of a file that is neither blank nor a comment.
func readLine(path, what string, parse func(line string) error) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	return parseLine(path, text, what, parse)
}

func parseLine(path string, text []byte, what string, parse func(line string) error) error {
	found := false
	for i, line := range strings.Split(string(text), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		if found {
			return fmt.Errorf("%s:%d: unexpected text after the %s", path, i+1, what)
		}
		if err := parse(line); err != nil {
			return fmt.Errorf("%s:%d: %w", path, i+1, withLookalike(err, line))
		}
		found = true
	}
	if !found {
		return fmt.Errorf("%s holds no %s", path, what)
	}
	return nil
}

// keyLine ends in the start of the key's address, so that a damaged file is not taken for another key.
func keyLine(key format.Key) string {
	if key.IsRecoveredWallet() {
		return recoveredLine(key)
	} else if key.Custody().Generation > 0 {
		return replacementLine(key)
	}
	seed, address := key.Seed(), key.Address()
	return keyPrefix + hex.EncodeToString(append(seed[:], address[:4]...))
}

// ReadKey reads a key file that has no passphrase.
func ReadKey(path string) (format.Key, error) { return new(Keyring).ReadKey(path) }

// ReadKey reads a key file. Its errors never quote the file.
func (k *Keyring) ReadKey(path string) (format.Key, error) {
	text, err := ReadText(path)
	if err != nil {
		return format.Key{}, err
	}
	return k.parseKey(path, text)
}

func (k *Keyring) parseKey(path string, text []byte) (key format.Key, err error) {
	err = parseLine(path, text, "key", func(line string) (err error) {
		line, err = k.unlock(path, strings.TrimSuffix(line, deskSuffix))
		if err != nil {
			return err
		}
		if digits, found := strings.CutPrefix(line, replacementPrefix); found {
			key, err = parseReplacement(digits)
			return err
		}
		if digits, found := strings.CutPrefix(line, recoveredPrefix); found {
			key, err = parseRecovered(digits)
			return err
		}
		digits, found := strings.CutPrefix(line, keyPrefix)
		b, err := hex.DecodeString(digits)
		if !found || err != nil || len(b) != 36 {
			return fmt.Errorf("not a secret key: one is %q and 72 hexadecimal digits", keyPrefix)
		}
		key = format.KeyFromSeed([32]byte(b))
		if !strings.EqualFold(keyLine(key), line) {
			return errors.New("the key is damaged: its checksum does not match")
		}
		return nil
	})
	if hasDeskMark(text) {
		key = key.MarkedForDesk()
	}
	return withProtection(key, text), err
}

// WriteKey creates a key file that only its owner can read. It never
// overwrites: the error is then fs.ErrExist.
func WriteKey(path string, key format.Key) error { return createKeyFile(path, key, keyLine(key)) }

func createKeyFile(path string, key format.Key, line string) error {
	text := fmt.Sprintf("# A noterelay secret key. Do not share it.\n# address: %s\n%s\n", key.Wallet(), line)
	if custody := key.WalletCustody(); custody != (format.Custody{}) && custody.Generation == 0 {
		text = protectedMark + protectedValue(custody.Recovery) + "\n" + text
	}
	err := Create(path, []byte(text), 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w, and a key is never overwritten: choose another name", err)
	}
	return err
}

// ReadToken reads an access token file.
func ReadToken(path string) (token format.Token, err error) {
	err = readLine(path, "access token", func(line string) error { return token.UnmarshalText([]byte(line)) })
	return token, err
}

// WriteToken writes or replaces a token file that only its owner can read.
func WriteToken(path string, token format.Token) error {
	text, err := token.MarshalText()
	if err != nil {
		return err
	}
	return Replace(path, append(text, '\n'), 0o600)
}
