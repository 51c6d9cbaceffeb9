package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestACrashDoesNotPassForABadSetting(t *testing.T) {
	n := newNetwork(t)
	desk := n.startDesk(n.desk(0))
	try.OK(t, desk.cmd.Process.Signal(syscall.SIGQUIT)) // which Go ends as it does a panic
	desk.wait()
	equal(t, "the signal that ended it", desk.cmd.ProcessState.Sys().(syscall.WaitStatus).Signal(), syscall.SIGABRT)
}

func TestADeskPaysWhateverBecomesOfItsLogsReader(t *testing.T) {
	for name, fail := range map[string]func(reader, writer *os.File){
		"it goes away": func(reader, _ *os.File) { _ = reader.Close() },
		"it stalls": func(_, writer *os.File) {
			go func() { _, _ = writer.Write(make([]byte, 1<<20)) }() // until the test closes the reader
			time.Sleep(100 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			key := n.desk(0)
			n.fund(key, 5)
			reader, writer, err := os.Pipe()
			try.OK(t, err)
			desk := exec.CommandContext(t.Context(), program, "desk", "run", "--key", key, "--credit-from", "none", "--timeout", patience.String(),
				"--network", filepath.Join(n.dir, "network.toml"), "--token", filepath.Join(n.dir, "token"))
			desk.Dir, desk.Env, desk.Stderr = n.home, n.env, writer
			try.OK(t, desk.Start())
			t.Cleanup(func() { _, _, _ = reader.Close(), writer.Close(), desk.Wait() })
			eventually(t, "the desk serves", func() bool { return n.sub("desk", "status", "--key", key).status == 0 })

			fail(reader, writer)
			n.transfer("send", n.wallet, key, 1) // which the desk does not credit, and logs
			eventually(t, "the desk has sent it back", func() bool { return len(n.inbox(n.wallet)) > 0 })
			n.transfer("pay", key, n.wallet, 2)
			n.sub("desk", "status", "--key", key).exits(0)
		})
	}
}
