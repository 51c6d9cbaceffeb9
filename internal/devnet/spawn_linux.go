package devnet

import (
	"syscall"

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
