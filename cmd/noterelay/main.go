// Command noterelay is the relay's node, its clients, and its local test network.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"

	"noterelay.example/noterelay/internal/cli"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/memory"
)

func main() {
	debug.SetTraceback("crash") // or Go would end a crash with status 2, which here means bad input, and no unit restarts
	prepareProcess()
	memory.BoundHeap()
	ctx, stop := signal.NotifyContext(context.Background(), command.StopSignals...)
	status := cli.Main(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(status)
}
