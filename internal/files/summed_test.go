package files

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestADamagedSummedFileNeverGivesOtherContent(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), []byte("content")
	if err := ReplaceSummed(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadSummed(path); err != nil || !bytes.Equal(got, content) {
		t.Fatalf("it read %q, %v", got, err)
	}
	whole := append(sumOf(content), content...)
	for at := len(summedLine); at < len(whole); at++ {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if got, err := ReadSummed(path); err == nil {
				t.Fatalf("it read %q from %q", got, damaged)
			}
		}
	}
}
