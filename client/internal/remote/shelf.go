package remote

import (
	"os"
	"path/filepath"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
)

// Remember has a wallet's client keep its cards and passes in a state folder, unless it has a place for them already.
func (c *Conn) Remember(state string, key format.Key) {
	if state != "" {
		c.Pool.Remember(key.Address(), doorsFile(c.StorePath(state, key, "doors")))
	}
}

// A doorsFile is a link.Shelf. If it cannot be read or written, the next visit only takes a round trip longer.
type doorsFile string

func (f doorsFile) LoadDoors() []byte {
	saved, _ := os.ReadFile(string(f))
	return saved
}

func (f doorsFile) SaveDoors(saved []byte) {
	if os.MkdirAll(filepath.Dir(string(f)), 0o700) == nil {
		_ = files.ReplaceUnsynced(string(f), saved, 0o600)
	}
}
