package localapi

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestASecretMayBeSharedWithItsGroupAndNoFurther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	made := try.Value(LoadSecret(path))
	for mode, usable := range map[fs.FileMode]bool{0o600: true, 0o660: true, 0o440: true, 0o604: false, 0o602: false, 0o664: false} {
		try.OK(t, os.Chmod(path, mode))
		if secret, err := LoadSecret(path); (err == nil) != usable || usable && secret != made {
			t.Errorf("with mode %v: got %v, want usable: %v", mode, err, usable)
		}
	}
}
