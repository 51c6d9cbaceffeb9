package statestore

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"noterelay.example/noterelay/internal/files"
)

func TestAnEarlierReleaseCannotOpenAUsedFolder(t *testing.T) {
	dir := t.TempDir()
	earlier, err := pebble.Open(dir, &pebble.Options{}) // as every release of format 1 does
	if err == nil {
		err = errors.Join(earlier.Set([]byte("key"), []byte("value"), pebble.Sync), earlier.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	if value, err := s.Get("key"); errors.Join(err, s.Close()) != nil || string(value) != "value" {
		t.Fatalf("the earlier release's record is %q: %v", value, err)
	}
	for _, readOnly := range []bool{false, true} {
		if _, err := pebble.Open(dir, &pebble.Options{ReadOnly: readOnly}); !strings.Contains(fmt.Sprint(err), "newer-noterelay") {
			t.Errorf("an earlier release gets %v", err)
		}
	}
}

func TestAFolderOfANewerReleaseIsRefused(t *testing.T) {
	dir := t.TempDir()
	if err := files.ReplaceSummed(filepath.Join(dir, formatFile), fmt.Append(nil, folderFormat+1), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 { // the first refusal must let go of the lock
		_, writeErr := Open(t.Context(), dir)
		_, readErr := OpenSnapshot(t.Context(), dir)
		if !errors.Is(writeErr, ErrNewer) || !errors.Is(readErr, ErrNewer) {
			t.Fatalf("a writer gets %v, and a reader %v", writeErr, readErr)
		}
	}
}
