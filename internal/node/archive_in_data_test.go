package node

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnArchiveIsFoundInTheDataFolderThroughLinks(t *testing.T) {
	data, elsewhere := t.TempDir(), t.TempDir()
	toArchive, toData := filepath.Join(elsewhere, "history"), filepath.Join(elsewhere, "data")
	try.OK(t, os.Symlink(filepath.Join(data, ArchiveFolder), toArchive))
	try.OK(t, os.Symlink(data, toData))
	for places, want := range map[[2]string]bool{
		{data, ""}:                               true,
		{data, toArchive}:                        true,
		{toData, filepath.Join(data, "history")}: true,
		{data, elsewhere}:                        false,
		{data, "s3://bucket/history"}:            false,
	} {
		synctest.Test(t, func(t *testing.T) {
			inData := Config{Data: places[0], Archive: places[1]}.archiveInData()
			synctest.Wait()
			if inData() != want {
				t.Errorf("for the data and archive %q, want %t", places, want)
			}
		})
	}
}
