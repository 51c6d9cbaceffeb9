package devnet

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAKilledNodeHasClosedItsSockets(t *testing.T) {
	n := started(t, Options{})
	victim, name := n.Node(0, 0), rand.Text()
	kills := []func() error{
		func() error { return n.Kill(t.Context(), victim) },
		func() error { return Deliver(t.Context(), syscall.SIGKILL, try.Value(victim.PID())) },
	}
	try.OK(t, kills[0]())
	for _, kill := range kills {
		var sockets []*os.File
		var addresses []string
		for i := range 500 { // so many take the kernel a while to close
			listener := try.Value(net.Listen("unix", fmt.Sprint("@", name, i)))
			sockets, addresses = append(sockets, try.Value(listener.(*net.UnixListener).File())), append(addresses, listener.Addr().String())
			try.OK(t, listener.Close())
		}
		laden := try.Value(Open(n.Dir, Options{Command: func(node Node) *exec.Cmd {
			cmd := n.options.Command(node)
			cmd.ExtraFiles = sockets
			return cmd
		}}))
		try.OK(t, laden.Start(t.Context(), victim))
		for _, socket := range sockets {
			try.OK(t, socket.Close())
		}
		try.OK(t, kill())
		for _, address := range []string{addresses[0], addresses[len(addresses)-1]} {
			try.OK(t, try.Value(net.Listen("unix", address)).Close())
		}
	}
}

func TestAPortThatWasProbedIsFreeWhileOtherProcessesStart(t *testing.T) {
	address := try.Value(FreeAddresses(t.Context(), 1))[0]
	var starters sync.WaitGroup
	for range 4 {
		starters.Go(func() {
			for range 50 {
				_ = exec.Command("true").Run() // only its start matters
			}
		})
	}
	defer starters.Wait()
	for range 2000 {
		if !isFree(address) {
			t.Fatal("a child has kept a probe's socket")
		}
	}
}
