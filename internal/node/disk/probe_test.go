package disk

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestATouchWaitsForTheDurableCountersDiskToo(t *testing.T) {
	synced := map[string]bool{}
	d := Config{Data: t.TempDir(), DurableCounter: t.TempDir()}
	d.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync {
			synced[filepath.Dir(op.Path)] = true
		}
		return nil
	}))
	d.Touch()
	if !synced[d.Data] || !synced[d.DurableCounter] {
		t.Errorf("it synced files in %v", synced)
	}
}
