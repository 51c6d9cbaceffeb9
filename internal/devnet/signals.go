package devnet

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"noterelay.example/noterelay/internal/pause"
)

// Deliver sends a signal to processes, all at once. The kernel acts on it later, so after
// SIGKILL this waits until they are gone, and after SIGSTOP until none of their threads runs.
func Deliver(ctx context.Context, signal syscall.Signal, pids ...int) (err error) {
	for _, pid := range pids {
		if pid <= 0 { // which would mean a whole group
			return errors.New("a process to be signalled is not running")
		}
		err = errors.Join(err, syscall.Kill(pid, signal))
	}
	switch {
	case err != nil:
		return err
	case signal == syscall.SIGKILL:
		return awaitAll(ctx, pids, Gone)
	case signal == syscall.SIGSTOP:
		return awaitAll(ctx, pids, frozen)
	}
	return nil
}

func awaitAll(ctx context.Context, pids []int, done func(pid int) bool) error {
	return pause.Until(ctx, time.Millisecond, func() (bool, error) {
		for len(pids) > 0 && done(pids[0]) {
			pids = pids[1:]
		}
		return len(pids) == 0, nil
	})
}

// Gone reports whether a process has let go of everything. The lock on its pid file cannot
// tell: the kernel drops that first, and the sockets and other locks when the last thread ends.
func Gone(pid int) bool {
	stat, err := statOf(pid)
	return err != nil || strings.Contains("ZX", stat.State) && stat.NumThreads <= 1
}

// dying reports whether the kernel has begun to take a process apart, and has not finished.
func dying(pid int) bool {
	const exiting = 0x4 // PF_EXITING
	stat, err := statOf(pid)
	return err == nil && stat.Flags&exiting != 0 && !Gone(pid)
}

func statOf(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

func frozen(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // one that has ended has none
	return !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && !strings.Contains("TtZX", stat.State)
	})
}
