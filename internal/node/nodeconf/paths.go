package nodeconf

import (
	"fmt"
	"os"
	"strings"
)

// checkPaths refuses a path that was meant for a shell, or pasted with a space. Taken as it is written,
// it would start the node on a new folder, and leave the real one behind. One that exists is taken to be meant.
func (f *File) checkPaths() error {
	for _, setting := range [][2]string{
		{"network", f.Network}, {"key", f.Key}, {"web_cert", f.WebCert}, {"web_key", f.WebKey}, {"directory", f.Directory},
		{"data", f.Data}, {"runtime", f.Runtime}, {"durable_counter", f.DurableCounter}, {"archive", f.Archive}, {"pid_file", f.PIDFile},
	} {
		name, path := setting[0], setting[1]
		if _, err := os.Stat(f.Resolve(path)); err == nil {
			continue
		}
		switch {
		case strings.HasPrefix(path, "~") || strings.Contains(path, "$"):
			return fmt.Errorf("%s = %q: ~ and variables are not expanded here, so write the path in full", name, path)
		case strings.TrimSpace(path) != path:
			return fmt.Errorf("%s = %q begins or ends with a space", name, path)
		}
	}
	return nil
}
