package files

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// The prefixes of a recovery key, and of a key that one has made.
const (
	recoveryPrefix    = "nrrecovery1."
	replacementPrefix = "nrsecret2."
	recoveredPrefix   = "nrsecret3." // of a wallet
)

const checksumBytes = 4

// twoKeys is what both kinds of line hold: the address's key, and then the recovery key or the signer.
type twoKeys struct {
	first, second [32]byte
	custody       *format.Custody // of a signer
}

func (k *twoKeys) Code(c *codec.Coder) {
	c.Fixed(k.first[:])
	c.Fixed(k.second[:])
	if k.custody != nil {
		k.custody.Code(c)
	}
}

// checkedLine spells a secret, with a checksum.
func checkedLine(prefix string, secret codec.Value) string {
	data := codec.Encode(secret)
	sum := sha256.Sum256(data)
	return prefix + hex.EncodeToString(append(data, sum[:checksumBytes]...))
}

func parseChecked(digits string, secret codec.Value) error {
	data, err := hex.DecodeString(digits)
	end := max(len(data)-checksumBytes, 0)
	sum := sha256.Sum256(data[:end])
	if err != nil || !bytes.Equal(data[end:], sum[:checksumBytes]) || codec.Decode(data[:end], secret) != nil {
		return errors.New("the key is damaged: its checksum does not match")
	}
	return nil
}

func replacementLine(key format.Key) string {
	custody := key.Custody()
	keys := twoKeys{key.Seed(), key.Signer().Seed(), &custody}
	return checkedLine(replacementPrefix, &keys)
}

func parseReplacement(digits string) (format.Key, error) {
	keys := twoKeys{custody: new(format.Custody)}
	if err := parseChecked(digits, &keys); err != nil {
		return format.Key{}, err
	}
	return format.KeyFromSeed(keys.first).WithSigner(format.KeyFromSeed(keys.second), *keys.custody), nil
}

func recoveredLine(key format.Key) string {
	return checkedLine(recoveredPrefix, &twoKeys{key.First().Seed(), key.Seed(), new(key.WalletCustody())})
}

func parseRecovered(digits string) (format.Key, error) {
	keys := twoKeys{custody: new(format.Custody)}
	err := parseChecked(digits, &keys)
	return format.KeyFromSeed(keys.second).ActingFor(format.KeyFromSeed(keys.first), *keys.custody), err
}

// protectedMark begins the line by which a wallet's first key knows the address of its recovery key.
const protectedMark = "# protected-by:"

var protectedLine = regexp.MustCompile(`(?m)^` + protectedMark + ` ([0-9a-f]{64})\s*$`)

func protectedValue(recovery format.Address) string { return " " + hex.EncodeToString(recovery[:]) }

// MarkProtected notes that address in a wallet's key file, in place of any other. It is no secret.
func MarkProtected(path string, recovery format.Address) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	rest := bytes.TrimLeft(protectedLine.ReplaceAll(text, nil), "\r\n")
	return Replace(path, fmt.Appendf(nil, "%s%s\n%s", protectedMark, protectedValue(recovery), rest), 0o600)
}

// withProtection returns a key as the first such line of its file leaves it.
func withProtection(key format.Key, text []byte) format.Key {
	var recovery format.Address
	match := protectedLine.FindSubmatch(text)
	if match == nil || key.IsRecoveredWallet() {
		return key
	}
	_, _ = hex.Decode(recovery[:], match[1]) // the pattern has checked the digits
	return key.ProtectedBy(recovery)
}

// RecoveryBeside returns where joining puts the recovery key of a desk's key file, unless it is told another place.
func RecoveryBeside(keyFile string) string { return strings.TrimSuffix(keyFile, ".key") + ".recovery" }

// ReadRecoveryKey reads a recovery key's file. Its errors never quote the file.
func ReadRecoveryKey(path string) (format.RecoveryKey, error) {
	var keys twoKeys
	err := readLine(path, "recovery key", func(line string) error {
		digits, found := strings.CutPrefix(line, recoveryPrefix)
		if !found {
			return fmt.Errorf("not a recovery key: one starts with %q", recoveryPrefix)
		}
		return parseChecked(digits, &keys)
	})
	return format.RecoveryKey{Desk: format.KeyFromSeed(keys.first), Secret: format.KeyFromSeed(keys.second)}, err
}

// WriteRecoveryKey creates a file that only its owner can read. It never overwrites: the error is then fs.ErrExist.
func WriteRecoveryKey(path string, key format.RecoveryKey) error {
	keys := twoKeys{first: key.Desk.Seed(), second: key.Secret.Seed()}
	text := fmt.Sprintf("# A noterelay recovery key. Whoever holds it controls the desk for good, so keep it offline.\n# address: %s\n%s\n",
		key.Desk.Address(), checkedLine(recoveryPrefix, &keys))
	return Create(path, []byte(text), 0o600)
}
