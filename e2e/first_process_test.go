package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAContainersFirstProcessDoesNotEndACrashAsBadInput(t *testing.T) {
	contained := []string{"--user", "--map-root-user", "--pid", "--fork", "--kill-child"}
	if exec.Command("unshare", append(contained, "true")...).Run() != nil {
		t.Skip("this test needs `unshare`, and leave to make namespaces")
	}
	u := newUser(t)
	u.startProgram("unshare", append(contained, program, "no-such-command")...).wait().exits(2)

	// It waits for its key for as long as the pipe is open.
	pipe := filepath.Join(u.home, "key")
	try.OK(t, syscall.Mkfifo(pipe, 0o600))
	container := u.startProgram("unshare", append(contained, program, "address", "--key", pipe)...)
	eventually(t, "it reads its key", func() bool {
		writer, err := os.OpenFile(pipe, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		if err == nil {
			t.Cleanup(func() { _ = writer.Close() })
		}
		return err == nil
	})
	var first int
	try.Value(fmt.Sscan(readText(t, fmt.Sprintf("/proc/%d/task/%[1]d/children", container.cmd.Process.Pid)), &first))
	deliver(t, syscall.SIGABRT, first)
	container.wait().exits(128+int(syscall.SIGABRT), "goroutine")
}
