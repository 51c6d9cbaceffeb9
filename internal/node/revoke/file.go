package revoke

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A file's checksum names the network, and spares a start from checking every signature again.
type file struct {
	entries  []Entry
	checksum format.Hash
}

func (f *file) codeEntries(c *codec.Coder) {
	codec.List(c, &f.entries, (format.MaxOperators+format.MaxHandovers)*MaxPerOperator)
}

func (f *file) Code(c *codec.Coder) {
	f.codeEntries(c)
	f.checksum.Code(c)
}

// Save durably replaces the file at path. Callers must take turns.
func (s *Set) Save(path string) error {
	s.mu.RLock()
	f := file{entries: slices.Concat(s.lists[:]...)}
	s.mu.RUnlock()
	f.checksum = s.net.Digest("revocations", f.codeEntries)
	return files.Replace(path, codec.Encode(&f), 0o600)
}

// Load adds what Save wrote. A missing file holds nothing.
func (s *Set) Load(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var f file
	if codec.Decode(data, &f) != nil || f.checksum != s.net.Digest("revocations", f.codeEntries) {
		return fmt.Errorf("%s is damaged, or from another network", path)
	}
	for _, e := range f.entries {
		if err := s.insert(e); err != nil {
			return err
		}
	}
	return nil
}
