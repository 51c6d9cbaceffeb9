package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/store"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheBallastIsNoData(t *testing.T) {
	d := Config{FS: vfs.Default, Data: t.TempDir()}
	folder := filepath.Join(d.Data, storeFolder)
	try.OK(t, os.Mkdir(folder, 0o700))
	try.OK(t, os.WriteFile(filepath.Join(folder, store.BallastFile), make([]byte, 1000), 0o600))
	try.OK(t, os.WriteFile(filepath.Join(folder, "table"), make([]byte, 7), 0o600))
	if used, _, err := d.Usage(); used != 7 || err != nil {
		t.Errorf("it uses %d bytes, %v", used, err)
	}
}
