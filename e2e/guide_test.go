package e2e

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

var (
	shellBlock   = regexp.MustCompile("(?ms)^```sh\n(.*?)^```")
	loopbackPort = regexp.MustCompile(`\b(?:127\.0\.0\.1|localhost):(\d+)`)
)

// runGuide follows a page as a new user would, in an empty folder, and fails
// unless every command succeeds and the output mentions each of want.
func runGuide(t *testing.T, page string, want ...string) result {
	t.Helper()
	return newUser(t).follow(page, want...)
}

// follow runs the blocks of a page that are marked sh, in order, as one script.
// Mark a block that no test can run, such as one with sudo, as console.
//
// Each 127.0.0.1:PORT that the page spells out is moved to a free port. Its
// background jobs and local networks run until the test ends.
func (u *user) follow(page string, want ...string) result {
	u.Helper()
	return u.followPart(page, readText(u.T, filepath.Join("..", page)), want...)
}

// followPart is follow for some of a page's text.
func (u *user) followPart(page, text string, want ...string) result {
	u.Helper()
	script := `trap 'echo "failed: $BASH_COMMAND" >&2' ERR` + "\n"
	blocks := shellBlock.FindAllStringSubmatch(text, -1)
	if len(blocks) == 0 {
		u.Fatalf("%s has no sh blocks", page)
	}
	for _, block := range blocks {
		script += block[1]
	}
	got := u.runScript(page, u.movePorts(script)).exits(0)
	for _, mention := range want {
		if !strings.Contains(got.stdout+got.stderr, mention) {
			u.Errorf("wanted %q from %v", mention, got)
		}
	}
	return got
}

func (u *user) movePorts(script string) string {
	moved := map[string]string{}
	return loopbackPort.ReplaceAllStringFunc(script, func(address string) string {
		_, port, _ := strings.Cut(address, ":")
		if moved[port] == "" {
			free, err := devnet.FreeAddresses(u.Context(), 1)
			try.OK(u.T, err)
			moved[port] = free[0]
		}
		return moved[port]
	})
}

// runScript sends the output to files, since a background job would hold a pipe open.
func (u *user) runScript(name, script string) result {
	ctx, cancel := context.WithTimeout(u.Context(), 4*patience+u.compiling)
	defer cancel()
	var outputs [2]*os.File
	for i := range outputs {
		file, err := os.CreateTemp(u.TempDir(), "")
		try.OK(u.T, err)
		defer func() { _ = file.Close() }()
		outputs[i] = file
	}
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = u.home, u.env, outputs[0], outputs[1]
	u.Cleanup(u.stopLocalNetworks)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: u.processGroup()}
	try.OK(u.T, cmd.Start())
	_ = cmd.Wait() // the status says it all
	var printed [2]string
	for i, file := range outputs {
		text, err := os.ReadFile(file.Name())
		try.OK(u.T, err)
		printed[i] = string(text)
	}
	return result{u.T, name, cmd.ProcessState.ExitCode(), printed[0], printed[1]}
}

// processGroup returns a new one, whose processes end with the test.
func (u *user) processGroup() int {
	leader := exec.Command("true")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	try.OK(u.T, leader.Start())
	group := leader.Process.Pid
	u.Cleanup(func() {
		try.OK(u.T, syscall.Kill(-group, syscall.SIGKILL))
		for _, process := range try.Value(procfs.AllProcs()) {
			if its, _ := syscall.Getpgid(process.PID); its == group {
				eventually(u.T, "the script's jobs are gone", func() bool { return devnet.Gone(process.PID) })
			}
		}
		_ = leader.Wait() // only now, so that no other test's process gets the group's id
	})
	return group
}

func (u *user) stopLocalNetworks() {
	_ = filepath.WalkDir(u.home, func(dir string, _ fs.DirEntry, _ error) error {
		local, err := devnet.Open(dir, devnet.Options{})
		if err != nil {
			return nil // not a network's folder
		}
		try.OK(u.T, local.Close())
		return fs.SkipDir
	})
}
