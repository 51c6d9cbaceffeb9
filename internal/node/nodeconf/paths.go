package nodeconf

import (
	"fmt"
	"os"
	"strings"
)

// check takes the names and the values of a file's settings.
func (f folder) check(file string, required, paths [][2]string) error {
	for _, setting := range required {
		if setting[1] == "" {
			return fmt.Errorf("%s: add the setting %q", file, setting[0])
		}
	}
	if err := f.checkPaths(paths); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}

// checkPaths refuses a path that was meant for a shell, or pasted with a space. Taken as it is written,
// it would start the node on a new folder, and leave the real one behind. One that exists is taken to be meant.
func (f folder) checkPaths(paths [][2]string) error {
	for _, setting := range paths {
		name, path := setting[0], setting[1]
		var mistake error
		switch {
		case strings.HasPrefix(path, "~") || strings.Contains(path, "$"):
			mistake = fmt.Errorf("%s = %q: ~ and variables are not expanded here, so write the path in full", name, path)
		case strings.TrimSpace(path) != path:
			mistake = fmt.Errorf("%s = %q begins or ends with a space", name, path)
		default:
			continue // with no look at it, since its mount may hang
		}
		if _, err := os.Stat(f.Resolve(path)); err != nil {
			return mistake
		}
	}
	return nil
}
