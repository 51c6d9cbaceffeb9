package disk

import (
	"os"
	"syscall"
)

// dataSync leaves out the file's times, which would cost a write to the file system's journal.
func dataSync(f *os.File) error {
	return os.NewSyscallError("fdatasync", syscall.Fdatasync(int(f.Fd())))
}
