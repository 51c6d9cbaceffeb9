package files

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"noterelay.example/noterelay/internal/format"
)

// recoveryMark names a teller's recovery key in its key file, so that a host can join without that secret.
const recoveryMark = "# recovery:"

var recoveryLine = regexp.MustCompile(`(?m)^\s*` + recoveryMark + `\s*(\S*)`)

// A TellerKey is one teller's key file.
type TellerKey struct {
	format.Key
	Path     string
	Recovery format.Address // zero in a key that a recovery has made
}

// NamedRecovery returns the address of the recovery key that a key's file names, or the zero Address.
func NamedRecovery(path string) (recovery format.Address, err error) {
	text, err := ReadText(path)
	if found := recoveryLine.FindSubmatch(text); found != nil {
		if err := recovery.UnmarshalText(found[1]); err != nil {
			return recovery, fmt.Errorf("%s: the line %q is damaged: %w", path, recoveryMark, err)
		}
	}
	return recovery, err
}

// ReadTellerKeys reads tellers' keys that have no passphrase.
func ReadTellerKeys(path string) ([]TellerKey, error) { return new(Keyring).ReadTellerKeys(path) }

// ReadTellerKeys reads one key file, or each *.key in a folder. Of two keys of one teller, it returns the later.
func (k *Keyring) ReadTellerKeys(path string) (keys []TellerKey, err error) {
	paths, err := keyFiles(path)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		key := TellerKey{Path: path}
		key.Key, err = k.ReadKey(path)
		if err == nil {
			key.Recovery, err = NamedRecovery(path)
		}
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(keys, func(t TellerKey) bool { return t.Address() == key.Address() }); i < 0 {
			keys = append(keys, key)
		} else if key.Custody().Generation > keys[i].Custody().Generation {
			keys[i] = key
		}
	}
	return keys, nil
}

func keyFiles(path string) (paths []string, err error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if name := entry.Name(); filepath.Ext(name) == ".key" && name[0] != '.' {
			paths = append(paths, filepath.Join(path, name))
		}
	}
	if err == nil && len(paths) == 0 {
		err = fmt.Errorf("%s: %w", filepath.Join(path, "*.key"), fs.ErrNotExist)
	}
	return paths, err
}

// RecoveryFolder returns where the recovery keys of a folder of tellers are made. It is outside that, which is copied to each host.
func RecoveryFolder(dir string) string {
	if name := filepath.Base(dir); name == "." || name == ".." {
		dir, _ = filepath.Abs(dir) // without a working folder, no key can be written either
	}
	return RecoveryBeside(filepath.Clean(dir))
}

// EnsureTellerKeys returns the addresses of the keys 0.key, 1.key and so on in a folder. It makes each that is missing, with its recovery key.
func EnsureTellerKeys(dir string, count int) (addresses []format.Address, err error) {
	for i := range count {
		path := filepath.Join(dir, strconv.Itoa(i)+".key")
		key, err := ReadKey(path)
		if errors.Is(err, fs.ErrNotExist) {
			key, err = createTellerKey(path, filepath.Join(RecoveryFolder(dir), RecoveryBeside(filepath.Base(path))))
		}
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, key.Address())
	}
	return addresses, nil
}

// createTellerKey writes the recovery key first, so that no key names one that a crash has lost.
func createTellerKey(path, recoveryPath string) (format.Key, error) {
	recovery := format.RecoveryKey{Desk: format.GenerateKey(), Secret: format.GenerateKey()}
	key := recovery.Desk
	if err := errors.Join(MakeFolder(filepath.Dir(path)), MakeFolder(filepath.Dir(recoveryPath))); err != nil {
		return key, err
	}
	if err := WriteRecoveryKey(recoveryPath, recovery); err != nil {
		return key, err
	}
	return key, Create(path, fmt.Appendf(nil, "# A noterelay teller's secret key. Give it only to the teller's hosts.\n# address: %v\n%s %v\n%s\n",
		key.Address(), recoveryMark, recovery.Secret.Address(), keyLine(key)+deskSuffix), 0o600)
}
