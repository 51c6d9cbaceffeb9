package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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

func TestACrashLeavesNoCoreFile(t *testing.T) {
	n := newNetwork(t)
	desk := n.startDesk(n.desk(0))
	limits := try.Value(os.ReadFile(fmt.Sprintf("/proc/%d/limits", desk.cmd.Process.Pid)))
	if !regexp.MustCompile(`Max core file size +0 +0 `).Match(limits) {
		t.Errorf("a core file could hold the desk's key:\n%s", limits)
	}
}

func TestACrashEndsANodeWhoseLogNobodyReads(t *testing.T) {
	for name, open := range map[string]func(ends []int) error{
		"a pipe": func(ends []int) error { return syscall.Pipe2(ends, syscall.O_CLOEXEC) },
		"a socket, as systemd gives": func(ends []int) error {
			pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
			copy(ends, pair[:])
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.kill(0)
			ends := make([]int, 2)
			try.OK(t, open(ends))
			try.OK(t, syscall.SetNonblock(ends[1], true))
			for err := error(nil); err == nil; {
				_, err = syscall.Write(ends[1], []byte("\n"))
			}
			try.OK(t, syscall.SetNonblock(ends[1], false))
			reader, writer := os.NewFile(uintptr(ends[0]), name), os.NewFile(uintptr(ends[1]), name)
			defer func() { _, _ = reader.Close(), writer.Close() }()

			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			node := exec.CommandContext(ctx, program, "node", "run", "--config", n.nodeConfig(0, 0))
			node.Dir, node.Env, node.Stderr = n.home, n.env, writer
			try.OK(t, node.Start())
			n.run("node", "ready", "--config", n.nodeConfig(0, 0)).exits(0)
			try.OK(t, node.Process.Signal(syscall.SIGQUIT))
			_ = node.Wait() // its state tells
			equal(t, "the signal that ended it", node.ProcessState.Sys().(syscall.WaitStatus).Signal(), syscall.SIGABRT)
		})
	}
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
