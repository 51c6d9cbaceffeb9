package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/testnet/try"
)

// The guide clones a fresh commit of the working tree, so an embedded file that Git ignores fails it.
func TestInstallGuide(t *testing.T) {
	u := newUser(t)
	u.compiling = 15 * time.Minute // twice, and with nothing cached
	tree, err := filepath.Abs("..")
	try.OK(t, err)
	origin := filepath.Join(t.TempDir(), "origin.git")
	u.env = os.Environ() // whose PATH lacks the program under test
	modules := strings.TrimSpace(u.startProgram("go", "env", "GOMODCACHE").wait().exits(0).stdout)
	u.env = append(u.env, "NOTERELAY_GIT=file://"+origin, "GOPATH="+t.TempDir(), "GOBIN=", "GOMODCACHE="+modules, "GOSUMDB=off")
	git := func(args ...string) {
		u.startProgram("git", append([]string{"-c", "user.name=test", "-c", "user.email=test@example.org", "-c", "commit.gpgsign=false"}, args...)...).wait().exits(0)
	}
	git("init", "--bare", origin)
	git("--git-dir", origin, "--work-tree", tree, "add", "--all")
	git("--git-dir", origin, "--work-tree", tree, "commit", "--message", "Test the installation")

	got := u.follow("docs/install.md", ".tar.gz: OK", "the note is saved")
	equal(t, "demos that passed", strings.Count(got.stdout, "All checks passed"), 2)
	if directive := regexp.MustCompile(`(?m)^(replace|exclude)\b`).Find(readTree(t, "../go.mod")); directive != nil {
		t.Errorf("go.mod has a %s directive, which `go install` refuses in a published module", directive)
	}
}
