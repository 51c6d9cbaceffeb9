//go:build !linux

package devnet

import (
	"errors"
	"syscall"
)

const machineFolder = "/tmp"

// dieWithParent does nothing: here the nodes outlive a parent that is killed before Close.
func dieWithParent(*syscall.SysProcAttr) {}

func pinThread([]int) error { return errors.New("pinning to CPUs needs Linux") }
