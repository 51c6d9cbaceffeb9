package devnet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"
)

const (
	firstPort      = 10000 // earlier releases share the counter, so this cannot change
	barredPort     = 10080 // browsers and Node.js refuse to connect to it
	usualEphemeral = 32768 // no system's ephemeral range begins lower, unless it was set to
	fewestPorts    = 4000  // for the largest network
)

// portsBelow counts the ports to use, given the system's ephemeral range if that is known. They lie
// below it if there is room, so that no outgoing connection takes the port of a node that is down or starting.
func portsBelow(ephemeral []int) uint64 {
	if len(ephemeral) == 0 || ephemeral[0] < firstPort+fewestPorts {
		return usualEphemeral - firstPort
	}
	return uint64(min(ephemeral[0], usualEphemeral) - firstPort)
}

// FreeAddresses returns count loopback addresses that nothing listens on.
// All networks of one user take them in turn from one counter, so a new network
// passes over the ports of one whose nodes are down or not yet started.
func FreeAddresses(ctx context.Context, count int) ([]string, error) {
	counter := filepath.Join(machineFolder, fmt.Sprintf("noterelay-%d.ports", os.Getuid()))
	unlock, err := lock(ctx, counter)
	if err != nil {
		return nil, err
	}
	defer unlock()
	text, err := os.ReadFile(counter)
	if err != nil {
		return nil, err
	}
	system, _ := procfs.NewDefaultFS() // without it the range is unknown
	ephemeral, _ := system.SysctlInts("net.ipv4.ip_local_port_range")
	portCount := portsBelow(ephemeral)
	next, err := strconv.ParseUint(string(text), 10, 16)
	if err != nil {
		next = rand.Uint64N(portCount)
	}
	var found []string
	for range portCount {
		next = following(next, portCount)
		if address := fmt.Sprintf("127.0.0.1:%d", firstPort+next); isFree(address) {
			found = append(found, address)
		}
		if len(found) == count {
			return found, os.WriteFile(counter, strconv.AppendUint(nil, next, 10), 0o600)
		}
	}
	return nil, errors.New("too few free loopback ports: stop some networks, or ask for fewer nodes")
}

// following returns the counter's next value.
func following(last, portCount uint64) uint64 {
	next := (last + 1) % portCount
	if firstPort+next == barredPort {
		next++
	}
	return next
}

func isFree(address string) bool {
	// A child that was forked meanwhile would keep the port until it has run its program.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	stream, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	packets, err := net.ListenPacket("udp", address)
	return stream.Close() == nil && err == nil && packets.Close() == nil
}
