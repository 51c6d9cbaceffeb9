//go:build !linux

package command

// unblockStandardError needs /proc, to leave the pipe as it is for its other writers.
func unblockStandardError() {}
