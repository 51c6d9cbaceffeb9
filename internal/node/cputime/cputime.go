// Package cputime reads how much CPU this process has used.
package cputime

import (
	"time"

	"golang.org/x/sys/unix"
)

// Used returns the time of all threads so far, in the program and in the kernel.
func Used() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
