package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
)

func TestLeftoverPacksStopNoNodeThatHasNoRecordOfItsArchive(t *testing.T) {
	c := &oldChain{rig: newRig(t, oneEach, alone, shortWindow), key: format.GenerateKey()}
	c.grow(2)
	m := c.first(0)
	c.await("the node archives", func() bool { return m.view().Operators[0].ArchiveBytes > 0 })
	m.Stop()
	record := filepath.Join(m.Data, "archive-place")
	usual, err := os.ReadFile(record)
	c.ok(err)
	c.ok(os.WriteFile(record, nil, 0o600))
	m.Archive = t.TempDir()
	m.Start()
	c.await("the node fetches its history again", func() bool {
		found := false
		_ = filepath.WalkDir(m.Archive, func(path string, _ os.DirEntry, _ error) error {
			found = found || strings.HasSuffix(path, ".pack")
			return nil
		})
		return found
	})
	m.Stop()
	cfg := node.Config{Network: m.Network, Key: m.Key, Data: m.Data, Runtime: t.TempDir(), Archive: m.Archive}
	c.ok(os.WriteFile(record, usual, 0o600))
	if _, err := cfg.Check(); err == nil {
		t.Error("other packs, which may be a sibling's, pass for a copy of the recorded place")
	}
	c.ok(os.Remove(record)) // as under the fifth release
	_, err = cfg.Check()
	c.ok(err)
}

func TestAnArchiveThatWasNotCopiedIsABadSetting(t *testing.T) {
	c := &oldChain{rig: newRig(t, oneEach, alone, shortWindow), key: format.GenerateKey()}
	c.grow(2)
	m := c.first(0)
	c.await("the node archives", func() bool { return m.view().Operators[0].ArchiveBytes > 0 })
	m.Stop()
	expect := func(refused bool, place, what string) {
		t.Helper()
		cfg := node.Config{Network: m.Network, Key: m.Key, Data: m.Data, Runtime: t.TempDir(), Archive: place}
		setting, err := cfg.Check()
		if (err != nil) != refused || refused && (setting != "archive" || !strings.Contains(err.Error(), "copy that first")) {
			t.Fatalf("%s gives %s: %v", what, setting, err)
		}
	}
	usual, second, third := filepath.Join(m.Data, node.ArchiveFolder), t.TempDir(), t.TempDir()
	expect(false, usual, "another name of the same place")
	expect(true, second, "a new place with no copy")
	c.ok(os.CopyFS(second, os.DirFS(usual)))
	expect(false, second, "a copy")

	m.Archive = second
	m.Start()
	m.awaitReady()
	m.Stop()
	c.ok(os.RemoveAll(usual))
	expect(true, "", "a setting that was dropped")
	expect(true, third, "a second move with no copy")

	record := filepath.Join(m.Data, "archive-place")
	c.ok(os.Rename(record, record+".kept"))
	c.ok(os.WriteFile(record, nil, 0o600))
	expect(false, third, "an archive that is given up")
	c.ok(os.Rename(record+".kept", record))

	c.ok(os.RemoveAll(second))
	expect(false, second, "a lost archive")
	expect(false, third, "a lost archive's successor")
}

func TestKnownAnUncopiedArchivePassesWhileItsOldPlaceIsDown(t *testing.T) {
	c := &oldChain{rig: newRig(t, oneEach, alone, shortWindow), key: format.GenerateKey()}
	c.grow(2)
	m := c.first(0)
	c.await("the node archives", func() bool { return m.view().Operators[0].ArchiveBytes > 0 })
	m.Stop()
	usual := filepath.Join(m.Data, node.ArchiveFolder)
	c.ok(os.Rename(usual, usual+".away"))
	c.ok(os.WriteFile(usual, nil, 0o600)) // so that every listing fails
	_, err := node.Config{Network: m.Network, Key: m.Key, Data: m.Data, Runtime: t.TempDir(), Archive: t.TempDir()}.Check()
	c.ok(err)
}
