package devnet

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// machineFolder is the same for all processes, as $TMPDIR is not. Nodes write to it too.
const machineFolder = "/dev/shm"

// dieWithParent asks the kernel to kill the process when the thread that started it ends.
func dieWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGKILL }

// pinThread confines the calling thread, and so the processes that it starts, to these CPUs.
func pinThread(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return unix.SchedSetaffinity(0, &set)
}

// crowdedSlack is how late a crowded node's timers may fire.
const crowdedSlack = 5 * time.Millisecond

// waitInCrowd has the calling thread, and so the processes that it starts, wake less often and interrupt nobody.
// Go's monitor thread otherwise wakes every 70 µs while its process works or waits for a core, and each time takes
// a core from another node. See journal/placement-by-load.md. This only saves time, so the kernel may decline.
func waitInCrowd() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(crowdedSlack), 0, 0, 0)
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Policy = unix.SCHED_BATCH
		_ = unix.SchedSetAttr(0, attr, 0)
	}
}
