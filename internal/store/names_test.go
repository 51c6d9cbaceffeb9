package store

import (
	"errors"
	"io"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

// live starts a store, and writes one round for each value. An empty one ends the layer, and "+" has it checkpointed.
func live(t *testing.T, fs *vfs.MemFS, values ...string) map[string]string {
	s := openStepped(t, fs)
	now := time.Now()
	for _, value := range values {
		switch value {
		case "":
			now = now.Add(still.age)
			s.advance(now)
		case "+":
			s.advance(now.Add(still.cooling))
			try.OK(t, s.checkpoint(s.frozen))
		default:
			s.Put([]byte(value), []byte("saved"))
			try.OK(t, s.Seal().Sync())
		}
	}
	want := contents(s)
	try.OK(t, s.Close())
	return want
}

// copyLogs copies a backup's log files over a store's folder.
func copyLogs(t *testing.T, backup, fs *vfs.MemFS) {
	for _, path := range filesIn(t, backup, testDir, ".log") {
		f := try.Value(fs.Create(path, vfs.WriteCategoryUnspecified))
		try.Value(io.Copy(f, try.Value(backup.Open(path))))
		try.OK(t, f.Close())
	}
}

func TestALogFromAnAbandonedHistoryChangesNothingUnnoticed(t *testing.T) {
	for name, c := range map[string]struct {
		abandoned, present []string
		opens              bool
	}{
		"it begins at the same round": {[]string{"old"}, []string{"new"}, false},
		"it follows the last file":    {[]string{"old", "", "+", "older"}, []string{"new"}, false},
		"it follows the tables":       {[]string{"old", "", "+", "older"}, []string{"new", "", "+"}, false},
		"the tables are past it":      {[]string{"old"}, []string{"new", "", "+", "newer"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			abandoned := vfs.NewCrashableMem()
			live(t, abandoned, "shared", "", "+")
			present := abandoned.CrashClone(vfs.CrashCloneCfg{})
			live(t, abandoned, c.abandoned...)
			want := live(t, present, c.present...)
			copyLogs(t, abandoned, present)
			s, err := open(present, testDir, still)
			if errors.Is(err, ErrDamaged) && !c.opens {
				return
			}
			try.OK(t, err)
			if got := contents(s); !maps.Equal(got, want) {
				t.Errorf("the store holds %v, and held %v", got, want)
			}
			try.OK(t, s.Close())
		})
	}
}
