// Command noterelay is the relay's node, its clients, and its local test network.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"noterelay.example/noterelay/internal/cli"
)

func main() {
	debug.SetTraceback("crash") // or Go would end a crash with status 2, which here means bad input, and no unit restarts
	// A core file would hold the secret keys. Any process may lower a limit, so this cannot fail.
	_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{})
	if os.Getpid() == 1 {
		if status, started := runBelow(); started {
			os.Exit(status)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	status := cli.Main(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(status)
}
