//go:build unix

package main

import (
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

func prepareProcess() {
	// A core file would hold the secret keys. Any process may lower a limit, so this cannot fail.
	_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{})
	if os.Getpid() == 1 {
		if status, started := runBelow(); started {
			os.Exit(status)
		}
	}
}

// runBelow runs the program again as a child, and returns the status that a shell would give for it.
//
// It is for a container's first process. Linux drops the SIGABRT that such a process sends itself, so Go would end its crash with status 2.
func runBelow() (status int, started bool) {
	program, err := os.Executable()
	if err != nil {
		return 0, false
	}
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGSEGV)
	defer signal.Stop(signals)
	child := &exec.Cmd{Path: program, Args: os.Args, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	if child.Start() != nil {
		return 0, false
	}
	go func() {
		for received := range signals {
			_ = child.Process.Signal(received) // fails only if it has ended
		}
	}()
	_ = child.Wait() // its state says how it ended
	if end, is := child.ProcessState.Sys().(syscall.WaitStatus); is && end.Signaled() {
		return 128 + int(end.Signal()), true
	}
	return child.ProcessState.ExitCode(), true
}
