package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"noterelay.example/noterelay/internal/testnet/try"
)

// dropCached asks the kernel to free a range of a file's page cache. A file system may decline.
func dropCached(f vfs.File, offset, size int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, size, unix.FADV_DONTNEED)
}

func TestARemovedFileIsShortenedOnlyIfNoBackupLinksToIt(t *testing.T) {
	name := filepath.Join(t.TempDir(), "segment")
	try.OK(t, os.WriteFile(name, []byte("waiting notes"), 0o600))
	try.OK(t, os.Link(name, name+".backup"))
	f := try.Value(vfs.Default.OpenReadWrite(name, vfs.WriteCategoryUnspecified))
	sizeWithout := func(name string) int64 {
		try.OK(t, os.Remove(name))
		for shorten(f, 4) {
		}
		return try.Value(f.Stat()).Size()
	}
	if linked, alone := sizeWithout(name), sizeWithout(name+".backup"); linked != 13 || alone != 1 {
		t.Errorf("it has %d bytes while the backup stands, and %d afterwards", linked, alone)
	}
	try.OK(t, f.Close())
}
