package localapi

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"

	"noterelay.example/noterelay/internal/files"
)

var bearerSecret = regexp.MustCompile(`^[A-Za-z0-9._~+/=-]{26,512}$`)

// LoadSecret reads an API's secret, and first makes one if the file is missing.
// Its group may have access, as with a key: a container's volume grants that at every mount.
func LoadSecret(path string) (string, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), files.Create(path, []byte(rand.Text()+"\n"), 0o600)); err != nil {
			return "", err
		}
	}
	text, err := files.ReadText(path)
	if err != nil {
		return "", err
	}
	secret := strings.TrimSpace(string(text))
	if !bearerSecret.MatchString(secret) {
		return "", fmt.Errorf("%s is not one line of 26 to 512 letters and digits: name a new file, and a secret is made", path)
	}
	info, err := os.Stat(path)
	if err == nil && info.Mode().Perm()&0o007 != 0 && runtime.GOOS != "windows" {
		err = fmt.Errorf("every user of this machine can use %s, and with it the API: run chmod 600 on it", path)
	}
	return secret, err
}
