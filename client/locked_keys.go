package client

import "noterelay.example/noterelay/internal/files"

var (
	// ErrKeyLocked is LoadKey's error for a file that needs [LoadLockedKey].
	ErrKeyLocked = files.ErrKeyLocked
	// ErrWrongPassphrase is LoadLockedKey's error for a passphrase that does not open the file.
	ErrWrongPassphrase = files.ErrWrongPassphrase
)

// LoadLockedKey reads a key file that may have a passphrase. Opening one takes about a second, and 256 MiB.
func LoadLockedKey(path, passphrase string) (Key, error) {
	keyring := files.Keyring{Ask: func(string) (string, error) { return passphrase, nil }}
	return keyring.ReadKey(path)
}

// SaveLockedKey is SaveKey with a passphrase, which must not be empty.
func SaveLockedKey(path string, key Key, passphrase string) error {
	return files.WriteLockedKey(path, key, passphrase)
}
