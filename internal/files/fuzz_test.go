package files

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

// FuzzPeoplesFiles gives any bytes to each reader. A reader takes them, or names the file.
func FuzzPeoplesFiles(f *testing.F) {
	for _, name := range []string{"network.toml", "treasury.toml", "token", "root.pem", "keys/bank.key"} {
		seed, err := os.ReadFile(filepath.Join("../../testdata/format1", name))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(seed)
	}
	path := filepath.Join(f.TempDir(), "fuzzed")
	f.Fuzz(func(t *testing.T, text []byte) {
		// Each input gets a new file, since ext4 sends one that is overwritten to the disk.
		if err := errors.Join(os.RemoveAll(path), os.WriteFile(path, text, 0o600)); err != nil {
			t.Fatal(err)
		}
		_, networkErr := ReadNetwork(path)
		_, accountErr := ReadAccount(path)
		_, operatorErr := ReadOperator(path)
		_, memberErr := ReadMember(path)
		_, keyErr := ReadKey(path)
		_, tokenErr := ReadToken(path)
		proofErr := ReadProof(path, new(format.Root))
		for _, err := range []error{networkErr, accountErr, operatorErr, memberErr, keyErr, tokenErr, proofErr} {
			if err != nil && !strings.Contains(err.Error(), path) {
				t.Errorf("the error does not name the file: %v", err)
			}
		}
	})
}
