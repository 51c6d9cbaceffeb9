package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

// The released programs read formats 1 to 3, so this is what keeps them out.
func TestAStoreOfAReleasedFormatBecomesOneThatNoReleaseReads(t *testing.T) {
	for released := 1; released <= 3; released++ {
		dir := t.TempDir()
		path := filepath.Join(dir, formatFile)
		try.OK(t, try.Value(Open(dir)).Close())
		try.OK(t, os.WriteFile(path, []byte(formatText(released)), 0o600))
		try.OK(t, try.Value(Open(dir)).Close())
		var now int
		try.Value(fmt.Sscanf(string(try.Value(os.ReadFile(path))), formatPattern, &now))
		if now <= 3 {
			t.Errorf("format %d became %d", released, now)
		}
	}
}
