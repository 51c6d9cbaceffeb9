package traps

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheTestingPageNamesOnlyTestsThatExist(t *testing.T) {
	const root = "../../.."
	read := func(path string) string {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	var sources strings.Builder
	for _, folder := range []string{"client", "e2e", "internal/*", "internal/sim/*"} {
		paths, _ := filepath.Glob(filepath.Join(root, folder, "*_test.go")) // fails only for a bad pattern
		for _, path := range paths {
			sources.WriteString(read(path))
		}
	}
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w*`).FindAllString(read(filepath.Join(root, "internal/sim/README.md")), -1) {
		if !strings.Contains(sources.String(), "func "+name+"(") {
			t.Errorf("internal/sim/README.md names %s, which does not exist", name)
		}
	}
}
